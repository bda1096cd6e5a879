# `RaftNodeTest.followerGetsOnlyTheAttachmentsThatItLacks` fails now and then

Found by CI; the cause by a model that did not write the code.

**Status:** fixed. The product was not affected: it replaces its state in one step on the event loop.

**Symptom.** `Expected size: 31 but was: 5`, followed by a list of 14 values. The set grew between the count and the message.

**Cause.** The test's state refilled its live set from a snapshot, one value at a time. If the transfer was slow, the snapshot already had the value that the test waited for,
and listed it before 30 attachments. The test then counted a partly restored set.

**Fix.** The state builds a new set and publishes it with one write. The assertions are unchanged.

**A second cause of such failures.** The test's transport had no timeout, unlike the real one. Ratis never completes an append that is pending when its member closes, so the leader then waited for good
and never called that member again: 6 of 38 runs of a test that erases a running follower. The transport now gives up after 5 s.
