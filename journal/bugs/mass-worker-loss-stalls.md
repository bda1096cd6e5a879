# The loss of 1,000 workers stalls a coordinator

Found by the [control plane benchmark](../control-plane-scale.md).

- **Status:** open. No fix was tried after the two that halved the stall.
- **Symptom:** `cluster status` did not answer for 6.2 s.
- **Cause:** Each driver scans its stages for each lost worker, all in one turn of the event loop.
- **Left to try:** Scan once for all workers that one check finds.
- **Test:** `WorkerLossTest.lossOfAThousandWorkersIsHandledInSeveralTurns` is expected to fail. It counts losses per turn, and does not measure the stall.
