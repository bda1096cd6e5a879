"""Measure small jobs and client calls on an idle cluster."""

import argparse
import json
import statistics
import tempfile
import time
import uuid
from collections.abc import Callable
from functools import partial
from pathlib import Path

import duckdb

from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.runner import compute_percentile, parse_positive_integer

SMALL_QUERY = "SELECT id % 1000 AS bucket, COUNT(*) AS row_count, MAX(amount) AS amount FROM small GROUP BY 1"
TABLE_QUERIES = {
    "small": "SELECT range AS id, (hash(range) >> 1)::BIGINT AS amount FROM range(850000)",  # 10 MB
    "keys": "SELECT range AS id, range % 9973 AS label FROM range(20000000)",
}


def time_call(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return round(time.monotonic() - start_time, 3)


def time_job(cluster: WillowCluster, query: str, priority: int = 0) -> float:
    """Return the seconds from submission until the client sees the commit."""
    start_time = time.monotonic()
    run_id = str(uuid.uuid4())
    job = {"name": "timed", "sql": f"CREATE OR REPLACE TABLE timed AS {query}"}
    cluster.call_api("runs", {"id": run_id, "jobs": [job], "priority": priority})
    (status,) = cluster.call_api(f"runs/{run_id}?wait_millis=600000")["jobs"]
    if status["state"] != "committed":
        raise RuntimeError(f"{query} ended as {status['state']}: {status['error']}")
    return round(time.monotonic() - start_time, 3)


def print_summary(name: str, values: list[float]) -> None:
    median, p99 = round(statistics.median(values), 3), compute_percentile(values, 99)
    print(json.dumps({"name": name, "count": len(values), "min": min(values), "p50": median, "p99": p99}), flush=True)


def measure_idle(cluster: WillowCluster, directory: Path) -> None:
    print_summary("small job, s", [time_job(cluster, SMALL_QUERY) for _ in range(120)][20:])
    print_summary("SELECT 1, s", [time_call(partial(cluster.run_command, "sql", "SELECT 1")) for _ in range(5)])
    commands = {
        "import": ["table", "import", "copied", str(directory / "keys.parquet")],
        "export": ["table", "export", "copied", str(directory / "exported")],
        "CSV result": ["sql", "--format", "csv", "SELECT * FROM keys"],
    }
    for name, command in commands.items():
        print_summary(f"{name} of 20 million rows, s", [time_call(partial(cluster.run_command, *command))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=4096)
    arguments = parser.parse_args()
    settings = ClusterSettings(arguments.workers, arguments.worker_memory_mib, worker_core_count=4)
    with tempfile.TemporaryDirectory(prefix="willow-") as name:
        directory = Path(name)
        with WillowCluster(Path("bin/willow"), directory / "cluster", settings, [directory]) as cluster:
            for table, query in TABLE_QUERIES.items():
                duckdb.sql(query).write_parquet(str(directory / f"{table}.parquet"))
                cluster.run_command("table", "attach", table, directory / f"{table}.parquet")
            measure_idle(cluster, directory)


if __name__ == "__main__":
    main()
