# Inferred JSON schemas exhausted a coordinator

Found by a model that did not write the code.

- **Symptom:** 100 files with 3.6 MB of keys each, or one with a million nested keys, crashed a 256 MB coordinator.
- **Cause:** Only the keys of one object were limited. The cache counted neither names nor nested fields.
- **Fix:** One inference may take 1/32 of the heap, and all inferred schemas of a job 1/8. Inference no longer keeps nested examples, or the further keys of an object that stays JSON text.
- **Failed attempt:** The first limit refused a map of records before it had the 2,000 keys that make it JSON text (wlake-3). At the limit, the widest object now keeps only its keys, and fails only if it stays a struct.
- **Test:** `SchemaSizeTest`.
- **Cost:** About 190,000 nested keys at the default heap; more need declared columns. The limits are per job, so several such jobs at once can still exhaust a small heap.
