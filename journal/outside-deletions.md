# What Willow deletes or replaces outside the managed store

Each call that deletes or replaces a user's file or catalog entry needs a proof of ownership. The list comes from the callers of `FileStore`'s
`delete*`, `discardVersion` and `moveFile`, of `RestCatalog`'s changes, and of `TableOperations.commit`. `writeIfAbsent` replaces nothing, and `createFile` gets only unique names.
Every local path also passes `ProtectedPaths` and the allowed paths.

## Any job

| Call | Proof | Test |
|---|---|---|
| `IcebergTransaction.deleteWrittenFiles`, `DirectoryWrite.deleteWrittenFiles` | The directory has the job's id, and the log has the job's end with a known outcome and no commit | `IcebergCommitTest#jobThatCannotBeFencedKeepsItsFiles`, `ExternalCommitSimulationTest` |
| `Connectors.deleteOutput` | The same, for the directory in the log | `IcebergCommitTest#jobThatEndsBeforeItIsPlannedAgainLeavesNoFiles` |
| `LocalOutputFile.close`, `S3Upload.close` | This attempt created the unfinished file or upload | `LocalOutputFileTest`, `S3FileStoreTest#failedUploadAbortsOnlyItself` |

The first two also spare the files if a REST catalog's table has the job's mark, which happens if a backup with a running job is restored. That check has no test.

## Directories

| Call | Proof | Test |
|---|---|---|
| `DirectoryLog.rollBackCommit` | The record names the file, the log has decided against it, and the record still ended the log after the file was seen | `DirectoryWriteTest#resumedRollbackSparesTheFilesOfALaterExport` |
| `DirectoryLog.deleteFiles` | The record lists this version of the file, and its writer listed it after the preceding record | `DirectoryWriteTest#commitsOnceAndAResumedDriverChangesNothing`, `S3CommitTest` |
| The files that `INSERT OVERWRITE` lists | They are visible, in a selected and valid partition or its `HIVE_UNION_SUBDIR_n`, and not behind a link | `DirectoryTableTest#overwriteDeletesNothingThroughADirectoryLink`, `#overwriteOfOnePartitionIgnoresADirectoryOfAnotherType` |
| Those of `INSERT OVERWRITE DIRECTORY` | They are visible or Parquet summaries, beneath the named directory, and not of a stream or a table format | `DirectoryTableTest#overwriteOfStreamingOutputIsRefused`, `DirectoryWriteTest#overwriteDeletesTheParquetSummariesOfTheReplacedFiles` |
| Those of `CREATE OR REPLACE` and of an export | The replaced table reads them; any other visible file is a refusal | `DirectoryTableTest#replacementDeletesOnlyTheFilesOfTheReplacedTable`, `DirectoryWriteTest#exportKeepsTheFilesOfOtherWriters` |
| `DirectoryLog`, `moveFile` | The target has the job's id, or the record found the export's directory empty. The source exists once | `DirectoryWriteTest#exactlyOneOfTwoSimultaneousExportsSucceeds`, `S3Test#stagedUploadAppearsOnceAndOnlyWhenItIsMoved` |
| `DirectoryLog`, markers; `CommitValidation.probeDirectory` | The name has the commit's id, or is random | `S3CommitTest`, `DirectoryTableTest#partitionThatCannotBePublishedFailsOnlyItsJob` |
| `DirectoryLog` and `DirectoryWrite.finishCommit`, the staging directory with its trash and uploads | It has the id of an applied commit. No link is followed | `DirectoryWriteTest#deletingADirectoryKeepsTheTargetsOfItsLinks` |
| `DirectoryLog.deleteEmptyParents` | The file system refuses unless the directory is empty, and it is no link | `FilesTest#writesAndReplacesPartitionDirectories` |

One window remains: a [late deletion on S3](bugs/late-deletion-hits-export.md) can hit a file that another program has uploaded again with identical content.

## Iceberg

Tests are in `IcebergTest` and `IcebergCommitTest`.

| Call | Proof | Test |
|---|---|---|
| `IcebergTransaction.deleteAbandonedFiles` | The job's directory, after this driver's commit succeeded without those files | `commitDeletesOnlyTheAbandonedFilesOfItsOwnJob` |
| The library's cleanup of new manifests | The request was never sent or is unsupported, or the table has left its base | `refusedRequestIsFencedSinceACopyMayBeInFlight` |
| `StoredTableHandle`, its new metadata file | The log refused the swap | `refusedSwapDeletesOnlyItsOwnMetadataFile`, which does not force the conflict |
| `FileCleanup.deleteOldMetadataFiles` | No catalog record or running job names the file | `readerKeepsItsMetadataAndDataFilesThroughARename` |
| `FileCleanup.deleteExpiredFiles` | An expired snapshot listed it, and no remaining snapshot or registered copy does | `cleanupOfARegisteredTableSparesTheOriginal` |
| `FileCleanup.deleteOrphanFiles` | It is old, under the location, and not a file of any table that `OtherTables` finds | `orphanRemovalSparesTheTablesAtAndUnderItsLocation` |
| `FencedOperations.commit`, `FenceSnapshot` | The request requires the table's UUID, branch and schema | `repeatedFenceKeepsLaterCommits`, `CatalogFaultTest` |
| `SnapshotWriter`, the files that a snapshot drops | The job has read them, and no later commit conflicts. They stay on storage | `CatalogFaultTest` |
| `LostReferences` | It only adds a reference that the table lacks | `expiryKeepsAConcurrentlyCreatedTag` |
| `EntryChange` | The table with the planned UUID is under the attempt's own name | `lateDropOrRenameSparesALaterTableOfTheSameName`, `CatalogFaultTest` |

In a restored cluster, the three calls of `FileCleanup` also need [the confirmation](bugs/restored-cluster-deletes-shared-files.md) that its original is gone. Orphan removal cannot recognize a plain directory that is no table of Willow's catalog, or a copy that another catalog has registered.

## Faults of single requests

`CatalogFaultTest` and `S3CommitTest` take each changing request of a commit in turn. It is lost, delayed, repeated, or applied and answered with
401, 404, 409, 500, 503 or 504. `CommitCrashTest` kills and freezes coordinators at a commit's steps. `CatalogFaultTest` also kills the coordinator during each
faulty request, and `DirectoryWriteTest` replaces the driver before each storage call. No test in CI combines a fault of an S3 request with a kill.
