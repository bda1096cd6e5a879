"""Jobs that carry the hot key's payloads through each join type, aggregation, sort and window."""

from pathlib import Path

from harness.workload import write_job_files

# Comparing the payloads keeps a planner from dropping or aggregating them below the join.
JOIN_CONDITION = "a.join_key = b.join_key AND a.payload < b.payload"

SINGLE_TABLE_QUERIES = {
    "group_by": """SELECT join_key, COUNT(*) AS group_count, SUM(last_id) AS id_sum
FROM (SELECT join_key, payload, MAX(row_id) AS last_id FROM hot GROUP BY join_key, payload) AS grouped
GROUP BY join_key""",
    "count_distinct": """SELECT join_key, COUNT(DISTINCT payload) AS payload_count, MAX(payload) AS max_payload
FROM hot GROUP BY join_key""",
    "sorted_rows": "SELECT join_key, payload, row_id FROM hot ORDER BY join_key, payload, row_id",
    "window_rows": """SELECT row_id, ROW_NUMBER() OVER (PARTITION BY join_key ORDER BY row_id) AS row_index,
    LAG(payload) OVER (PARTITION BY join_key ORDER BY row_id) < payload AS is_increase,
    COUNT(*) OVER (PARTITION BY join_key) AS row_count
FROM hot""",
}


def build_join_query(left: str, join_type: str, right: str) -> str:
    return f"""SELECT COUNT(*) AS row_count, SUM(a.row_id) AS left_sum, SUM(b.row_id) AS right_sum
FROM {left} AS a {join_type.upper()} JOIN {right} AS b ON {JOIN_CONDITION}"""


def build_subquery(left: str, predicate: str, right: str) -> str:
    return f"""SELECT COUNT(*) AS row_count, SUM(a.row_id) AS left_sum
FROM {left} AS a WHERE {predicate} (SELECT 1 FROM {right} AS b WHERE {JOIN_CONDITION})"""


def write_jobs(jobs_directory: Path) -> None:
    queries = {**SINGLE_TABLE_QUERIES, "hot_full_wide": build_join_query("hot", "full", "wide")}
    for other in ("small", "uniform"):
        for join_type in ("inner", "left", "right", "full"):
            queries[f"hot_{join_type}_{other}"] = build_join_query("hot", join_type, other)
        for join_type, predicate in {"semi": "EXISTS", "anti": "NOT EXISTS"}.items():
            queries[f"hot_{join_type}_{other}"] = build_subquery("hot", predicate, other)
            queries[f"{other}_{join_type}_hot"] = build_subquery(other, predicate, "hot")
    for left, right in (("hot", "small"), ("small", "hot")):
        queries[f"{left}_mark_{right}"] = build_subquery(left, "a.row_id = 5 OR EXISTS", right)
    write_job_files(jobs_directory, queries)
