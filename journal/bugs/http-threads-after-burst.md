# A burst of requests left its threads for hours

Found by the soak (K27).

**Symptom.** A coordinator's threads rose from 115 to 231 in an hour.

**Cause.** Requests pile up during a failover and each holds a thread. Jetty then ends one idle thread a minute.

**Fix.** It ends 20 every 10 s.

**Test.** `HttpEndpointTest.threadsOfABurstEndWhileRequestsContinue`.

**Cost.** Up to two thread starts a second.
