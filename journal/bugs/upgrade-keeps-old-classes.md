# An upgrade in place ran classes of the earlier release

Found by a model that did not write the code (aops-1).

- **Symptom:** `cluster up` printed "Ready", and every statement failed with `NoSuchMethodError`, also after restarts.
- **Cause:** An ahead-of-time cache counted as current if it was newer than the jars, but `tar` restores their build times, and the JVM accepted the cache.
  By reading, the class path's wildcard also kept the earlier release's versions of libraries.
- **Fix:** The cache's name has a digest of the jars' names, sizes and times. An archive lists each program's jars, and the command line's class archive is tied to that list's time.
- **Test:** `NodeProgramTest`
- **Cost:** An installation that is copied without its times builds its caches again.
