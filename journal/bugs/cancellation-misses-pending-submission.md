# A run committed after its cancellation had found nothing

Found by a model that read the code.

- **Symptom:** A submission got status 503, `DELETE /runs/{id}` on another coordinator got 404, and the run could still start.
- **Cause:** A coordinator repeats its log entry until it is applied, and a cancellation without a run wrote no fence.
- **Fix:** It changes the register that submissions expect, and then looks for the run again. For a generated id it is final: JDBC repeats its
  cancellation every 100 ms, and would otherwise make a slow submission start over each time.
- **Test:** `SubmissionTest`.
- **Cost:** One more log entry for such a cancellation.
