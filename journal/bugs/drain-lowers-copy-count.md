# A drain silently lowered the copy count

Known from the project's own simulation and documents, and reproduced by a model that did not write the code (K2, K70).

- **Symptom:** With one of two hosts drained, a commit had one copy and was lost with the other host's disk.
- **Cause:** The copy count follows from the workers that are not draining, and any drain was accepted. An earlier response only documented this and
  narrowed the simulation.
- **Fix:** `TryDrain` is refused in the state machine if one of several hosts, or one worker, would remain, so concurrent drains cannot both pass.
  `--force` shrinks a cluster deliberately.
- **Test:** `ReplicaPlacementTest.drainThatLeavesOneCopyMustBeForced`; `RandomFaultScenario` drains any worker again
- **Cost:** Such drains need `--force`. Format 7 has `TryDrain`.
