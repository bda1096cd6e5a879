# The repair read from a host that was avoided as slow

- **Found by:** a model that did not write the code, on eight hosts with one link at 1 Mbit/s.
- **How it showed:** after another worker's loss, the repair took 52 and 107 s instead of 12 s.
- **Cause:** only the lookup for tasks left slow hosts out. The repair, backups and the coordinators' own reads used another.
- **Fix:** `BlockLocator.findReplicas` applies the rule for all of them.
- **Test:** `SlowHostSimulationTest.repairsAndBackupsReadASlowHostOnlyForTheLastCopy`, which failed without the fix.
