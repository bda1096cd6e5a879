# The repair repeated a failing source forever

- **Found by:** a model that did not write the code.
- **How it showed:** the drain of a worker that reached the coordinator, but no other worker, never ended. Two files awaited repair, although each had two intact copies elsewhere.
- **Cause:** `BlockRepairer` took the first holder that was below its limit of concurrent copies, also after an error.
- **Fix:** for a minute after a failed copy, its source is used only if every other holder has failed later. A random order was tried first. It passed the test but not the script, where each failure takes two minutes. So the script's drain now ends after 121 s.
- **Test:** `RepairScaleTest.drainOfAWorkerThatReachesNoOtherUsesTheOtherCopies`, which failed without the fix.
