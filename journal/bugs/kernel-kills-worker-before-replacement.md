# The kernel kills a worker before it can replace its JVM

Open. Found by a model that did not write the code.

- **Symptom:** With the enlarged heap and the statement of `ResidentLimitTest`, a cgroup and a busy host, the kernel killed the worker. No task is blamed for a kill, so the job killed the next worker too. The default heap did not reach that state.
- **Cause:** A task gets its minimum although the measured overhead leaves no room for it. `ResidentSizeMonitor.checkExhaustion` counts only the resident part, and collects and trims first, while the task goes on touching pages.
- **To try:** Compare the overhead and the minimum with the limit before the task is admitted.
- **Test:** None; the race needs a cgroup and load.
