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
