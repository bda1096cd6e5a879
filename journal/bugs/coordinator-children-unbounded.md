# A coordinator's children could take 32 GB

Found by a model that did not write the code, by reading.

- **Symptom:** None was seen. Four busy and four idle children that learn result types could each grow to 4 GB, outside the coordinator's heap.
- **Cause:** `ClassInspector` limited the number and the size of children, but not their sum.
- **Fix:** All share one `ChildBudget`: a quarter of the host's or container's memory, between 512 MB and 4 GB. A new child ends idle ones, and then waits. The first size is 256 MB instead of 512 MB.
- **Test:** `FunctionFaultTest.childrenOfACoordinatorShareOneBudget`.
- **Cost:** A class whose initialization needs more than the budget is refused. While a child with the whole budget runs, the planning of other Java functions waits, at most for its timeout.
