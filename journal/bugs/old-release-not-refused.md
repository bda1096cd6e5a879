# Nodes of the previous release were accepted

Found by a model that did not write the code (operator-19).

- **Symptom:** An old worker was registered and disconnected 20 times a second.
- **Cause:** The protocol id had not changed with the messages.
- **Fix:** The id is raised, so the handshake refuses the node and names both versions.
- **Test:** `TransportTest.refusesTheProtocolOfThePreviousRelease`.
- **Cost:** None.
