# A result ended early after every worker had restarted

Found by `RecoveryTest.queryOutlivesWorkersThatDieWhileItsRowsStream`, once, at fdebb052 and a load average of 60 on 32 cores.

- **Symptom:** The client reported an incomplete response. It did not take the rows for complete.
- **Cause:** While half of the workers are down, each coordinator logs every 2 s how many it reaches, and the leader compared the latest reports.
  After an outage of 6 s, the first coordinator that reported a returned worker made the others look cut off, so their queries were cancelled and their jobs moved.
  The same happened when the last worker stopped. Only a loaded machine made the test's outage that long. The failed run had logged no cause, so this explanation rests on the reproduction.
- **Reproduction:** With both workers down for 8 s and started 2 s apart, 3 of 6 results were cut. With the fix, none of 9 was.
- **Fix:** `WorkerReachability` compares the largest of a coordinator's last three reports with the smallest of another's.
- **Incomplete first fix:** Found by a model that did not write the code. A session without reports counted as reaching every worker, so a coordinator's restart, or a second outage 5 s after the first, still cancelled queries.
  A session now counts for the comparison only after it has been responsive for 6 s, and a gap of over 4 s starts its three reports again.
- **Wrong guesses:** `QueryOutput.findReplacement` cannot fail for a scan, whose parts are never merged; six results of tasks in up to seven parts were complete after both workers had restarted.
  The limit of five reads of a part takes five lost outputs in a row, and the test loses one.
- **Test:** The `queryOutlives...` tests of `WorkerLossTest`.
- **Cost:** If half of the workers are down already, a coordinator that loses the rest keeps its jobs 4 s longer. If all other coordinators have just started or returned, it keeps them up to 6 s longer.
