# TPC-DS query 54 differed from DuckDB

Found by a model, in two runs at a large scale. The rows had not been compared.

- **Symptom:** At scale 1 the query has one row, which is equal. Without its join on the county and state it has 100 rows, of which 58 differ, such as the segment 1490 against DuckDB's 1491.
- **Cause:** The reference. DuckDB rounds `cast(revenue / 50 AS INT)`; Spark and Willow truncate.
- **Fix:** `TpcSuite` gives every engine `floor(revenue / 50)`. All 100 rows are then equal, and Willow's are unchanged. The large run was not repeated.
- **Test:** `TpcTest`, whose scale is too small to show the difference.
