# An interrupted first start permitted a second bootstrap

Found by a model that did not write the code (operator-8).

- **Symptom:** Coordinators without their logs started an empty catalog.
- **Cause:** `bootstrapped` was written only once all nodes were ready.
- **Fix:** It is written between the start of the coordinators and that of the workers, and removed if that first start fails and stops its nodes.
- **Test:** `LauncherTest.interruptedFirstStartDoesNotPermitASecondBootstrap`
- **Cost:** None.
