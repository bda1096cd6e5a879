# Parameters of finished runs exhausted every coordinator

Found by a model that did not write the code (history-5, clients-15, clients-8).

**Symptom.** A few hundred queries with a parameter of some MB ended all coordinators, also after a restart.

**Cause.** A finished job lost its long SQL, but its run kept all parameters, and the job an error of any length.

**Fix.** A finished run keeps only a hash of parameters above 256 characters, which is what a retry compares, and an error keeps
its first and last 2,048 characters. Replay and restoring a snapshot shrink parameters too, and no job id depends on either, so
affected directories open.

**Test.** `ClusterStateTest.finishedRunKeepsNeitherLongParametersNorALongError`.

**Cost.** The refusal of a retry with other parameters no longer lists long ones.
