# A dropped TIMESTAMP partition was another one in another time zone

Found by a model that did not write the code (access-14).

- **Symptom:** After a session in Tokyo dropped 12:00, a session in UTC got those rows back and lost the rows of 03:00.
- **Cause:** The table stored the instant, but a directory's name is a local time.
- **Fix:** A new entry has the name, after a prefix. An entry without the prefix keeps its former meaning, because its zone is unknown.
- **Test:** `OrcAvroTableTest.dropsTheSameTimestampPartitionForEverySessionZone`.
- **Cost:** A coordinator of the former release ignores the new entries, so drop TIMESTAMP partitions only after an upgrade is complete.
