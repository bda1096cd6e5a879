# The failure of another partition's writer skips a job

- **Status:** open. No fix was tried. No row is lost or wrong, and 353a5cc7 has both cases.
- **Found by:** a model that did not write the code, in a check of clients' requests against the promises at f891ba53. It recorded 5,593 requests and 82 faults on four hosts, with one rolling upgrade, and found nothing else.
- **A `MERGE`** whose source selects `p = 0` is skipped when a writer of `p = 1` fails. `RowScopes.findReadScopes` visits no row change, so it locks its whole source (`JobOrderingTest.mergeLocksOnlyThePartitionThatItsSourceSelects`).
- **A writer of the directory** `p=2` is skipped when an insert into `p = 0` fails. The cause is not located, and there is no test. Probably the partition is excluded when the run is ordered, but not when dependents are skipped.
