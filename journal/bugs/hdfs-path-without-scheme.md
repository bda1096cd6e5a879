# A path without a scheme is local, although `fs.defaultFS` is HDFS

Status: open.

## Problem

Spark resolves `LOCATION '/warehouse/t'` against `fs.defaultFS`. Willow takes it for a local path.
That is an error which explains the rule, unless a local `--allow-path` value covers the path. The job then reads or writes the local directory.
An Iceberg table whose metadata has such paths, as a Hadoop catalog with `warehouse=/warehouse` writes them, is refused in the same way.

## Why no small change fixes it

The parser removes `file:`, so the storage layer cannot tell an explicit local path from one without a scheme.
Locks are computed from a first parse, which does not have the cluster's defaults. Stored tables and views have local paths without a scheme, and must keep their meaning.
A fix needs the default file system as a parameter of the run, which `TableScope` applies and a stored view keeps.
