# Raft with old and erased disks

## Problem

A coordinator that returns with an old or empty disk must not break Raft's assumption that nodes
remember votes and acknowledged entries. Ratis 3.3.1 has no hook for this. Its source shows one
partial defense (`LeaderElection.nonEmptyLog` discounts votes from empty logs), which does not cover
an old disk, and applies only when the candidate already knows of a commit.

## Options

None but the chosen one was built, so there are no comparative timings.

| Option | Verdict |
|---|---|
| `ratis-netty` or `ratis-grpc`, editing the term file before start | Prevents a double vote, but not a vote for a shorter log. The Raft port would also need its own token check. |
| Remove the node from the group and add it again | Needs a live leader, so a whole-cluster restart would not work. |
| Our own `RpcType` over the cluster's transport | Chosen. About 100 lines; every vote passes through `RejoinGuard`, and the port gets the cluster's token and TLS. |

## Details that the first design missed

- With five coordinators, a majority that excludes the node can also exclude the leader, which may
  still count the node's forgotten acknowledgement. So a live leader must be among the reports.
  Likewise a silent peer may hold the node's vote for the next term, so that term is skipped.
- The guard applies to outgoing vote requests too: a candidate votes for itself.
- Ratis never lowers a follower's match index on a heartbeat, so an erased follower catches up only
  when a new entry is appended. The node's own registration entry provides one.
- Ratis's log appender rethrows `InterruptedIOException` instead of retrying, and a socket timeout
  is one. The transport converts it.
- Ratis shuts down after a 60 s process pause by default. A frozen coordinator must resume, so that
  is off.
- Ratis writes a synced metadata entry after commits, which is also how followers learn of a commit
  promptly. We turn those off and trigger a heartbeat when an entry is applied.

## Exactly-once proposals

The Ratis client and its retry cache are not used. Each process numbers its entries, keeps one in
flight and resends it until it sees it applied; the state machine drops duplicates. That batches
commands under load, keeps them in order, and puts the retry logic inside the simulated code.

## Corrupt logs

A coordinator with a corrupt log used to exit. The obvious fix, discarding the log and rejoining as with an
empty disk, is unsafe twice over:

- Ratis preallocates segments, so a write that a power loss tears is a checksum error, not a short file.
  One power loss could make all three coordinators discard their logs. An invalid entry that is followed
  only by zeros is therefore truncated instead. A flipped bit in the last entry looks the same; that is an
  old disk, which the guard covers. So did a flipped bit in the length of any earlier entry, until the check
  also searched for valid entries behind it.
- The guard accepted any reports once all peers had answered, even if two of three disks were empty. The
  third may lack acknowledged commits, whose files garbage collection would then delete. A node now keeps
  a marker file from the loss of its log until it has caught up, and marked nodes do not count. An empty
  log cannot serve as the marker: a new cluster has empty logs, and a half-recovered node does not.

A disk may also persist the blocks of one write out of order, which looks like corruption. The valid prefix
of the open segment is therefore kept, so that an operator can still recover if that hits every node.

The files are verified before Ratis opens them. Catching its start-up exception would not tell corruption
from a full disk or a later format version.

## One of three down, and a second restarts

The restarted node cannot know that its disk is current, so it waits. A marker of clean shutdown does not
help, since a backup of a stopped node has it too. Only an operator knows; `--force-rejoin` says so for one
start, and the node still honors the reports that it can get.

## Followers that never caught up

Single corruptions passed. A series of 45 (`--kinds flip-log --interval 0.5`) stalled a follower in two of
four runs; a soak and one ordinary start found two more cases.

| Cause, in Ratis 3.3.1 | Evidence | Change |
|---|---|---|
| One malformed `.md5` file, even of an old snapshot, hides all snapshots | Log of the soak | Every digest is parsed at start |
| A log that ends before the snapshot refuses appends with "gap between entries" | Log; truncating to the valid prefix produces such a log | Its segments are deleted |
| A heartbeat without a previous entry commits index 0. A deposed first leader thus commits its stale entry | Reproduced by blocking that leader for 5 s | The leader limits the commit index of such a request |
| A snapshot that arrives while the previous one loads is never loaded | Inferred from the source and from a follower whose log grew while it applied nothing | The second snapshot is refused until then |

Two guesses did not explain the stalls, but are hazards and were fixed too. The leader kept the match index
of an erased follower. And Ratis acknowledges, without appending it, a request that has the first index of
a pending one, so appends are now serialized. A follower that lags without progress for 10 s loses its jobs.

## Directory syncs

Ratis 3.3.1 calls `force` only on files (`BufferedWriteChannel`, `FileUtils.newOutputStreamForceAtClose`). It creates and renames log segments, and renames `raft-meta`, snapshots and their digests into place,
without syncing a directory. So besides entries and snapshots, a vote could be lost. The state machine's `flush` hook runs before Ratis advances its flushed index, and votes pass through our own transport, so no fork is needed.

Syncing the directory at every flush went with a log round trip of 7.6 to 8.1 ms, against 6.4 to 7.5 ms in the previous release (three alternating runs on a busy machine; the HTTP server changed too). It is now skipped
while the directory's modification time is the one already synced, and was 2 s old then. The test checks the syncs with Flight Recorder events; no power was cut.
