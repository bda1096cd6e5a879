# Client latency and streaming

- **Transport.** The client uses `HttpURLConnection` and registers only the subcommand in use. With a class
  data archive, `willow sql "SELECT 1"` takes 0.38 s; on another machine without the archive it took 0.51 s.
- **Streaming.** Printing 3 million rows as CSV took 9 to 12 s while `curl` fetched them in 1.2 s. A JSON
  parser was created for each row. Parsing 16 KB of rows at a time gave 4.5 s. Enabling C2 in the client gave
  2.6 s, but added CPU to every short command, so it stays off. These are single runs on a loaded machine.
- **Incomplete results.** A failure after the first row drops the connection before the last HTTP chunk. Every
  HTTP client reports that, so the stream needs no trailer.
- **JDBC.** The driver's base classes are generated from the JDBC interfaces, so its source holds only what
  Willow supports. Avatica would have added protobuf and an HTTP client; it was not tried.
- **A hang that a test found.** Calcite parses a chain of operators in quadratic time: 200,000 additions were
  still parsing after several minutes. Chains are now limited to 10,000 terms before Calcite sees them.

## Result streaming

Printing 3 million rows of 14 columns took longer than any query, and the client used a whole core. These are
single runs on a busy machine.

| Client | CSV, 630 MB | JSON Lines, 1,153 MB |
|---|---|---|
| A Gson tree per 16 KB of rows, C1 only | 24.8 s | 50.5 s |
| Jackson's streaming parser and generator on bytes, with C2 | 6.8 s | 7.1 s |

Parsing bytes directly was a mistake: it refused strings with invalid UTF-8, which real logs have. The parser now
reads through a decoder that replaces them.

C2 had been off to shorten start-up. By itself it cut the old client's CPU time for 1 million rows from 8.0 to 4.5 s.
