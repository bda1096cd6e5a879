# An output that was copied back to its writer changed the strings of later outputs

Found by reading, while fixing [the lost dictionary](lost-dictionary-copy.md). Shown on two data nodes in one process, but not on a cluster.

**Symptom.** Readers on other workers got wrong strings, without an error.

**Cause.** An output can return to its writer, such as after a pause or a cancelled drain, and brings a copy of the writer's dictionary. The writer
then served that copy instead of its own dictionary, which kept growing. Readers did not check its length, and read native memory beyond its end.

**Fix.** A worker serves its own dictionary first. Readers and copiers refuse a dictionary that is shorter than their output needs.

**Test.** `OutputCopiesTest.copyThatReturnsToItsWriterDoesNotHideLaterDictionaryEntries`.

**Cost.** None.
