# The lake checks accepted or omitted too much

Known by reading (K80, K81).

- **Symptom:** With Spark as a second writer, any error with "Cannot commit" or "ended as failed" was retried. The comparisons left out their known differences.
- **Fix:** Only the library's validation failures count as Willow's conflicts, and a skipped job only if its predecessor had one. `statements.sql` has each known difference
  with Willow's exact outcome. Where pyarrow aborts, pyiceberg compares the columns without maps. `compare_files.py` still equates `void` with `string`, which docs/sql.md now lists.
- **Test:** `faults.run_tables --runtime-jar` passed with 8 faults and 10 conflicts, `lake.check_statements` with 76 scripts, and `lake.check_iceberg` with 8 seeds.
- **Cost:** None.
