# A chunked request waited for room for the largest body

Found by a model that did not write the code. It was a regression of [the budget for request bodies](request-bodies-exhaust-heap.md).

- **Symptom:** Beside one unfinished request of 28 MB on a heap of 512 MB, a query of 100 KB without `Content-Length` got status 503 after 30 s.
- **Cause:** A body of unknown length reserved the size limit, which is three quarters of a small budget.
- **Fix:** It reserves each 16 KB as it arrives. Growing bodies could fill the budget and wait for each other, so `BodyBudget` keeps room for the largest to reach the limit.
- **Regression of the fix (ecore-2):** A large chunked body took every free byte and then waited, which delayed small requests by 28 s. It now leaves 1/32 of the size limit free; an eighth refused a body of 8 MB beside a stalled one (elake-5).
  Two such bodies still filled the part for growing ones (elake-4), so the smaller leaves room there too.
- **Considered:** A temporary file gives the length, but then the disk needs a bound too.
- **Test:** `CoordinatorLimitsTest.chunkedRequestRunsBesideAnUnfinishedLargeOne` and `BodyBudgetTest`. `concurrentLargeRequestsTakeTurns` still checks the heap.
- **Cost:** While chunked bodies are still arriving, all but the largest share 9 MB of a 512 MB heap. Three or more that wait can still fill the budget, and other requests above 16 KB then wait too.
