# A compaction moved other files to the current partition spec than Spark

Found by a model that did not write the code (elake-2, elake-3).

- **Status:** fixed for every `where`. Some options that Spark accepts still fail the call, which then changes nothing.
- **Symptom:** After `rewrite-all` with `where => "region LIKE 'e%'"` or with `output-spec-id`, a dynamic overwrite deleted rows that Spark keeps.
  With options from `str_to_map`, or a file with 30% deleted rows, it kept rows that Spark deletes.
- **Cause:** [The selection](compaction-keeps-earlier-spec.md) used the scan's filter, which omits the predicates that it cannot convert. It ignored
  most options and deletes. The rules for small files and `rewrite_position_delete_files` moved files of earlier specs too.
- **Fix:** Only `EarlierSpecSelector` selects these files, by Iceberg's size, count and delete thresholds. It refuses an inexact filter, `max-files-to-rewrite` and
  several file groups if a file would move; another `output-spec-id` always; and options that are no literals if the table has several specs.
- **Left to try:** Evaluate `options` on a worker.
- **Second fix:** `region <> 'eu'` also moved the files of a NULL region (ffiles-3). The filter now excludes NULL; see `IcebergCompactionTest.inequalityMovesNoFileOfANullPartition`.
- **Regression of the fix (flake2-3):** A nightly call with `date(ts) = ...` failed once any five small files had an earlier spec. Without `rewrite-all`, an inexact filter now skips them.
  `max-file-group-input-files` was ignored (flake2-2), and is refused like the other limit of a group.
- **Third fix (flake2-4):** A subquery never reached the scan, so `rewrite-all` moved every file. Skipping the files under an inexact filter kept rows that Spark replaces.
  If the scan's filter is inexact or incomplete and a file would move, the call now runs `SELECT DISTINCT` of the file name under `where`, as `DELETE` does,
  and applies the thresholds to those files. `date(ts)` comparisons (`DayRanges`) and `LIKE` prefixes are converted instead, so a nightly call reads no rows.
- **Measured:** Of 34 conditions, Spark 4.1.2 with Iceberg 1.12.0 ran `date(ts)` comparisons, `LIKE` prefixes, `NOT IN`, `<=>` and `= (SELECT 'eu')`. It refused
  `upper(x)`, `x + 1`, `date_trunc`, `date(ts) IN`, `LIKE '%u'` and two columns. For a condition that Spark converts and Willow queries, such as `x = 1.5`, Spark also
  rewrites a file whose statistics enclose the value without a matching row. The procedure allows that, but does not promise it.
- **Rejected:** Refusing every inexact filter, which was the regression flake2-3. Converting predicates only, which cannot cover a subquery.
  Running the query for every table, although a file of the current spec shows in no result whether it was rewritten.
- **Test:** `IcebergCompactionTest`, in particular `onlyFilesWithAMatchingRowMove` and `computedFilterMovesSmallFiles`.
- **Cost:** Release 1bff178b ran the refused calls and ignored their options. A few small files of an earlier spec, or one with few deletes, now need `rewrite-all`.
