# A missing path with a declared schema had no rows

Found by a model that did not write the code (followup-1).

- Symptom: `spark.read.schema(...).parquet(path)`, or a temporary view `USING` a format, read a late or mistyped path as empty. The overwrite that followed emptied its target.
- Cause: `TableInference` accepts a missing location when columns are declared. That is Spark's rule for a table, and paths used it too.
- Fix: The binder marks each path that a query reads, and `DirectoryConnector.loadFiles` fails if nothing is there. An empty directory still has no rows.
- Rejected: Failing in `loadFiles` for all callers. A check loads the location of a table that is still to be created.
- Cost: None.
- Test: `test_missing_path_with_a_declared_schema_does_not_empty_the_target` in `test_options.py`.
- Regression, found by a model that did not write the code (v-connect-6): `path/*` of an empty output failed. In Spark the glob matches `_SUCCESS`, so a hidden match now counts as existing. Test: `test_glob_of_an_empty_output_has_no_rows`.
