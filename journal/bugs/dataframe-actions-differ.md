# A DataFrame had other rows in each action

Found by a model that did not write the code (connect-5 to 8, connect-12, N18, N25, N32, t-clients-6).

Each action binds the client's plan anew. Spark fixes several things when a DataFrame is created, and here they depended on the action.

| Symptom | Cause | Fix |
|---|---|---|
| 3 of 1,000 `row_number()` keys matched between two outputs | Ties followed the columns that the action read | An operation with ties marks its outputs as shared, like a multi-insert's source. Outputs that other outputs determine are left out, so an unused function is not evaluated |
| A written `limit` had other rows when it was collected | A query's last limit keeps rows by arrival | The session records the limit at the write, and later queries sort |
| `randomSplit` lost and repeated rows above a union with `current_timestamp()` | The row's hash included the time | `ClockColumns` follows the select items that read the time through all operators, and the hash omits them |
| A split of a sample with the same seed was empty | A row had one value for each seed | A seed that has selected the input's rows is rehashed. All other values are unchanged |
| Splits overlapped after `unpersist()` | The hash of a cached row had other columns | `RowContent` gives a cache the content of its source, or its own columns if it lacks some of that. The session records that the DataFrame was cached |
| An incremental load's second output was empty | Each action listed the path again | The session records a hash of each file at the first use, and later jobs skip other files |
| `uuid()` in `spark.sql` changed | Only a view's text had seeds | Every query's text has them |
| A view's `*` and a pivot followed their table | They were expanded in each action | Their names and values are recorded |

- Regressions of the listings, found by reading: An overwrite of its own input would have deleted newer files unread, and a write would have missed the files of a queued job. A job now ignores the listing of what it writes, and none is recorded while a writer is unfinished.
- Regression of `ClockColumns`, found by a model that did not write the code: Rows that differed only in columns such as `concat(id, current_date())` tied, and were numbered by the columns that each statement read. A split by `rand(1)` lost a quarter of them. The omitted columns now break these ties in every job, so the values stay the same as long as the time does not change the rows' order. Hashing such columns again would redraw all values with each `now()`, and making them order keys would change `collect_list` above. Rows with no other column are numbered as one partition. A DataFrame already shared its outputs, so the test is in SQL, in `RepeatedEvaluationTest`.
- Format: The records are settings of the session, and reach a job in the `source_info` of its relations. The previous release ignores both.
- Cost: `dropDuplicates`, limits and windows with ties read all columns of their DataFrame. With a million rows of 31 columns on two cores of a shared host, `dropDuplicates(key).count()` took 0.6 s instead of 0.3 s, and four `lag` columns 0.7 s instead of 0.4 s. A reader's first use costs a description, a listing and a log entry, and each action lists the recorded files once more.
- Rejected: Refusing a DataFrame whose path the session has written, which stops ordinary incremental loads and misses other writers. Selecting files by their time, which a rename keeps. Hashing a DataFrame's outputs everywhere, which changes most seeded samples.
- No bug: On Spark 4.1.2's Connect server, a loop that reuses a view's name gave `west, west`, and one that changes a variable `2, 2`, as here.
- What stayed open is in [dataframe-listings-and-seeds.md](dataframe-listings-and-seeds.md).
- Test: `test_actions.py`. Its seeded test chains 19 operations at random and compares a write with three other actions.

## Regressions of these fixes

Found by a model that did not write the code (v-connect-2 to 5 and 7), before any release had them.

| Symptom | Cause | Fix |
|---|---|---|
| After `createOrReplaceTempView` with its table's name, a DataFrame lost its aliases, hidden columns, metrics and cache. A second client process in the session got the view's rows for another table | To keep the DataFrame from being applied twice, its plan was replaced by a read of the view. The plan id alone identified it | That replacement is removed |
| Two client processes in one session got the same `uuid()` from `spark.sql` | The seed derived from the plan id, which each process starts at 0 | The server puts a seed into the relation that it returns, from feature level 9 |
| `REFRESH TABLE` after a comment kept the listing | A pattern matched the raw text | It matches the tokens |
| After an append, `rows.exceptAll(cached_filter)` lost rows, and `clearCache()` brought back the old files | Only the job that filled the cache listed the path again | The session records the paths of each cache's readers. A write or `refreshByPath` that overlaps them removes their listings |

- Rejected: Refusing a DataFrame that has become its input's view. A filter gives the right rows when it is applied twice, and such programs work. Removing listings whenever a job fills a cache: that job also runs after unrelated writes, and too late for a reader that is used first.
- Cost: `cache()` of a path adds a log entry. While such a cache exists, each write looks up its locations once more.
- Test: `QueryTest` in `test_dataframes.py`, and `test_caches.py`.
