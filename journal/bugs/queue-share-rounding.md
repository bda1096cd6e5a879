# Queue shares are inexact on small clusters

Found by a model that did not write the code (vcore-6).

- **Status:** open. No fix was built.
- **Symptom:** On four cores with three busy coordinators, a queue of weight 3 against 1 got 28% of the CPU time.
- **Cause:** Each coordinator rounds its part of a later queue's share up to a core, since rounding down would starve its jobs. By reading, placement also
  ignores guaranteed tasks, so with three queues one can wait for another's on the same worker.
- **Left to try:** Coordinators take turns with the remainder.
- **Test:** `QueueSharesTest.threeCoordinatorsTogetherGuaranteeOnlyAQueuesShare`, which is expected to fail.
