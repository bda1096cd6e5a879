"""Windows, range joins and wide aggregations over a hot key."""

from hashlib import md5
from pathlib import Path

from harness.workload import write_job_files
from workloads.cliffs.tables import WIDE_COLUMN_COUNT

IN_LIST_LENGTH = 90_000
RUNNING = "OVER (PARTITION BY k ORDER BY ts ROWS UNBOUNDED PRECEDING)"
MOVING = "OVER (PARTITION BY k ORDER BY ts ROWS 5000 PRECEDING)"
WINDOWS = {
    "distinct_running": f"count(DISTINCT x) {RUNNING}",
    "distinct_moving": f"count(DISTINCT url) {MOVING}",
    "median_running": f"median(score) {RUNNING}",
    "median_running_trend": f"median(trend) {RUNNING}",
    "median_moving": f"median(score) {MOVING}",
    "median_partition": "median(score) OVER (PARTITION BY k)",
    "max_by_moving": f"max_by(x, score) {MOVING}",
    "max_by_string_moving": f"max_by(url, score) {MOVING}",
    "max_string_moving": f"max(url) {MOVING}",
    "stddev_moving": f"stddev_samp(score) {MOVING}",
    "stddev_running": f"stddev_samp(score) {RUNNING}",
    "covar_moving": f"covar_pop(score, trend) {MOVING}",
    "avg_range": "avg(score) OVER (PARTITION BY k ORDER BY ts RANGE 50000 PRECEDING)",
    "sum_running": f"sum(score) {RUNNING}",
    "lag_far": "lag(x, 5000) OVER (PARTITION BY k ORDER BY ts)",
}
PAIRS = "SELECT count(*) AS n, sum(a.x) AS a_sum, sum(b.x) AS b_sum FROM"
JOINS = {
    "band_hot_key": f"{PAIRS} events_100k a JOIN events_100k b ON a.k = b.k AND b.ts BETWEEN a.ts - 30 AND a.ts",
    "band_full": f"{PAIRS} events_30k a FULL JOIN events_30k b ON b.ts BETWEEN a.ts + 1 AND a.ts + 5",
    "two_inequalities": f"{PAIRS} events_30k a JOIN events_30k b ON a.ts < b.ts AND a.trend > b.trend",
    "exists_later": """SELECT count(*) AS n FROM events_100k a
        WHERE EXISTS (SELECT 1 FROM events_100k b WHERE a.k = b.k AND b.ts > a.ts AND b.score > a.score + 1)""",
    "range_subquery": """SELECT count(*) AS n, sum(low) AS low_sum FROM events_1m
        JOIN (SELECT i * 100 AS low FROM range(10000) AS t(i)) AS r ON x BETWEEN low AND low + 9""",
}


def join_calls(template: str, count: int) -> str:
    return ", ".join(f"{template.format(n % WIDE_COLUMN_COUNT, n // WIDE_COLUMN_COUNT)} AS r{n}" for n in range(count))


AGGREGATIONS = {
    "medians_50": f"SELECT {join_calls('median(c{0})', 50)} FROM wide",
    "medians_50_grouped": f"SELECT k, {join_calls('median(c{0})', 50)} FROM wide GROUP BY k",
    "distinct_counts_300": f"SELECT {join_calls('count(DISTINCT c{0})', 300)} FROM wide",
    "aggregates_3000": f"SELECT {join_calls('sum(c{0} + {1})', 3000)} FROM wide",
    # Willow's percentile_approx is this exact function.
    "percentiles_3": """SELECT k, quantile_disc(score, 0.5) AS a, quantile_disc(trend, 0.9) AS b,
        quantile_disc(x, 0.99) AS c FROM events_3m GROUP BY k""",
    "percentiles_3_global": """SELECT quantile_disc(score, 0.5) AS a, quantile_disc(score, 0.9) AS b,
        quantile_disc(score, 0.99) AS c, count(*) AS n FROM events_3m""",
    "collect_ordered": "SELECT k, array_agg(x ORDER BY ts) AS items FROM events_3m GROUP BY k",
}


def write_jobs(jobs_directory: Path) -> None:
    queries = {"distinct_partition": "SELECT id, count(DISTINCT x) OVER (PARTITION BY k) AS w FROM events_1m"}
    queries |= {name: f"SELECT id, {call} AS w FROM events_3m" for name, call in WINDOWS.items()}
    urls = ", ".join(f"'page-{md5(str(2 * index).encode()).hexdigest()}'" for index in range(IN_LIST_LENGTH))
    queries["in_list"] = f"SELECT count(*) AS n FROM events_1m WHERE url IN ({urls})"
    write_job_files(jobs_directory, queries | JOINS | AGGREGATIONS)
