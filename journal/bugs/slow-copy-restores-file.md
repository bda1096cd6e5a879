# A slow copy on S3 restored a replaced file

Known by reading (K13), and shown without any fault by a model that did not write the code (ulake-5).

- **Symptom:** Concurrent overwrites of different partitions left rows of an earlier batch, or a marker that failed every read.
- **Cause:** Every job that meets an unapplied record applies it, so several copies of one staged file were in flight. A slow one had read
  its source, and created the target again after the next overwrite had deleted it.
- **Fix:** Every staged file and marker with content is an incomplete multipart upload, as large files were. It can be completed only once.
- **Exports:** They name their files at the commit, and an upload's key is fixed when it starts. So the server copies each file into a new upload before the record exists.
- **Test:** `S3CommitTest#overwriteCommitsOnce` and `#stalledCopyOfAnExportDoesNotRestoreAReplacedFile`.
- **Cost:** Six requests for a small file instead of three, and eight in an export, which needs `UploadPartCopy`. Other files on S3 are named after their task, not numbered.
