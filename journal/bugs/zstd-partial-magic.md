# A zstd file that ended just after a frame lost the rest

Found by a model that did not write the code.

- **Symptom:** A file that was cut within the magic number of a later frame returned the earlier frames.
- **Cause:** The library takes fewer than four remaining bytes for the end.
- **Fix:** After that end, the decoder gets an empty frame, which it rejects if bytes remain before it. Appending the frame at once could complete a truncated raw block. A cut exactly between frames leaves a valid file, which no reader can detect.
- **Test:** `TextFilesTest#refusesZstdThatEndsInsideAMagicNumber`.
- **Cost:** None.
