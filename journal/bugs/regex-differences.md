# Four differences in regular expressions

Found by a model that did not write the code (functions-13).

- **Symptom:** `\bcafe\b` matched before a combining accent, `$` missed a final CR LF, the position of `regexp_replace` counted code points, and `${name}` failed the job.
- **Cause:** A fuzz test of SafeRE against the JDK showed the first two: the libraries disagree about `\b` beside a combining mark, and about `$` after a lazy or optional item if the text ends in a line terminator.
- **Fix:** `HybridRegex` gives such texts to the JDK, with a linear budget of reads. The kernel of `regexp_replace` takes the position and named groups. SafeRE still decides beyond that budget, above 1 MB and above 12 groups. In 1,000,000 random matches, 2 more differed, with `(?m)` and a lazy item between line breaks.
- **Test:** The cases of `RLIKE` and `regexp_replace` at the end of `spark-function-queries.txt`, in `SparkCompatibilityTest`.
- **Cost:** Such a text is decoded to UTF-16.
