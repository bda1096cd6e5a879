# Directory tables: listing, schemas and text dialects

## The problem

Every job listed the whole table, read every footer or sampled every text file, and inferred the schema again. One day
of 292,000 files took 32 to 38 s against 1 to 3 s alone, and a new file in another partition could change a column's
type and so the answer.

## Listing

A scan walks the tree lazily, tests each `name=value` directory against the filters before it lists it, and lists 64
siblings at a time. Splits stream into the driver's off-heap list. Only a local directory's names must be on the heap to
be sorted; two such sorts run at once, and the result is kept compressed.

The planner needs a size before it knows the filters, and users expect added columns to appear. Persisting every change
would put a catalog write into each query. So each job samples: at most 32 directories per level, else 4, and 32 footers.
The sample can only add columns and widen numbers, and a file that cannot be read is ignored there. The price is that a
column which only unsampled files have stays unknown until the table is attached again.

Measured with `bench/lake/directory_tables.py`: 1,000,100 files in 365 days, two 256 MB workers, the default 2 GB coordinator,
on a very busy machine (load 90 on 24 cores). Medians of seven runs after a first one:

| Query | Seconds |
|---|---|
| The day attached alone | 0.69 |
| One day of the table | 0.69 |
| One day through ``parquet.`path` `` | 1.04 |
| `table attach` of everything (one run) | 10.4 |

Four concurrent scans of all files gave the right counts in 270 s; the coordinator had at most 670 MB after a
collection, mostly a young one. In thread dumps of a worker, nearly all tasks were waiting for the open of a file on a
blocking thread. Opening cached files on the task's own core is the next step there.

## Two dialects

SQL must give Spark's rows, including NULL for a bad value. `attach` must read a spreadsheet's export as its clean form.
One reader with flags for both would have had a flag on every line, so there are two, which share inputs, codecs and the
handling of bad records.

SQL's CSV uses univocity, Spark's own parser. FastCSV has no escape character and rejects stray quotes, and what happens to
those is part of Spark's result.

Spark infers from all records and Willow from a sample. With PERMISSIVE, a late value that Spark would have seen would
become NULL silently. A table inferred from a partial sample is therefore FAILFAST unless it says otherwise.

**Guesses that were deleted:** one column's notation deciding another's (`3,4` turned 1.659 into 1659); commas as
thousands separators without a point in the column; dates in JSON strings; a first line of text as a header although it
recurs below or differs between the parts; skipping a title where no typed column proves the header.

## Comparison with Spark

`bench/compatibility/compare_files.py` lets Spark write random tables in three formats and seven codecs, adds files that are not data,
generates dirty CSV and JSON, and runs random writes in both engines. The first 150 cases found two kinds of difference:
DOUBLE partition columns were refused, and Spark infers `1.0E20` in a directory name as a decimal. Spark's VOID for a
partition column with only NULLs is STRING here, which the tool ignores. After the fixes, 245 of 250 cases with new seeds had
the same names, types and rows, and both engines failed the other five.

Of 73 CSV and 42 JSON variants as people save them, those that differ without a message have reordered, renamed or added
columns, values changed on purpose, or `12.0` as a DOUBLE.
