# A coordinator's heap grew for hours

Found by [the soak](../soak.md#what-still-grows) (K27, K67, K96).

- **Symptom:** The heap after collections rose by more than 10 MiB an hour.
- **Cause:** Finished jobs (1 KB each) and profiles (250 bytes each) are bounded, but take hours or days to reach their bounds.
- **Fix:** `RecordCompressor` deflates finished runs and their jobs in batches of 64. `ProfileStore` keeps fixed slots in native memory.
- **Rejected:** Lower limits would lose the profiles and retries of a large night, and the limit on jobs decides which run ids a replay accepts.
  Evicting profiles that were never reused would evict those of every first night.
- **Test:** `ClusterStateTest.retainedJobsTakeLittleHeapAndKeepTheirContent` and `profilesStayOffTheHeapAndKeepTheirContent`.
- **Cost:** Up to 42 MB of native memory, at 168 bytes a profile, which the resident size still shows. Reading a finished job inflates its batch, and the
  search for an unknown job name inflates all. A batch stays until its last job expires. No format or limit changed.
