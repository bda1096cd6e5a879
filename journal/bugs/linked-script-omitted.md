# `run` omitted a file that is a link to another of its files

Found by a model that did not write the code (ulake-7).

- Symptom: Two of three jobs ran, with exit code 0.
- Cause: The fix of clients-25 removed duplicates by their real path.
- Fix: Only the directory is resolved.
- Test: `RunRetryTest.linkToAnotherFileOfTheRunIsAScriptOfItsOwn`.
