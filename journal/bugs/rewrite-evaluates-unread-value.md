# Rewrites failed a job on a value that it never read

Found by a model that did not write the code.

- **Symptom:** A cast or division failed on rows that its only reader excludes: in a fused aggregation, in the unread column of a pivot, and in a shared CTE.
- **Cause:** Each rewrite computed the columns of all readers for the rows of all readers, before unread columns were pruned.
- **Fix:** Fusion takes only the measures that each member reads, and unread pivot measures are removed first. A shared definition stores the operands of its fallible columns, which each reader computes (`DeferredColumns`).
- **Rejected:** Guarding a stored column by its readers' filters, since a filter such as `id % 2 = 0` may fail itself.
- **Test:** `SparkCompatibilityTest.measureIsNotEvaluatedForAReaderThatOmitsIt` and `SharedDefinitionTest.columnIsNotEvaluatedForTheRowsOfAnotherReader`.
- **Cost:** Each reader of a shared definition computes such columns. Two readers of different columns of one pivot no longer share its stages.
- **Remains:** A shared definition still computes a column below its aggregation or union, or one of another shared definition, for all readers' rows.
