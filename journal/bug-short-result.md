# A cut result looked complete

Found by a model that did not write the code (ordering-15, clients-18).

- Cause: With `Connection: close`, the close ended the body.
- Fix: Results are always chunked. HTTP/1.0 gets a Content-Length, and at most 4 MiB.
- Test: `RestRequestTest`.
