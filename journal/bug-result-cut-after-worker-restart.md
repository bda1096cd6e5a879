# A result ended early after every worker had restarted

Found by `RecoveryTest.queryOutlivesWorkersThatDieWhileItsRowsStream`, once, at fdebb052 and a load average of 60 on 32 cores.

- **Status:** open and not explained.
- **Symptom:** The client reported an incomplete response. It did not take the rows for complete.
- **Tried:** The same steps passed 18 times on three clusters. The coordinator had not logged the cause; `QuerySession.copyRows` now does.
- **Candidates:** `QueryOutput.findReplacement` fails if a lost task is divided differently, and a part is read at most five times.
- **Test:** None forces it.
