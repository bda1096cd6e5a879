# The supervisor leaked a port per restart

Found by a model that did not write the code (leads-15).

- **Symptom:** With a narrow port range it exited after a few restarts.
- **Cause:** `PortAllocator` never released its claims.
- **Fix:** A node's restart releases its previous claim.
- **Test:** `PortAllocatorTest.restartsOfANodeKeepOneClaim`.
- **Cost:** None.
