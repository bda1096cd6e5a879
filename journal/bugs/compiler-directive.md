# A compiler directive stalled large workers, and overfilled small ones

- **Found by:** two models that did not write the code, before the release: one timed the nights on an idle machine, and one recorded resident sizes under faults.
- **Symptom:** on one worker of 32 cores, three nights took 30, 24 and 37 s instead of 9, 6 and 9, with 7 cores busy. Restarted workers of 320 MB reached 340 MiB and replaced their JVM.
  Of 1,000 workers of 256 MB, about 50 replaced their JVM, and the kernel killed one; the directive is the likely cause there too.
- **Cause:** fc8f6ca2 moved the 550 inlining rules from compile commands into one directive. That file alone makes the difference: 5.8 to 6.3 s without it, and 20 to 24 s with it.
  The mechanism is a guess. With `CompileCommand=MemLimit`, HotSpot seems to copy the directive for each compilation; a trivial program had 32,722 compiler allocations instead of 899.
- **Why it was missed:** it was profiled on workers of 4 cores, on a machine too loaded for elapsed times.
- **Fix:** the compile commands are back.
- **Test:** `KernelCompileCommandsTest` fixes the file's form. No test measures the effect; `speed.nights` does.
