# A failed request ended `cluster up --supervise`

Found by a model that did not write the code, by reading.

- **Symptom:** If a request failed just after the nodes had become ready, the command exited. Nothing restarted the nodes, and a replacement host stayed drained.
- **Cause:** The requests for the undrain and the summary preceded the supervision loop.
- **Fix:** The supervisor repeats them in each round until they succeed.
- **Test:** `LauncherTest.supervisorRepeatsAFailedUndrainOfANewHost`
- **Cost:** None.
