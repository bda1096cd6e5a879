# Tasks as coroutines, spilling as unpinning

## Problem

The design asks for tasks that are state machines: no executor thread may block, and every long step has
safe points. Hybrid hash joins, multi-pass merges and page decoders are naturally nested loops with I/O
in the middle.

## Options

These were compared by reasoning before any code existed. Only the chosen one was built, so the others
have no numbers.

| Option | For | Against |
|---|---|---|
| Handwritten state machines (`needsInput`, `getOutput`) | No stack per task | Every loop that can wait for disk becomes fields and a state enum. Bugs 8 and 9 of the prior art live in such code. |
| One platform thread per task | Straight-line code | 96 native stacks on a 256 MB worker; the kernel decides who runs |
| `jdk.internal.vm.Continuation` | Full control | Internal API |
| Virtual threads with core permits | Straight-line code, public API, stacks on the heap | Needs spare carriers for the network; the simulation cannot run the threads |

Virtual threads won. To keep the simulation, the arbiter and the executor's policy are state machines
without threads, and only the permit hand-off touches a thread.

## Spilling

If each operator wrote its own spill files, each would need buffers, checksums, a disk budget and
fairness. With pinned and unpinned pages, as in Impala and DuckDB, that logic exists once, and a page
that nobody needs the space for is never written. The cost is a heap handle per page, which bounds how much a
small worker can spill, and less control over the order of writes.

## Wide rows

The design has a task save its state when it meets a row above its minimum. Instead the task releases
everything and runs again with a larger minimum, keeping its age. That repeats work, but only a few times,
and shuffle statistics tell later stages the row size in advance. It removed a checkpoint format from
every operator.

## Nested values

Arrays, structs and maps are one order-preserving byte string per value. Joins, sorts, shuffles and spills
treat them as binary and needed no code for them. The cost is that reading one field decodes the whole
value.
