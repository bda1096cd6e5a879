# A restore revived revoked tokens (N37)

Found by reading, by a model that did not write the code.

- **Symptom:** A token that was revoked after a backup worked again in every cluster restored from it, with the grants of that time.
- **Cause:** The backup has the tokens' hashes, and cannot know what happened later.
- **Fix:** `cluster restore` installs the users and grants without tokens. Nobody but the administrator has access until it has issued a new one.
- **Rejected:** Suspending the tokens until `cluster confirm-restore` revives them one command later.
- **Left:** A copy of the cluster's directories keeps its tokens. It also has the cluster token of its time, and a move to another disk looks the same.
- **Test:** `BackupTest`.
- **Cost:** Users need new tokens after a restore, as they need new addresses.
