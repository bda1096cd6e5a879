# Malformed text gave internal or unclear errors

Found by `TextFuzzTest`, which a model wrote for this purpose.

- **Symptom:** Inferring the columns of a corrupt compressed `multiLine` CSV file was an internal error. So was a date pattern with thousands of `[`, after eight attempts. The errors for an unknown character set, an invalid `format_string` and a CSV record with over 20,480 fields did not name their cause.
- **Cause:** The CSV library reads its first buffer, and wraps any failure, before the first record. The JDK formats optional sections recursively. The messages were those of libraries.
- **Fix:** `DeclaredCsvRecords` unwraps that failure too. A stack overflow in a row function is an error in the data.
- **Test:** `TextFuzzTest`, with seeds 43, 96 and 144 among its defaults.
- **Cost:** None.
