# What the Iceberg connector deletes

Each call that deletes or replaces a file or a catalog entry needs a proof of ownership. Tests are in `IcebergTest` and `IcebergCommitTest`.

| Call | Proof | Test |
|---|---|---|
| `IcebergTransaction.deleteWrittenFiles` | The directory has the job's id, and the job ended with no pending attempt | `jobThatCannotBeFencedKeepsItsFiles` |
| `IcebergTransaction.deleteAbandonedFiles` | The same directory, after this driver's commit succeeded without those files | None of its own |
| The library's cleanup of new manifests | The request was never sent or is unsupported, or the table has left its base | `refusedRequestIsFencedSinceACopyMayBeInFlight` |
| `StoredTableHandle`, its new metadata file | The log refused the swap | None of its own |
| `FileCleanup.deleteOldMetadataFiles` | No catalog record or running job names the file | `readerKeepsItsMetadataAndDataFilesThroughARename` |
| `FileCleanup.deleteExpiredFiles` | An expired snapshot listed it, and no remaining snapshot or registered copy does | `cleanupOfARegisteredTableSparesTheOriginal` |
| `FileCleanup.deleteOrphanFiles` | It is old, under the location, and not a file of any table that `OtherTables` finds | `orphanRemovalSparesTheTablesAtAndUnderItsLocation` |
| `FencedOperations.commit`, `FenceSnapshot` | The request requires the table's UUID, branch and schema | `repeatedFenceKeepsLaterCommits` |
| `EntryChange` | The table with the planned UUID is under the attempt's own name | `lateDropOrRenameSparesALaterTableOfTheSameName` |

Orphan removal cannot recognize a plain directory that is no table of Willow's catalog, or a copy that another catalog has registered.
