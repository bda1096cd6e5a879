# Jobs that each fit the disks deadlocked

Found by a model that did not write the code (memory-5), and by the simulation (K26, K71).

**Symptom.** Three jobs of 160 MB on a disk of 250 MB were suspended and resumed in rotation, without progress.

**Cause.** A suspended job kept its finished table files, because only the end of a job made its blocks garbage.

**Fix.** `TableFileRelease` deletes them. A worker that missed the suspension still offers its finished tasks for adoption, so
the driver first changes the stage's layout id, and logs `DiscardLayout` for later drivers. It deletes by attempt, which includes
the files of cancelled attempts. Restarting the job in a new epoch was rejected: it would plan again and could pin other inputs.

**Test.** `ClusterSimulationTest.suspendedJobReleasesItsTableFiles`. `writerThatMissedTheReleaseOfItsFileIsNotAdopted` fails without
either safeguard, and `releasedTableFilesAreNeverAdopted` adds random faults. `fullSpillDisksDelayJobsThatFitAlone` runs seeds 0 to
199 again, with and without continuations, and obeys `willow.simulation.seeds`.

**Cost.** A suspended job writes its files again, and once more if it then gets a new driver. Each worker lists its blocks once per
suspension. Format 7 has one more command.
