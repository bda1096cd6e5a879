# A shorter test run that does not depend on load

## Problem

The full run took 22 to 31 minutes, and two of four submissions had failed on tests that pass alone.

## Where the time went

One run on 32 cores beside other builds: 4.3 minutes of lint and unit tests, then 15 of cluster tests, then 3 of fault campaigns. The load
average was about 20, because the cluster tests mostly wait for timeouts. `RestoreTest` (481 s) started last and ran alone for two minutes.

## Changes

- The build runs once. The profile `prebuilt` then lets two Maven processes test the same classes: the cluster tests in up to 8 JVMs, and
  beside them the other modules and the fault campaigns. `mvn surefire:test` cannot do this, since Maven 3.8 resolves a module of the reactor only after its `compile` phase.
- The package `recovery` starts first, and its two longest classes are split.
- `bin/test MODULE` lints and tests one module.

With the new tests of HDFS, the metastore, ORC and Avro, the run takes 12 to 13 minutes on an otherwise idle machine.

## Dependence on load

The suite ran twice at a load average of 60 to 120 on 32 cores, to provoke such tests.

| Test | Cause | Fix |
|---|---|---|
| `QueryIsolationTest.appendLeavesAPlannedQueryRunning` hung | It inserted at the priority of an endless query. It passed only if the insert got a core before the query had taken all of them | The insert is an urgent job |
| `RaftNodeTest` hung | [A deadlock in Ratis](bugs/ratis-close-deadlock.md), so a bug of the product | `LogCloseWatchdog` |
| `PlannerLoadTest`, by reading | The same race | The same |
| `SeaweedServer`, `LargeNightPageTest`, by reading | They chose an ephemeral port and bound it later, so an outgoing connection could take it | `TestPorts` uses the nodes' allocator |
| `CheckCommandTest` failed once | A bug of `check`, which showed only if another test had left a table with several versions in the shared cluster | Fixed, with a test that creates such a table |

The first is also a limit of the scheduler: a long interactive query delays a small one of the same priority.
