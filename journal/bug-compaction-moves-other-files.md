# A compaction moved other files to the current partition spec than Spark

Found by a model that did not write the code (elake-2, elake-3).

- **Status:** open. Some arguments that Spark accepts fail the call, which then changes nothing. Under an inexact filter without `rewrite-all`, small files of an earlier spec stay where Spark moves them.
  A subquery in `where` never reaches the scan, so `rewrite-all` moves every file (flake2-4). No fix was tried.
- **Symptom:** After `rewrite-all` with `where => "region LIKE 'e%'"` or with `output-spec-id`, a dynamic overwrite deleted rows that Spark keeps.
  With options from `str_to_map`, or a file with 30% deleted rows, it kept rows that Spark deletes.
- **Cause:** [The selection](bug-compaction-keeps-earlier-spec.md) used the scan's filter, which omits the predicates that it cannot convert. It ignored
  most options and deletes. The rules for small files and `rewrite_position_delete_files` moved files of earlier specs too.
- **Fix:** Only `EarlierSpecSelector` selects these files, by Iceberg's size, count and delete thresholds. It refuses an inexact filter, `max-files-to-rewrite` and
  several file groups if a file would move; another `output-spec-id` always; and options that are no literals if the table has several specs.
- **Left to try:** Convert `LIKE` prefixes and `NOT IN`, which also changes the pruning of every scan. Evaluate `options` on a worker.
- **Second fix:** `region <> 'eu'` also moved the files of a NULL region (ffiles-3). The filter now excludes NULL; see `IcebergCompactionTest.inequalityMovesNoFileOfANullPartition`.
- **Regression of the fix (flake2-3):** A nightly call with `date(ts) = ...` failed once any five small files had an earlier spec. Without `rewrite-all`, an inexact filter now skips them.
  `max-file-group-input-files` was ignored (flake2-2), and is refused like the other limit of a group.
- **Test:** `IcebergCompactionTest`; `prefixPatternSelectsTheFilesThatSparkMoves` and `subquerySelectsTheFilesThatSparkMoves` are expected to fail.
- **Cost:** Release 1bff178b ran the refused calls and ignored their options. A few small files of an earlier spec, or one with few deletes, now need `rewrite-all`.
