# A script's SET willow.queue was ignored

Found by a model that did not write the code.

- **Symptom:** The script's jobs ran in the queue `default`, outside the cap that its author had chosen, without a message.
- **Cause:** The queue belongs to the request, and is chosen before the script is read. Only a PySpark session takes it from its settings.
- **Fix:** A SQL job whose setting names another queue than its run's fails when it is planned, before it changes anything.
- **Test:** `SparkCompatibilityTest.scriptCannotSetAnotherQueue`.
- **Cost:** Such scripts ran in the previous release, and now need `--queue`.
