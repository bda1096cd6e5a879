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

## Prefetching, uploads and credentials

With 50 ms to the first byte and 90 MB/s per connection, a scan had one request in flight: 280 MB/s for 8 columns, 35 MB/s
for 100, and 503 s for 3,000 tiny files.

A task now requests the footers of its next 64 splits, plans the chunks that they name, joins neighbors, and keeps a
window of half its fair share in flight, up to 64 MB. Large chunks are requested in the order in which a scan that reads
all columns side by side needs them. The window is revocable, and a read that it lacks is a request of its own, so no
minimum grew. A file of up to 512 KB is one request.

Measured with `bench/lake/s3_scans.py` on 8 reserved cores of a busy machine, which the Python server shares with two workers
of 3 cores and 2 GB. Three alternating runs after a warm-up, in seconds:

| Job | Local | S3 | Ratio of medians |
|---|---|---|---|
| 8 columns, 1,149 MB | 0.96, 1.27, 1.17 | 2.05, 1.88, 1.83 | 1.6 |
| 100 columns, 897 MB | 0.79, 0.84, 0.76 | 1.44, 1.34, 1.34 | 1.7 |
| gzip CSV, 123 MB | 1.70, 1.49, 1.79 | 1.94, 2.05, 2.16 | 1.2 |
| 3,000 tiny files | 0.47, 0.42, 0.47 | 1.83, 1.98, 1.86 | 4.0 |
| Filter and write half of the first | 1.57, 1.67, 1.63 | 4.83, 4.77, 4.67 | 2.9 |

The target of 1.5 is met for gzip only, and that of 5 s for tiny files. The scans add 0.4 to 0.7 s. A query that reads 5 of
the 100 columns takes 0.53 s against 0.09 s, so most of that is fixed: about six requests in sequence to find the
directory, its logs and its files, and then a footer and the first chunks. Sending the planner's requests at once is the
next step. The write was not profiled; its commit adds some twenty requests in sequence and the server's copy of each
file. DuckDB was not compared: it refused the unsigned build of its S3 extension that was at hand.

**The client.** The lightweight library needs each body as an array, which is 8 MB of a small worker's heap per part.
Requests now use `HttpURLConnection` with the AWS SDK's signer. Parts go through a temporary file, because a retry needs
their bytes again and a part of 5 MB exceeds a task's minimum.

**Throttling.** On two 256 MB workers, a copy of 1,149 MB met 120 s of SlowDown from its first upload on, with keys that
expire every 20 s. It committed the right sums after 144 s without a task retry. It also spilled 763 MB, which was not
investigated. A planner thread that is throttled stays occupied meanwhile.
