# A drop or rename in a REST catalog takes two requests

Known by reading (K49, and the rest of K34).

**Status:** no fix is possible for the interval without either name, which is [a documented limit](../../docs/tables.md#commits-to-a-rest-catalog). Open for the cancellation.

- **Symptom:** Between the requests of a rename, other engines find neither name. If the catalog fails there, the job waits for it and ignores a cancellation.
- **Cause:** Neither request has a precondition, so a single late one would hit a later table of the same name. The temporary name is the only fence.
- **Considered:** One direct request is atomic, but loses data in the usual swap of two tables. Ending a cancelled job could leave the table
  under its temporary name with nobody to restore it. The wait holds up only the jobs on that table, which need the same catalog.
- **Why no protocol is safe:** An atomic rename is one request with both names. The catalog accepts it whenever the first exists and the second
  does not, which later statements may cause again. And while the catalog is down, no request can fence the first step, so ending the job would let that step hit a later table.
- **Directories (K16):** A reader that follows no protocol lists several directories or pages at different times, and neither POSIX nor S3 changes several names at once. Swapping
  a whole directory would still leave an interval, and would not cover a reader that has listed the old files. `part-incomplete-*` makes such a reader fail if it sees the marker; the rest is
  [a documented limit](../../docs/files.md#writes).
- **Test:** `IcebergCommitTest#renamedTableIsUnderATemporaryNameBetweenItsTwoRequests`. `#cancellationEndsADropWhileTheCatalogIsUnavailable` is expected to fail.
