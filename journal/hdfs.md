# HDFS and the registry of file systems

## Problem

`ExternalStorage` meant "S3, otherwise local", and seventeen files tested for S3. HDFS had to use the existing directory commit protocol, whose steps must each take effect at most once, and had to fit a worker's memory limit.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Registration | `FileStoreFactory` services. Capabilities are static by scheme, because planners ask without a store at hand | A method of `FileStore`, which would load a client to answer `isRemote` |
| Class loading | A loader that shares only the JDK and `io.willow`, created at first use | The node's class path: 50 MB of jars, and one static Kerberos login for all libraries |
| Threads | The caller's, with the context class loader set | A pool: the prefetcher must wait for a cancelled read before it frees the page |
| New files | A random hidden name, then a rename without overwrite | `create` with overwrite as the retry: a delayed one truncates a finished file. Without overwrite: a delayed one restores a staged name after its move, and recovery publishes an empty file |
| Replaced files | A rename of `/.reserved/.inodes/ID` into the commit's trash directory | By path, which can hit a successor. A deletion by inode alone, which follows a file that someone has moved to keep it |
| Directories | Deleted by inode, so a delayed request cannot hit a new table | |
| Temporary files | Deleted by path | By inode: a delayed rename could make it the commit record first |
| Write buffers | Packets per stream are cut to a quarter of the heap over all slots | Hadoop's 80 packets, 5 MB per file. Its `ByteArrayManager`, which blocks for good if arrays leak. A local spool as for S3, which writes every byte twice |
| Placement | One lookup per file above 2 MB after the splits are planned, kept beside them | Hosts inside `ScanSplit`: they change, and would change the plan's fingerprint between drivers |

Inode paths rule out router-based federation. Before a deletion the store checks that the inode path has the listed version, so a router cannot direct it to another namespace.

## What failed

- Opening an `HdfsPathHandle` gives blocks and version in one request. But NameNode 3.5.0 checks no read permission for it: a file with mode 000 was read. The store now opens the inode path and checks the version with a second request.
- `HdfsCommitTest` found that a repeated rename by inode answers "source and destination are the same", which failed the job.
- A positioned read reports three corrupt replicas like three dead DataNodes, and does not tell the NameNode. A sequential read of the same range throws `ChecksumException`, so the store uses that for the diagnosis.
- Hadoop needed over 15 s to report an expired ticket cache, sleeping up to 5 s per SASL attempt on each NameNode. The store now checks the ticket before each call.
- The test KDC issues service tickets that outlive their granting ticket, so a short `kinit` never expired. The tests shorten the KDC's own limit.

## Memory

A worker gives the client 24 MB of heap and 48 MB of native memory. Both are estimates from a standalone client, which added 51 MB of resident size with a file open and 84 MB after reads and writes. At 320 MB the guaranteed pool would be 88 MB, below the 104 MB of the smallest worker without HDFS, so the minimum is 384 MB (142 MB). There one worker with 4 cores ran the nightly workload at scale 0.1 with a peak of 355 MiB and no retry.

## Open files in a failover

Hadoop's retries were cut to four attempts, about 1.5 s, because `RetryPolicy` repeats each request. It cannot repeat those that a stream's own thread sends, such as `addBlock`.
`openFilesSurviveAFailover` failed on that once under load; a real failover takes longer than 1.5 s, and so would have failed every writing task.
Streams now have a second client, which tries for up to 2 minutes. One client with that limit would also wait that long, six times, for a mistyped address.

## Speed

docs/hdfs.md has the table. The target of 1.3x was missed: 1.50x on new nodes and 1.32x on warm ones, on an overloaded machine. One earlier pair at half that load gave 1.25x on new nodes, and another at the same load 1.79x.

The workers use 76 s of CPU instead of 50 on the first night, and 38 instead of 28 later. The profile is flat: 12% of the samples are in the client or the prefetcher, and a fifth of those in NameNode requests. The first night also loads and compiles Hadoop's classes, which the ahead-of-time cache does not cover.

Wrong guess: a worker made 757,000 socket reads for 1.8 GB, and with SASL a DataNode sends packets of `io.file.buffer.size`, 4 KB by default. The second and third pair of the table therefore ran with 128 KB on the servers. Worker CPU on warm nodes went from 39.6 to 37.5 s, within the noise.

Untried: keeping a file's block locations across splits, which would save two NameNode requests for each, and lower compilation thresholds for Hadoop's classes.
