# Compressed text lost everything after its first stream

Found by a model that did not write the code (files-15).

- **Symptom:** Concatenated deflate files and damaged gzip files returned part of their rows.
- **Cause:** The JDK's decoders ignore a remainder. A `.gz` file without its signature was read as text.
- **Fix:** Gzip is decoded by Commons Compress, and deflate streams are concatenated. A `.gz` file is text only if it starts like text.
- **Test:** `TextFilesTest.readsEveryConcatenatedStreamOrFails`.
- **Cost:** A gzip file with other trailing data is refused.
- **Failed attempt:** The first fix refused trailing zeros (xfiles-4). `GzipMembersInputStream` accepts padding that lasts to the end.
