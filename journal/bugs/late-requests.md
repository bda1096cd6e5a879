# A late request undid a reported outcome

Found by a model that did not write the code (history-11, clients-12, 20 to 23, leads-8, ordering-8, 14, 21, operator-10, tcore-4).

- Cause: The log recorded neither a call's outcome nor a script's cancellation.
- Fix: Changes are conditional on the registers of `FenceTable` (format 7). A failed request costs one more log entry.
- Test: `RestRequestTest`. `SubmissionTest.repetitionOfAnExpiredRunHasAnUnknownOutcome` (clients-22) and `scriptThatAnEarlierReleaseCommittedDoesNotRunAgain` (operator-10).
  `FailoverTransportTest.timeInServiceDoesNotCountAsAnOutage` (clients-23). No test is known for tcore-4, whose report was not kept.
