# TLS between workers

## Problem

In the first run with 1,001 workers, TLS took 22% of a worker's CPU. There were two causes.

- `SSLSocket` has no non-blocking mode. A sender could not write from a pinned page, so all shuffle data
  went through its 8 KB heap buffer, one record and one packet each. Every read changed threads.
- Nearly every fetch opened a connection, and a handshake in a cold JVM takes 16 ms.

## Libraries

Client and server engine in one process with a 256 MB worker's heap and compiler thresholds, one run each.
Times are the CPU time of both ends, including compilation.

| Engine | Handshakes 2 to 100 | 101 to 1,000 | 1,001 to 2,000 | Third GiB of data | Peak resident size |
|---|---|---|---|---|---|
| JDK | 16.7 ms | 6.9 ms | 3.6 ms | 610 ms | 99 MiB |
| Conscrypt 2.10 (BoringSSL) | 2.1 ms | 1.0 ms | 0.6 ms | 350 ms | 124 MiB |

I expected native code to save memory too, since there is less to compile. It used 25 MiB more although every
engine was closed, presumably because finalizers free part of it. That is a quarter of a small worker's
pool, and no budget bounds it (P1), so Willow keeps the JDK's engine.

## Changes

80 workers x 256 MB on two 8-core VMs, 480 nightly jobs at scale 0.1, cold JVMs, one run each.

| Build | Makespan | User + system CPU | Record encryption and sockets | Handshakes | Connections opened |
|---|---|---|---|---|---|
| `SSLSocket` | 237 s | 3,053 + 616 s | 6.9% | 12.7% | 35,700 |
| `SSLEngine`, 2 to 8 records per system call, pooled buffers | 226 s | 2,934 + 534 s | 4.7% | 12.7% | 39,200 |
| Also [job affinity](job-affinity.md), and idle connections kept for 2 minutes instead of 20 s | 192 s | 2,565 + 431 s | 4.4% | 8.7% | 20,000 |

The shares are of the samples of three workers between 25 and 55 s.

With the longer idle time, stale connections could fill a server's limit, after which it closed every new
connection after one request. It now closes the longest idle one. That was found by reading and not measured
by itself. In the next run with 1,005 workers, handshakes were 6.4% of the samples and records 1.6%.

A wide shuffle still needs many new connections, which [push-based merging](push-merging.md) reduces.
