# Eight stalled jobs stopped the planning of all outside tables

Found by a model that did not write the code (tlake-9).

- **Symptom:** During an outage of S3 or a catalog, jobs on local directories were never planned.
- **Cause:** They share eight planner threads.
- **Fix:** A thread that uses almost no CPU time for a second gets a spare one, up to 256 threads. A cancellation still does not
  interrupt it.
- **Test:** `IcebergTest#unresponsiveCatalogDelaysNoJobOnOtherTables`.
- **Cost:** Each eight stalled jobs delay later ones by about 2 s.
