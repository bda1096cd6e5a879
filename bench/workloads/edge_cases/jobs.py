"""Jobs for fault tests that reach code which a night does not: spilled plans, wide rows and split windows."""

from pathlib import Path

from harness.workload import write_job_files

# Together these plans exceed a 256 MB worker's heap budget, so most are stored in pages that can spill.
LARGE_PLAN_COUNT = 8
LITERAL_COUNT = 40_000

WIDE_ROWS = """(SELECT id, repeat(md5(CAST(id AS STRING)), 230000) AS first_value,
    repeat(md5(CAST(id % 5 AS STRING)), 230000) AS second_value FROM range(24))"""
BY_TIME = "ORDER BY event_time, event_id"

QUERIES = {
    "wide_rows": f"SELECT * FROM {WIDE_ROWS} source",
    "wide_sort": "SELECT * FROM wide_rows ORDER BY second_value, first_value",
    "wide_groups": "SELECT min(id) AS id, md5(max(first_value)) AS hash FROM wide_rows GROUP BY second_value",
    "wide_join": """SELECT a.id, b.id AS other_id, a.first_value < b.second_value AS is_less
        FROM wide_rows a JOIN wide_rows b ON a.id = b.id + 1""",
    "global_window": """SELECT event_id, rank() OVER (ORDER BY duration_ms) AS duration_rank,
        sum(bytes_sent) OVER (ORDER BY duration_ms) AS running_bytes FROM events""",
    "hot_window": f"""SELECT event_id, row_number() OVER (PARTITION BY event_type {BY_TIME}) AS row_index,
        lag(page_id, 3) OVER (PARTITION BY event_type {BY_TIME}) AS earlier_page_id,
        sum(bytes_sent) OVER (PARTITION BY event_type {BY_TIME}) AS running_bytes FROM events""",
    "tied_window": """SELECT event_id, row_number() OVER (PARTITION BY is_mobile ORDER BY country_id) AS row_index,
        ntile(7) OVER (PARTITION BY is_mobile ORDER BY country_id) AS bucket FROM events""",
    "hidden_hot_window": f"""SELECT event_id, lag(url) OVER by_key AS previous_url, count(*) OVER by_key AS row_count
        FROM events WINDOW by_key AS (PARTITION BY session_id * CAST(is_mobile AS INT) {BY_TIME})""",
    "hot_percentile": "SELECT is_mobile, percentile(score, 0.9) AS high_score FROM events GROUP BY is_mobile",
    "underestimated_join": """SELECT a.country_id, count(*) AS row_count, sum(b.score) AS score, max(b.url) AS url
        FROM events a JOIN events b ON a.event_id = b.event_id + 1
        WHERE b.page_id * 0 = 0 AND b.country_id * 0 = 0 AND length(b.url) * 0 = 0 GROUP BY a.country_id""",
}


def build_large_plan_query(stride: int) -> str:
    literals = ",".join(str(index * stride) for index in range(LITERAL_COUNT))
    return f"""SELECT is_listed, count(*) AS group_count, sum(score) AS score FROM (
        SELECT session_id, url, user_id IN ({literals}) AS is_listed, sum(score) AS score FROM events GROUP BY 1, 2, 3
    ) source GROUP BY is_listed"""


def write_jobs(jobs_directory: Path) -> None:
    large_plans = {f"large_plan_{index}": build_large_plan_query(index + 2) for index in range(LARGE_PLAN_COUNT)}
    write_job_files(jobs_directory, QUERIES | large_plans)
