# A query failed when five parts of one task's result were lost

Found by a model that did not write the code (wexec-2).

- **Symptom:** After damage to one spill file, the result ended with an error, although each part had an intact copy.
- **Cause:** The parts of a task shared five read attempts, but each failure replaces only one part.
- **Fix:** Each part has its own five.
- **Test:** `PartBufferTest.groupIsDeliveredOnceAlthoughEachOfItsPartsFailsOnce`.
- **Cost:** None.
