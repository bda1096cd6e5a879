# A pattern over partitions read part of a commit

Found by a model that did not write the code (files-11).

- **Symptom:** ``parquet.`t/p=*` `` returned one of an `INSERT`'s two rows.
- **Cause:** The [first fix](pattern-reads-part-of-commit.md) checked one log right after the pattern's expansion, but the matched directories are listed later.
  A partition's own path and a directory above several tables had no check.
- **Fix:** `ListedDirectories` reads the log that governs each directory before its listing, and checks them all after the scan's listing.
- **Failed attempt:** Reading only the log above all `name=value` segments missed a table at `env=prod` (xlake-10).
  The next fix missed it if the job read its parent directory (vlake-4). A partition whose listing shows `.willow` now has its log read too (`scanCompletesACommitToOneOfItsPartitions`).
- **Test:** `HiveConnectorTest#scanDetectsACommitToATableAboveOrBelowItsLocation`.
- **Cost:** Two more listings for each listed directory that is not a partition of the job's own location.
