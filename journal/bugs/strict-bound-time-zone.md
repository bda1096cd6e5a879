# A strict date bound used the wrong time zone

Found by a model that did not write the code (alake-3, alake-9).

- **Symptom:** A reader of `ts < '2026-01-02'` did not wait for the writer of its rows if its zone came from the cluster's default or from a temporary view. On a `DATE` column, two scripts with different zones failed as a cycle.
- **Cause:** `RowScopes` took an unset zone for UTC, and gave a view the zone of its reader. It does not know a column's type.
- **Fix:** An unset zone differs from every explicit one, and a view has its own. The order by name ignores the zone if the stored column is a date or a string.
- **Test:** `RowScopesTest.assumesThatAnyOtherReadOverlaps` and `JobOrderingTest.strictDateBoundHoldsAcrossTimeZonesUnlessItsColumnHasInstants`.
- **Cost:** If only one of two jobs sets a zone, the reader of `day < D` waits for an earlier writer of day D, as in 1bff178b.
