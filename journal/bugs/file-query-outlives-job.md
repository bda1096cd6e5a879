# A row change's file query blocked other statements, and outlived its job

Found by a model that did not write the code (leads-14, execution-10, ucore-2).

- Symptom: During the file query of a 4 MB `DELETE`, no script above 64 KB was accepted. After `job cancel` or a timeout, the query kept every core.
- Cause: The waiting planner held the only `PlanningHeap` budget. Only the cancellation of the whole run reached the query.
- Fix: Row changes have a budget of their own. `QuerySession` cancels a file query when its parent's driver is gone.
- Cost: Long statements may take half of the heap instead of a quarter.
- Test: `PlannerLoadTest.fileQueryOfALongDeleteDelaysNoOtherLongStatement`.
