# Large submissions and the event loop

**Problem.** Applying a run hashed the text of each job (`FinishedJob.hashText`) on every replica's event loop. Reading that path showed a second stall of
the same size: the proposer encoded and compressed the whole command on its loop, to check that it fits an entry.

**Change.** The submitting thread computes the hashes, and the command carries them, in about 10 bytes per job. Entries of earlier releases have none, and are hashed as before.
`EventLoopClient.commit` measures the command before it enters the loop.

**Measurement.** One run of 6,000 jobs of 4 KB, applied to an empty `ClusterState` without a listener. Three JVMs of each version ran alternately, five rounds each,
on a machine with a load above its core count.

| Time on the event loop | Before | After |
|---|---|---|
| Apply, first round | 645 to 753 ms | 155 to 209 ms |
| Apply, rounds 4 and 5 | 276 to 374 ms | 22 to 38 ms |
| Measuring, on the proposer | 284 to 563 ms | None; the request's thread takes as long |

**Still open.** The apply remains linear in the run's jobs, so a cold process or a run of 25,000 jobs exceeds 50 ms. Only submission in chunks would bound it.
Hashing on Raft's apply thread was the alternative. It changes no format, but repeats the work on every replica and delays all later entries.
