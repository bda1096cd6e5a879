# Chains of aliases and of CTEs took minutes to plan

Found by a model that did not write the code.

- **Symptom:** About 20 aliases that each use the previous one twice, or 26 CTEs that each join the previous one with itself, held a planner for minutes.
- **Cause:** Each use binds the definition again. The limits on operations and operators applied only after most of that work.
- **Fix:** In the select list, an alias of more than 200 operations becomes a column, so such a chain is linear. `GROUP BY` and `HAVING` come
  before the select list and still expand aliases, so the binder stops after 50,000 uses. It also stops after 20,000 references to CTEs and views.
- **Test:** `PlannerLoadTest.chainOfAliasesThatEachUseThePreviousOneTwiceRuns`, `exponentialAliasesInHavingAreRefused` and `exponentialCommonTablesAreRefused`.
- **Cost:** Two more limits.
