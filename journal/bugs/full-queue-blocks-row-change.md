# A full queue of row changes deadlocked

Found by a model that did not write the code (history-6).

**Symptom.** With 25,000 unfinished `DELETE`s, none could end.

**Cause.** The query that finds the affected files counted against the limit of unfinished jobs.

**Fix.** It is exempt. A prefix of its key says so, because the replay of an earlier log must still refuse what was refused then,
or job ids would shift.

**Test.** `ClusterStateTest.fullQueueAdmitsASubqueryUnlessAnEarlierReleaseLoggedIt`.

**Cost.** At most one more job for each running one.
