# Exponential expressions held planners and cores after their cancellation

Found by a model that did not write the code (memory-6).

- Symptom: Eight cancelled jobs with nested SQL functions blocked all planning. Nested `nanvl` blocked the cores of a worker.
- Cause: Shared operands are traversed as trees, without a limit, and nothing stopped a planner thread.
- Fix: `ExpressionSizes` counts each bound expression as a tree in linear time, with the copies that workers make, and refuses more than 2,000,000 nodes. A driver that closes cancels its preparation, which `CancellableThread` ends at the next use of an expression.
- Rejected: An interrupt closes channels that planners share. Traversing graphs would change every rewrite.
- Cost: A thread check in each access to a call.
- Test: `PlannerLoadTest`.
