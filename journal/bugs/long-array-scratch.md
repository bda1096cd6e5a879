# An array of 60,000 strings in a text file exceeded the row size limit

Found by the regression test of memory-7.

- Symptom: A JSON record of 240 KB failed with "the row needs 0.1 MB" on a worker with 88 MB.
- Cause: `ByteWriter` copied its value after every 4 KB if something else had used the scratch, which takes quadratic space.
- Fix: A copy reserves half of its length again.
- Test: `MemoryLimitsTest.textRecordIsReadOrNamesItsLimit`.
