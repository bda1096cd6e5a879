# Committing to a plain directory

## The problem

An export lost 1,000 of 365,000 rows after it had exited 0. A coordinator froze while it rolled back, the client repeated
the export elsewhere, and the resumed coordinator deleted `part-00000` of the repetition. A coordinator that froze just
after publishing made the repetition fail with "not empty". Both have one cause: attempts *replaced* each other's files,
and a deletion cannot be fenced.

## Options

| Option | Verdict |
|---|---|
| Unique names per attempt; the repetition deletes the interrupted attempt's files | A resumed attempt can still publish after that cleanup, which duplicates rows. |
| Decide in Raft, then roll forward | No files remain in the directory, but two clusters do not exclude each other, and a reader cannot tell that a commit is half done. |
| Decide with a create-if-absent record in the directory, then roll forward | Chosen. `link(2)` locally, `If-None-Match` on S3. It leaves a hidden `.willow` with two small files per commit. |

Nothing is rolled back, and each step can happen only once: a move needs its staged source. So any number of old drivers
may apply one record in any order. The marker that makes outside readers fail is itself a staged file. Writing it
directly would let a resumed driver put it back into a finished directory.

A new driver must also exclude an attempt that has not written its record yet. It commits an empty record as the next
version, which is the one that the old attempt needs.

Record names count down, so the latest is on the first page of an S3 listing.

**Staging on S3.** Incomplete multipart uploads, as in Hadoop's magic committer, avoid a copy. But the final key must be
known when a task starts, so names cannot be dense, and each file needs a token in the commit. Files are instead staged
as objects and copied by the server, 64 at a time. That costs the copy time of the largest file per 64 files. Iceberg
tables have no such step. Large files later became incomplete uploads after all, [except in exports](s3-round-trips.md).

**Readers.** The fault harness found that an overwrite deleted files under a running query. It now waits for the jobs
that use the table, and a `SELECT` that starts during the wait is repeated. Keeping replaced files under `.willow` would spare that, but
every open would need a second location, and something would have to expire them.

**Later changes.** A commit that loses a staged file is [rolled back](bugs/staged-file-lost-after-record.md) after all, and a local deletion is
[fenced](bugs/late-deletion-hits-export.md) by a trash directory.

## Exports became jobs

An export passed through one coordinator, as a byte copy for stored tables. Workers now re-encode the rows. That costs
CPU, but scales with the cluster, survives the client, and deleted the coordinator's export path. The fault harness
therefore compares rows and their order instead of bytes.

`DirectoryWriteTest` suspends a driver before each of its storage calls, lets another finish the job and a later job
replace the files, and resumes it.

**A failure on the way.** The first write through the connector interface restarted its task 22,000 times without an
error: the driver waited for replicas of a file that was outside the cluster. Unit tests of both sides had passed.
