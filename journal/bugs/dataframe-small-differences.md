# Smaller silent differences of DataFrames

Found by a model that did not write the code (connect-10, connect-13, t-clients-7, t-clients-8).

| Symptom | Cause | Fix |
|---|---|---|
| `max(amount)` over several paths was `'9'` instead of 100 | A path without values inferred STRING, which won the merge | Paths that disagree are inferred again with a placeholder type |
| `updates.union(existing).dropDuplicates(key)` lost updates | A union has no order | The earlier input wins. Spark does not promise that, but does it in practice |
| `coalesce(1).write` sorted local rows | Only a query kept their order | A single file keeps it too |
| `l.*` had the join key last after a rename | The hidden keys were appended | They come first |
| `drop(expr("name"))` kept the column | Only attributes were resolved | A parsed name is too |
| A DataFrame's view followed the inputs of a SQL view that it read | Only its direct inputs were fixed | `ParsedQuery.fixInputViews` fixes all of them |
| `tableExists` was false for a view without its table | It bound the view | It also asks the catalog |
| `freqItems` omitted NULL | `collect_list` skips it | Structs are collected |
| A checkpoint made `lit(None)` an INT | A table has no untyped column | The column's name marks it |
| An Arrow function formatted floats as Java does, and a zoned pandas result kept its local time | Both used the rules without Arrow | They follow PySpark's converters |
| After a dynamic `saveAsTable`, `insertInto` used the former mode or column order | The table kept its definition | The stored mode follows the writer, and another column order is refused |

- Cost: Text paths with different schemas are sampled twice.
- Test: `test_dataframes.py`, `test_actions.py`, `test_options.py` and `test_functions.py`.
