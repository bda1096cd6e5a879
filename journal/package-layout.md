# Splitting the flat packages and the coordinator

## Problem

Six packages had 39 to 67 files each, and the coordinator was one module of 31,000 lines. Nothing but review kept the HTTP
service out of the replicated state, and several features were about to be built in the same directories.

## What was done

The split followed the class dependency graph of each package, so that `ArchitectureTest` still finds no package cycle.

| Before | After |
|---|---|
| `exec/function` | `runtime`, `cast`, `comparison`, `numeric`, `datetime`, `string`, `collection`, `regex`, `json`, `encoding` |
| `plan` | `expression`, `function`, `file`, `node`, `sizing` |
| `coordinator/driver` | `preparation`, `stage`, `shuffle`, `task`, `commit`, `job` |
| Module `coordinator` | Modules `state`, `raft`, `driver` and `server`; Maven now rejects an import against that order |
| `connector/hive` | `connector/directory`, which frees the name for the metastore |

The cost: 536 package-private declarations became public, found by resolving every reference with javac's tree API.
Stored formats did not change, because `RecordCodec` tags a variant by its simple name.

## What was rejected

- **`sql/binder` into `relation`, `expression` and `function`.** We expected the file graph to be nearly acyclic, because only one
  import cycle was known. Classes of one package need no imports, which hid the cycles: expressions contain subqueries and lambdas,
  so `ExpressionBinder`, `QueryBinder` and `FunctionCalls` reach each other. A split would need interfaces whose only purpose is to hide that recursion.
- **`driver.commit` with `Committer` and `DriverLog`.** `PreparedJob` holds a `Committer`, and `ExternalCommit` prepares a job again after a
  failover. The two interfaces went to `preparation` to avoid the cycle.
