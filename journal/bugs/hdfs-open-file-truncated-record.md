# The last record of an open HDFS file was truncated

Status: fixed. Test: `HdfsRestrictionsTest.incompleteLastRecordOfAnOpenFileIsRefused`.

## Problem

A NameNode lists a file that is open for writing with the length of its full blocks, or that of the first flush in a block.
A text scan took that length for the end of the file, and returned `1234` for the value `12345678`. Spark reads on to the end of the line.

## Options

| Option | Outcome |
|---|---|
| Refuse every open file | Rejected: a log collector's directory always has one, and its flushes usually end at a record |
| Read on, as Spark does | Rejected: the visible bytes can also end within a record, and a retried task could see another row |
| Drop the incomplete line | Rejected: a flushed record without a line break would be lost silently |
| Ask the NameNode only if the last listed byte is no line feed, and fail if the file is open or has grown | Chosen: two more requests for such a file, which includes the compressed ones |

As in Spark, records beyond the listed length are not read.
