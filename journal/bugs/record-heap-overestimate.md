# Text records that need little heap were refused

Found by a model that did not write the code (ymem-4). It was a regression of [the limit on a record's heap](text-record-heap.md).

- **Symptom:** A 256 MB worker refused a quoted OpenCSV field with 200,000 commas, 200,000 JSON booleans, a JSON map of 75,000 integers, and a Hive array of 130,000 integers.
- **Cause:** Quoted separators counted as fields, and booleans and numeric keys as strings. The Hive reader kept a string for each element before it parsed any.
- **Fix:** `RecordHeap.addValue` charges each value by its type, for both readers. The Hive reader parses one element at a time, and does not split unread fields. `OpenCsvReader` counts fields as its library does.
- **Test:** `MemoryLimitsTest.textRecordIsReadOrNamesItsLimit`
- **Cost:** None.
