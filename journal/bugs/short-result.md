# A cut result looked complete

Found by a model that did not write the code (ordering-15, clients-18).

- Cause: With `Connection: close`, the close ended the body.
- Fix: Results are always chunked. HTTP/1.0 gets a Content-Length, and at most 4 MiB.
- Test: `RestRequestTest`.

A load on Iceberg tables once read none of 24 rows, on a build from before this fix. With only the chunking removed, the same load and seed returned an
empty result again (1 of 2,824 reads), and a second read had the rows. With the fix, all 4,423 reads were right.
