# Results and exports under faults

## A worker dies while it sends rows

A recomputed part has the same rows, but possibly in another order. Only the last option was built.

| Option | Verdict |
|---|---|
| Skip the bytes already sent if their checksum matches | Fails whenever spilling changed the order |
| Remember a hash of each sent row | Memory grows with the result |
| Sort every result | Every query pays for a rare fault |
| **Receive a whole part before forwarding it** | One more copy, through a file above 1 MB |

## The coordinator freezes during a result

A read timeout cannot tell a frozen coordinator from one that recomputes a part. The client therefore reads
on a virtual thread, whose interruption closes the socket, and probes the coordinator while it waits. With
a real frozen process, `willow sql` failed after 34 s. The query is not repeated elsewhere, because the
client has consumed rows of a snapshot that is gone.

## Exports

The client repeats an export on another coordinator, which used to refuse the half-filled directory.
Renaming a finished directory would be atomic, but S3 cannot do it, and a local target may be a mount point
or the only allowed path. Each file is staged instead, and all are published at the end. That leaves a
window of one rename, or one request, per file. A small S3 object now takes three requests, not one.

Checked in single runs on 6 million rows: an export completes when its coordinator is killed, and that of a view
when all workers are.
