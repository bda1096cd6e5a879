# A script that was repeated after an upgrade committed twice

Found by a model that did not write the code.

- **Symptom:** `ALTER TABLE t ADD PARTITION ...; INSERT INTO t ...` had committed on 0b763326. Repeated under its id afterwards, it inserted its rows again.
- **Cause:** `ADD PARTITION`, `MSCK REPAIR` and the statements on databases had become writes, which shifted the numbers of later ones. The first matched the run of the old `INSERT`.
- **Fix:** `LegacyRequestIds` refuses such a script if its first write is from before feature level 8.
- **Rejected:** Another fingerprint, which would refuse every repeated id.
- **Test:** `SubmissionTest.scriptWhoseWritesAnEarlierReleaseNumberedDifferentlyIsRefused`.
- **Cost:** One more lookup for a script of several jobs.
