# A slow copy on S3 restored a replaced file

Known by reading (K13), and shown without any fault by a model that did not write the code (ulake-5).

**Status:** open for the data files of an export

- **Symptom:** Concurrent overwrites of different partitions left rows of an earlier batch, or a marker that failed every read.
- **Cause:** Every job that meets an unapplied record applies it, so several copies of one staged file were in flight. A slow one had read
  its source, and created the target again after the next overwrite had deleted it.
- **Fix:** Every staged file and marker with content is an incomplete multipart upload, as large files were. It can be completed only once.
- **Still open:** An export gives its files consecutive names at the commit, and an upload's key is fixed when it starts. Its copies can restore a
  file only if another statement replaces the export meanwhile. A multipart copy would close that, but needs `UploadPartCopy`, which some servers lack,
  and seven requests per file.
- **Test:** `S3CommitTest#overwriteCommitsOnce`; `#stalledCopyOfAnExportDoesNotRestoreAReplacedFile` is expected to fail.
- **Cost:** Six requests for a small file instead of three. Files on S3 are named after their task, not numbered.
