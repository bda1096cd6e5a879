# A change of a Spark Connect session applied late or twice

Found by a model that did not write the code (connect-3, connect-4, connect-9).

- Symptom: A paused coordinator restored an old view or setting after the client had gone on, so one batch was loaded twice and the next never. After a lost reply, the retry of `DROP TABLE IF EXISTS` of a temporary view dropped the table of that name. After two lost connections, a client got the start of one execution's rows and the rest of another's.
- Cause: Only writes had an idempotency key. A session was saved unconditionally, and a response's id was its index.
- Fix: `ConnectSession.updateLog` is the only way to change a session. It reads the session with its version, returns the recorded outcome if the operation's id is among the last 400, checks that the connection is open, and saves by `CompareAndSet`. The ids of a query's responses name their execution.
- Format: No new command. The outcomes are a setting of the session, which the previous release keeps and ignores. Its coordinators still save unconditionally until they are upgraded.
- Rejected: A version alone, since the delayed copy reads the new one. A register for each operation or session, which would evict the fences of cancelled requests; sessions share 4,096.
- Open: `conf.set`, `cache()` and `unpersist()` have no id in the protocol, so only the closed connection stops their delayed copies (`ConnectSessionTest.delayedSettingOnAnOpenConnectionHasNoEffect`).
- Undone: A coordinator that found another one's change answered the next such call with `UNAVAILABLE`, which only a waiting client repeats. A model that did not write the code showed that `cache()` then never returned behind a balancer that rotates for each call: each refused attempt had saved a record, and so was a missed change for the next coordinator. `conf.set` took three retries. Test: `callsThatAlternateBetweenCoordinatorsAreNotRefused`.
- Cost: Up to 16 KB more in a session's state.
- Test: `ConnectSessionTest`; `test_repeated_change_of_a_session_applies_once` and `test_result_does_not_continue_that_of_another_execution` in `test_dataframes.py`.
