# A fallback plan numbered tied rows differently

Found by a model that did not write the code (execution-4).

- **Symptom:** `row_number()` differed in 84,021 of 103,230 rows between an idle and a loaded cluster.
- **Cause:** A window reused any sort that began with its keys, if no shuffle lay between.
- **Fix:** A call that depends on ties reuses a sort only by following the row number of the lower window, which `WindowAligner` decides for
  all plans alike.
- **Test:** `FallbackPlanTest.splitOfALowerWindowDoesNotChangeTheOrderOfTies`, which needs the filters between its windows to fail at 1bff178b, and
  `RandomPipelineTest.tiesDoNotDependOnThePlan`, which fails there for 9 of its first 30 seeds.
- **Cost:** One more sort where such a call lies above a limit, or reads a rank or a `RANGE` aggregate with the same keys.
