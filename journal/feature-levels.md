# Feature levels

**Problem.** Up to 0b763326 the handshake demanded equal protocol versions, and every node wrote its own format version. An upgrade stopped all hosts.
`RecordCodec` derives each encoding from a record's declaration, so any new component changed the bytes, and the migrations could only read.

**Decision.** One number, the feature level, versions messages, log entries and snapshots. An addition is annotated with `@Since(level)`, and the codec
omits it below that level. Three kinds of bytes get their level in different ways:

| Bytes | Level | Why |
|---|---|---|
| A message | The highest that both ends of the connection support | It needs no knowledge of the cluster, and works before a node has registered |
| An entry or snapshot | The active level, from the replicated state | Any coordinator may read it later |
| A plan, split page or map location inside a message | The lowest that can express the value, in its first byte | It is encoded once for many workers, and passed on undecoded |

## Options

None was measured: the codec's cost is one integer comparison per component, and one byte per nested value.

| Option | Why not |
|---|---|
| Protocol Buffers | About 250 records would need a second declaration and converters. Unknown fields are ignored silently, so an old worker would run a new plan wrongly |
| A downward migration beside each `RecordMigration` | Two copies of a record for each added component. `@Since` is one line |
| Drop new components silently at a lower level | Convenient for statistics, but a forgotten check would lose data. The encoder throws instead, unless the value is the one that decoding supplies |
| Separate versions for the wire and the log | Plans and commands share records such as `Schema` and `WorkerInfo`, so most changes would raise both |
| A new database entry for each table's prefix, made while decoding | Replicas take snapshots at different positions, so one would keep the database of a dropped table and another not. `Catalog.listDatabases` derives them instead |
| A plan variant of `JobSpec.Statement` now | It would be a placeholder. A variant with `@Since(9)` needs no other change of the format |

## Not shown yet

Only level 8 exists, so no two real releases have run together. The tests use invented levels: `FeatureLevelTest` for the codec, `TransportTest` for the handshake and
`ClusterStateTest` for the activation. `FeatureLevelActivator` and the rejection of an old worker first take effect with level 9.
`WireFormatTest` does not cover the description that workers send with a copied output (`HeldStage.Success`), apart from the types that it shares with `WorkerEvent`.
