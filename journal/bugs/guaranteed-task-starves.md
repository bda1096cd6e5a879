# A later queue's task waited behind the first queue's long tasks

Found by a failure of `RunControlTest.jobOfAnotherQueueCommitsBehindAnEndlessBacklog`. A loop with a job of seven tasks repeated it in its eighth round.

- **Symptom:** A small job waited for admission on one worker until the test's timeout.
- **Cause:** A coordinator that did not drive the new queue assumed that it might fill the slots, and gave its own queue guaranteed tasks. Two such
  coordinators took both cores of a worker, and one guaranteed task does not preempt another.
- **Fix:** Coordinators remember the order in which queues became busy. Only an earlier remote queue makes the local first one run guaranteed tasks.
- **Test:** `QueueSharesTest.incumbentTakesNoGuaranteedCoresFromALaterQueueThatOthersDrive`.
- **Cost:** None. [Two later queues](queue-share-rounding.md) can still meet on one worker.
