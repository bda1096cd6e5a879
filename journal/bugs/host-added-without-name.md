# A host that joined without `--host` could hold both copies

Found by a model that did not write the code (leads-6).

- **Symptom:** Files were only on the added host, and unreadable after its loss.
- **Cause:** Its workers advertised 127.0.0.1 and each counted as a failure domain.
- **Fix:** Domains follow from the hosts, and the launcher refuses a first start on a loopback address if all coordinators are remote.
- **Test:** `StartChecksTest.newHostWithRemoteCoordinatorsNeedsItsOwnAddress`.
- **Cost:** None.
