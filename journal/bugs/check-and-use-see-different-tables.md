# A privilege check and its use saw different objects

Found by a model that did not write the code (followup-2, followup-3, followup-12, access-18, access-20).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A user without grants read, replaced, dropped or came to own a table of an external catalog that appeared during the planning | A missing name passes the check, and each later step asked the catalog again | A name that was absent at a check stays absent for the job. After the planning, each identity that a check relied on is compared again, and a change plans the job anew. `CREATE OR REPLACE` commits only on the UUID that it planned with | `CatalogPrivilegeTest.tableThatAppearsDuringThePlanningIsNotReached` |
| A stranger took the name of a run's hidden table, and the run failed | Any statement could create such a name | Only the `CACHE TABLE` of the script from which the name derives may write it | `PrivilegeTest.hiddenTableOfARunCannotBeTaken` |
| A repeated import returned the SQL of another team's view | The response described whatever had the name | It needs `SELECT`, on the table and on the path | `PrivilegeTest.repeatedImportDoesNotDescribeAnotherUsersTable` |
| `job show` listed the tables behind a denied view | A job's inputs include those of its views | It lists what the statement names or the user may read | `PrivilegeTest.jobDoesNotShowTheInputsOfADeniedView` |

- **Rejected:** Comparing only after the planning misses a table that appears and is renamed away again. Putting the user into the hidden table's name changes the names of runs that are retried after an upgrade,
  and protects nothing, since `SET willow.cacheHistory` can name any table.
- **Cost:** One more request to the catalog for each table that a user creates there, or uses through a grant on that table.
- **What remains:** The hidden table of a session derives from its request id, so whoever guesses that id and the script can still take it.
