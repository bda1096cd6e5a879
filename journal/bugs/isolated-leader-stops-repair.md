# A leader that reached no worker repaired nothing

Found by a model that did not write the code (leads-4).

**Symptom.** Jobs moved to other coordinators, but files stayed at one copy until a second disk failed.

**Cause.** Only the leader repairs, and nothing moved the leadership. Coordinators compared their reach only while jobs ran.

**Fix.** They always compare it, and a leader that reaches at most half as many workers as another coordinator resigns.

**Test.** `ClusterSimulationTest.filesAreRepairedWhileTheLeaderReachesNoWorker`.

**Cost.** While half of the workers are down, an idle cluster logs a report per coordinator every 2 s.
