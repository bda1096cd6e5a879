# The text of queued jobs exhausted every coordinator

Found by a model that did not write the code (leads-1).

**Symptom.** 48 scripts of 110 KB ended all coordinators, also after a restart.

**Cause.** Each job has a copy of its script's temporary views, and only the compressed size of one run was limited.

**Fix.** `JobTextLimit` refuses a run while it is split, and before it is proposed, above one character per 16 bytes of heap. It
does not run on replay, where a refusal would shift job ids; so submissions to different coordinators can exceed it by their own size. Snapshots
are streamed, which lets a larger existing queue load.

**Test.** `CoordinatorLimitsTest.textOfQueuedJobsIsLimited` and `runWhoseJobsExceedTheHeapIsRefused`.

**Cost.** A submission with over 1 KB per job visits all unfinished jobs.
