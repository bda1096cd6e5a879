# Evolving stored records

## Problem

`RecordCodec` writes a record's components in declaration order, without names. Types in five modules
reach the log, so an edit in the scheduler could make a released log unreadable, and no test would fail.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Tag each field, as Protocol Buffers do | Changes the encoding of every message, and version 1 still needs a migration |
| An annotation with the version that added a component | Covers additions only, and every module would depend on `rpc` |
| A copy of the whole type tree for each version | About 50 records for a change in one |
| **A copy of the changed record, substituted while decoding** | The enclosing records need no copy. Costs one map lookup per decoded record |

Two tests are needed. A list of declarations catches a swap of two `long` components, which decodes without
an error. An archived cluster catches what the list cannot see: Ratis's files, block trailers, the
encoding of partition values and the fingerprint of a run.

The archive test first compared whole API records, and failed as soon as the API gained a field. It now
compares the fields that the release reported.
