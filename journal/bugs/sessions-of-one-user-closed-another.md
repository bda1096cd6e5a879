# One user's Spark Connect sessions closed another user's

Found by a model that did not write the code, by reading (N41).

- **Symptom:** At the limit of all sessions, 64 sessions of one user closed the only session of another, which was one character larger.
- **Cause:** `ClientSessions` evicted the largest session, whoever owned it.
- **Fix:** From feature level 9 it evicts the largest session of the user whose sessions take most. No record has changed, and level 8 replays as before.
- **Test:** `StateScaleTest.sessionsOfOneUserCloseNoSessionOfAnother`, for both levels.
- **Open:** The limits on unfinished jobs, their text and their locks are still shared (N40, `jobsOfOneUserLeaveRoomForAnother`). The limit of 25,000 decides the effect of a logged submission,
  so a reserve for other users would either lower it or need quotas in a new feature level.
