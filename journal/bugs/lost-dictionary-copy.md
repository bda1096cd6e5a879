# A job retried for ever after a copied dictionary was lost

Seen by the fault harness (K53), and blamed on something else because its seed passed later. Seed 8314 showed it again at 4e131d96.

**Symptom.** After a flipped bit in a spill file, every reader of a stage failed with "The task output does not exist", 1,000 times in seven minutes.

**Cause.** The copy of a long task's output brings its writer's dictionary, which is stored as an output with a private id. Once its page was lost,
readers reported that id. The driver did not know it, and replaced nothing. The worker still listed the dictionary, so later copies did not fetch it again.

**Fix.** A reader that cannot get a dictionary reports the outputs that it was reading. A discarded dictionary no longer counts as present.

**Test.** `OutputCopiesTest.lostDictionaryCopyIsReportedAsItsOutputsAndCopiedAgain`. The simulation could not find this, since its workers have no dictionaries.

Seed 8314 then passed, which alone proves little.

**Cost.** None without a fault.
