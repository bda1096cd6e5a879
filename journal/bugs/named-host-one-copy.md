# A one-host cluster with `--host` kept one copy

Found by a model that did not write the code (history-1, operator-2).

- **Symptom:** With `--host localhost`, one erased worker lost a table while no file was reported as under-replicated.
- **Cause:** The launcher made workers the failure domains only for the text `127.0.0.1`.
- **Fix:** `Members` derives the domains: workers while all active workers share a host, otherwise hosts. Ordinary repair then copies existing single
  files.
- **Test:** `ReplicaPlacementTest.workersOfANamedHostAreFailureDomains`
- **Cost:** Such clusters store twice as much. `WorkerInfo` loses a component in format 7.
