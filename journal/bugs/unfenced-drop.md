# DROP was unfenced if the catalog refused renames

It was a known issue (K3).

- **Symptom:** A delayed request dropped a later table of the same name.
- **Cause:** `EntryChange` fell back to a direct request, which has no precondition.
- **Fix:** The statement is refused.
- **Test:** `IcebergTest#renameFinishesAfterALostReplyAndDropIsRefusedWithoutRenames`.
- **Cost:** DROP TABLE needs the permission to rename.
