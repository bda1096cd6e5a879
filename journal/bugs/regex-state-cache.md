# An ordinary regular expression ended a worker

Found by a model that did not write the code (ymem-5, ymem-7, ymem-8, xsql-5).

- **Symptom:** `RLIKE` with ten alternatives like `ab.*CD` exhausted the heap of a 256 MB worker, and so did `regexp_replace` with a position and 3,500 keywords. Other keyword lists were refused on long texts.
- **Cause:** SafeRE limits its DFA to 10,000 states, whatever their size. Willow estimated that heap from the pattern, and gave large estimates to the JDK's matcher, with its limits.
- **Fix:** `DfaStateCache` counts the bytes of each state as SafeRE adds it. At the leased limit SafeRE continues with its NFA. `ProgramSizeWalker` sizes the program from SafeRE's own syntax tree, and the engines without a useful limit are off. SafeRE has no public option for any of this, so these classes are in its package and read three private fields; `BoundedPatternTest` fails if an upgrade changes them.
- **A wrong answer found on the way:** With `\b`, SafeRE's reverse DFA misplaces some matches: `(?:[^a]?\b[^a]{2})?` in `" bA\nA"`. The result would have depended on the cache's size. That DFA is off, and matches are located by the JDK, within a linear budget of reads, or else by the NFA. In 2.4 million random searches the cache's size then changed no result.
- **Failed attempts:**
  - Estimates of the states, three times: by counted repetitions, by alternatives, and by both.
  - An estimate of the program from the pattern's text. It was 2 times too low for most patterns, and 300 times for `(?x)` or `\Q[\E`.
  - The NFA alone after a full cache. It took 14.6 s for 3,500 keywords in 120 KB, and the JDK 1.2 s.
  - Compiling every pattern at once. Nine copies of `^[\p{L}\p{N}]{1,255}$` took 30 MB, and the collector cleared them in turn: 125 s for 200 rows.
  - A cache that referenced its pattern. That kept the thread-local entries of per-row patterns alive.
  - The JDK first for every text (wlake-1). Checking the stack depth of a repeated group made that 40 to 300 times as slow. Above 256 bytes, such patterns now use the NFA, and the DFA first rejects a text without a match.
- **Test:** `MemoryLimitsTest.expressionCommitsOrNamesItsLimit`, `longKeywordListSearchesALargeText`; `BoundedPatternTest`.
- **Cost:** Matches in long or non-ASCII text are located at the speed of the JDK, as in Spark, or of the NFA. `RLIKE` keeps the DFA while its states fit.
