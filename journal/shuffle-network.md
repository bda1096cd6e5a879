# Shuffling at the network's limit

## Problem

A shuffle between 16 hosts reached 72% of the rate of plain TCP, against a target of 80%. All runs below use 8-core
VMs with one 16 GB worker each, TLS, `generate.py bulk_shuffle` and `bench/scaling/network.py`. Rates are received MB/s per
host, averaged over the hosts. The network is a tunnel in user space, so it costs CPU per packet and drops packets
when its queue is full.

## Two hosts

Half of the cores were idle and decryption was 5% of the worker's samples, so neither TLS nor decoding is the limit.
Plain TCP gave 238 to 346.

| Variant | Three runs | Retransmissions per host and run |
|---|---|---|
| 128 KB socket buffers | 286, 237, 283 | 400 to 900 |
| 256 KB | 297, 232, 285 | 1,200 to 1,800 |
| 512 KB | 280, 156, 222 | 2,000 to 4,000 |
| 1 MB | 190, 183, 189 | Not counted |
| 512 KB and Nagle's algorithm | 218, 245, 220 | 1,700 to 3,300 |
| 512 KB and 16 TLS records per system call instead of 8 | 272, 244, 193 | 1,500 to 2,900 |

That the windows were too small was a wrong guess. [Thousand workers](thousand-workers.md#a-saturated-link) has the
same result for a capped link.

## Four hosts

Here the gap appeared: 191 against 299. Per-link counters showed why. Every task read its sources in a fixed rotation,
so tasks accumulated at a slow link. One link had up to 23 active fetches while another had none.

Trying remedies failed at this size: each variant ran in its own minute, and plain TCP alone varied from 240 to 317
between minutes. Choosing the least busy source even looked worse, 162 against 196.

## Sixteen hosts

One build chose its variant by job id, so that the variants alternated every 10 s in the same processes.

| Variant | Three rounds | Share of plain TCP |
|---|---|---|
| Plain TCP, each link as fast as it can | 312, 323, 333 | |
| Plain TCP, equal bytes on each link | 260, 256, 258 | 80% |
| Fixed rotation, 128 KB, three open sources | 214, 217, 207 | 66% |
| Only: the least busy of the next 16 sources | 259, 239, 242 | 76% |
| Only: Nagle's algorithm until a response ends | 237, 230, 238 | 73% |
| Only: 256 KB | 241, 198, 260 | 72% |
| Only: one open source | 250, 220, 237 | 73% |
| Least busy source, Nagle and 256 KB | 268, 276, 266 | 84% |

The last is the default, except that workers under 2 GB keep 128 KB. One open source was not kept, because short
fetches would wait a round trip each. A reader that is run twice repeats its first order.

A shuffle needs about equal bytes from every host and cannot favor fast links, so little headroom remains.
