# Only the first queue got the cores that another left

Found by a model that did not write the code (K51).

- Symptom: With three queues, the unused share did not follow the weights.
- Cause: Guaranteed limits depended only on the weights.
- Fix: `QueueShares.divideUnusedCores` raises the limits of the queues with a backlog.
- Cost: A queue that becomes busy again shares cores with those tasks until they end.
- Test: `QueueSharesTest.queuesWithABacklogDivideWhatAnotherLeavesByWeight`.
