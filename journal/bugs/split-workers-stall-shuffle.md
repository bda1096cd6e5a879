# A shuffle never finished while the workers were split in two

Found by a model that did not write the code (leads-7).

**Symptom.** A job of 5 s still ran after 600 s and 1,047 attempts.

**Cause.** An unreachable output was recomputed on any worker, so each side kept discarding the other's outputs.

**Fix.** The job also stops using that output's worker, for 10 s and then twice as long each time, and ignores what such a worker
reports as unreachable. The workers that remain can reach each other.

**Test.** `ClusterSimulationTest.shuffleFinishesWhileTheWorkersAreSplitIntoPairs`.

**Cost.** After a brief partition, a job may leave a worker unused for 10 s.
