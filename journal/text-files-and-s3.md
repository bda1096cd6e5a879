# CSV, JSON Lines and S3

## Text

FastCSV and Jackson parse records on the heap; batches are limited to 32 KB of text so that many tasks fit a small heap. This takes about 5 microseconds per row of 14 columns, on a loaded machine, against 0.1 for Parquet. Recognizing ISO dates and plain integers before the general patterns brought it down from 8. A parser of our own on pool memory would be much faster, but text is an import format, not the nightly path.

**Types are inferred by elimination**, in the American and the European notation at once. One unambiguous value decides for the table; with none, the error names the option. The hard case is a numeric column with a few other values. Making it VARCHAR silently changes `MAX` and `ORDER BY`; refusing it rejects ordinary columns of invoice codes. So a value that looks like a code makes the column VARCHAR, and any other (`Total`, `#DIV/0!`, `(5.25)`) is reported with its line.

Of the generated variants of one CSV sample (separators, line ends, titles, dates, number spellings), these give other values or types without a message: serial dates stay numbers, `12.0` makes a column DOUBLE, a column where every value has a unit is VARCHAR, and text keeps its Unicode form and its spaces inside quotes. In JSON, numbers in quotes and day-first or month-first dates stay strings.

Three ways to close that gap were weighed. Converting such columns would break Spark SQL that is written for the file as it is, such as `to_date(day, 'dd/MM/yyyy')`. Refusing them would reject ordinary files, and `46082` may well be a count. So they keep their type, and attach and import warn with the column, a value and the conversion. Of 75 CSV and 51 JSON variants, run through the command line, the only ones that now differ without a message are those with reordered or added columns, deliberately changed values, and `12.0`, which is the same number as a DOUBLE. Serial dates are recognized only under a name that suggests a date.

Each job used to sample its text tables again. Listings are now cached by their files' versions.

**Large CSV files are split at line ends**, although a quoted field may contain one. This cannot misread silently: the first split starts correctly, so the first wrong boundary leaves an unclosed quote in the split before it, which fails the job with the remedy. A file whose sample has such a field is not split.

The sample was 16 MB at first and took 2.9 s in a cold JVM. With 4 MB and the faster parsing it takes 1 s.

## S3

Workers read S3 directly and have little memory outside the pool, so the client is aws-lightweight-client-java, which has no dependencies. The AWS SDK was ruled out by its size without a measurement. The client has no implicit credential chain. Every ranged read carries `If-Match`, and the response's ETag is checked as well.

## Files that programs write

124 variants of two samples, as people save them, showed no undocumented misread. 33 files in the style of
programs did: four written by Spark and the rest model-written.

| File | Was | Is |
|---|---|---|
| Spark's CSV with JSON in a column | Refused: Spark escapes quotes with a backslash | Detected. FastCSV has no escape character, so a reader rewrites the escapes |
| Hive's Ctrl-A text | One column | Detected |
| TSV of search queries with `"red shoes` and `tv 55"` | Three rows merged into one | An error that names option `quoting` |
| IP addresses whose last three parts have three digits | Numbers with thousands separators | Strings |
| Concatenated files | The second header was a row, or an error | Skipped |

Choosing the escapes from Spark's file names was rejected: Spark can also write doubled quotes. The check
for merged rows applies only to tabs, because `1,"hello\nworld, bye"` is an ordinary comma-separated record.
