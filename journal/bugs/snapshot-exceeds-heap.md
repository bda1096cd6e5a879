# A snapshot of a small catalog did not fit the heap

Found by a model that did not write the code (history-10).

**Symptom.** A table with 36,100 partitions and 100 retained versions ended every coordinator at start.

**Cause.** Versions share their segments in memory, but the snapshot had a copy per version, and the decoder built all of them,
from one array of all uncompressed bytes. Schemas were copied the same way.

**Fix.** `SharedRecords` writes a reference for a repeated segment or schema, and merges equal ones while it reads an earlier
format. The state is encoded and decoded as a stream.

**Test.** `StateCodecTest.retainedVersionsShareTheirSegmentsAndSchema`.

**Cost.** Snapshots of format version 7 have references; one hash lookup per segment and version.
