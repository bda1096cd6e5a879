"""Measure how busy the cores stay in jobs whose cost does not follow their input size. Every output is checked."""

import argparse
import json
import tempfile
from pathlib import Path

import duckdb

from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.runner import parse_positive_integer
from run_willow import read_cpu_seconds

TABLE_QUERIES = {
    "few_rows": "SELECT range AS id, {scale} * 40000 + range AS n FROM range(1200)",
    "words": "SELECT range AS id, 'word-' || (range % 1000) AS word FROM range({scale} * 30000)",
    "visits": "SELECT if(range % 50 = 0, 7, range) AS k, range AS amount FROM range({scale} * 3000000)",
    "clicks": "SELECT if(range % 75 = 0, 7, range) AS k, range % 1009 AS price FROM range(3000000)",
    "row_group": "SELECT range AS id, 'user-' || (range % 100003) AS name FROM range({scale} * 40000000)",
}
PAIRS = "visits JOIN (SELECT k, price, count(*) AS n FROM clicks GROUP BY ALL) USING (k)"
# Each job's SQL for Willow, and for DuckDB where that differs.
JOBS = {
    "range": (
        "SELECT sum(id % 1009 * (id % 997)) AS v FROM range({scale}000000000)",
        "SELECT sum(range % 1009 * (range % 997)) FROM range({scale}000000000)",
    ),
    "explode": (
        "SELECT sum(length(md5(CAST(x + id AS STRING))) + x % 7) AS v FROM few_rows"
        " LATERAL VIEW explode(sequence(1, n)) AS x",
        "SELECT sum(32 + x % 7) FROM (SELECT unnest(range(1, n + 1)) AS x FROM few_rows)",
    ),
    "costly_expression": (
        "SELECT max(md5(repeat(word, 40000))) AS v FROM words",
        "SELECT max(md5(repeat(word, 40000))) FROM (SELECT DISTINCT word FROM words)",
    ),
    "hot_key_join": (
        "SELECT sum(amount % (price + 1)) AS v FROM visits JOIN clicks USING (k)",
        f"SELECT sum(amount % (price + 1) * n) FROM {PAIRS}",
    ),
    "hot_key_groups": (
        "SELECT sum(v) AS v FROM (SELECT max(amount % (price + 1)) AS v FROM visits JOIN clicks USING (k) GROUP BY k)",
        f"SELECT sum(v) FROM (SELECT max(amount % (price + 1)) AS v FROM {PAIRS} GROUP BY k)",
    ),
    "huge_row_group": ("SELECT max(md5(name || CAST(id AS STRING))) AS v FROM row_group", None),
}


def measure_job(cluster: WillowCluster, name: str, scale: int) -> dict[str, object]:
    query, reference_query = JOBS[name]
    path = cluster.directory.parent / f"{name}.sql"
    path.write_text(f"CREATE OR REPLACE TABLE result AS {query.format(scale=scale)}")
    workers = cluster.list_nodes("worker")
    initial_cpu_seconds = read_cpu_seconds(workers)
    job = cluster.run_jobs(path)["jobs"][0]
    cpu_seconds = read_cpu_seconds(workers) - initial_cpu_seconds
    actual = cluster.run_command("sql", "--format", "csv", "SELECT v FROM result").stdout.split()[1]
    expected = duckdb.sql((reference_query or query).format(scale=scale)).fetchall()[0][0]
    core_count = cluster.settings.worker_count * cluster.settings.worker_core_count
    return {
        "job": name,
        "seconds": job["seconds"],
        "task_count": job["started_task_count"],
        "cpu_seconds": round(cpu_seconds, 1),
        "busy_core_fraction": round(cpu_seconds / job["seconds"] / core_count, 2),
        "output_matches": actual == str(expected),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="*", default=list(JOBS), help=f"some of {', '.join(JOBS)}")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--workers", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-cores", type=parse_positive_integer, default=4)
    parser.add_argument("--scale", type=parse_positive_integer, default=4, help="about 20 CPU seconds per job and unit")
    arguments = parser.parse_args()
    # Without history every job is a first run, although the JVMs are warm.
    settings = ClusterSettings(
        arguments.workers, 1024, arguments.worker_cores, 1, extra_options=("--set=scheduler.history-nights=0",)
    )
    with (
        tempfile.TemporaryDirectory(prefix="willow-") as directory,
        WillowCluster(arguments.launcher, Path(directory, "cluster"), settings, [Path(directory)]) as cluster,
    ):
        for table, query in TABLE_QUERIES.items():
            path = f"{directory}/{table}.parquet"
            duckdb.sql(query.format(scale=arguments.scale)).write_parquet(path, row_group_size=1 << 30)
            # A table has many row groups, so DuckDB computes the expected results in parallel.
            duckdb.read_parquet(path).create(table)
            cluster.run_command("table", "attach", table, path)
        for name in arguments.jobs:
            print(json.dumps(measure_job(cluster, name, arguments.scale)), flush=True)


if __name__ == "__main__":
    main()
