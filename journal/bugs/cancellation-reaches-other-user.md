# A user cancelled or blocked the run of another (access-16, access-17)

Found by a model that did not write the code.

- **Symptom:** Repeated cancellations of a predictable id cancelled another user's run as it was submitted. A query with the same id kept a run's owner from cancelling it.
- **Cause:** The owner was checked before the fence, the command had no owner, and all users shared the fence registers of an id.
- **Fix:** At level 9 `CancelRequest` names its user, and a user writes only registers of its own. A submission is conditional on those and on the administrator's.
- **Test:** `SubmissionTest.cancellationSparesTheRunAndThePendingSubmissionOfAnotherUser` and `queryOfAnotherUserWithTheSameIdNeitherBlocksNorSharesACancellation`.
- **Cost:** Two more conditions in a user's submission.
