# A quota, a sticky directory or a refused presigned request blocked a commit forever

Status: fixed. Tests: `HdfsRestrictionsTest`, and `S3CommitTest.overwriteFailsBeforeItsCommitIfPresignedRequestsAreRejected`.

## Problem

Once a directory commit's attempt is logged, the job neither fails nor accepts a cancellation until the commit is applied or fenced.
Three ordinary restrictions passed the checks before that point, and then refused a later step on every retry.

| Restriction | Refused step | Result |
|---|---|---|
| An HDFS name quota that the staged files almost exhaust | The trash directory, a marker, the record or the decision; then the fence | The job waited until the quota was raised, 91 s in the reproduction |
| Another user's file in an HDFS directory with the sticky bit | Removing that file | Old and new files stayed beside a marker, so no engine could read the table |
| A gateway whose `Date` is 30 s behind S3's clock, or a policy against presigned requests | The presigned `DELETE` | The same, until the clock was corrected |

## Options

| Option | Outcome |
|---|---|
| Reserve quota with more probe files | Rejected: concurrent jobs share a quota, so a reservation proves nothing later |
| Delete the job's staging directory when a limit refuses the fence | Chosen. The protocol already rolls back a commit that loses a staged file. If others keep the quota full, the job [fails or can be cancelled](directory-log-never-pruned.md) |
| Compare owners in a sticky directory | Chosen, at one more request for each directory that loses files. Names alone would refuse a superuser, so a `setOwner` to the present owner lets the NameNode decide |
| Fall back to a plain `DELETE` | Rejected: a delayed one can hit a later upload |
| Delete a probe by version before the attempt | Chosen, at four more requests for a commit that replaces remote files |

## A deletion at a full space quota

Found by a model that did not write the code.

- **Symptom:** With less than one block of quota left, `DROP PARTITION` retried its commit until the quota was raised, and delayed queries by 33 s.
- **Cause:** The probes were empty files, which need no block. The record and each fence have content, and the job had no staged file whose deletion frees quota.
- **Fix:** A commit without new files first writes one byte, so it fails with `LIMIT_EXCEEDED` before its attempt is logged.
- **Test:** `HdfsRestrictionsTest.commitWithoutNewFilesEndsAtAFullSpaceQuota`.
- **Cost:** One more small file and its deletion for such a commit.
- **Open:** Unlike in Spark, the statement cannot free a full quota (`HdfsRestrictionsTest.deletionFreesAFullSpaceQuota`). Its record must precede the deletion, and must be in the directory, where each reader looks for it.
