# Text records ended a worker

Found by a model that did not write the code (memory-7).

- Symptom: A long `multiLine` JSON document, or records with hundreds of thousands of values, exhausted the heap.
- Cause: Skipping a value bypassed the length check, and the heap estimate assumed 2.5 MB for any record, although a value of 2 characters takes 56 bytes.
- Fix: `JsonRecords` checks the length as it reads. `RecordHeap` counts values before they are allocated; a large batch takes the `HeapLease`, and a record that exceeds it fails its job. A record that spans lines is loaded first, because a holder of the lease must not wait for input.
- Cost: Such records are parsed one at a time per worker, and a 256 MB worker refuses about 160,000 strings in a record. JSON keys are no longer canonicalized.
- Test: `MemoryLimitsTest.textRecordIsReadOrNamesItsLimit`.
