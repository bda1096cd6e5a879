"""Measure small jobs and client calls on an idle cluster, under load, and with a hot join key."""

import argparse
import json
import statistics
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import duckdb

from runner import compute_percentile, parse_positive_integer
from willow_cluster import ClusterSettings, WillowCluster
from workload import list_jobs, sort_topologically

SMALL_QUERY = "SELECT id % 1000 AS bucket, COUNT(*) AS row_count, MAX(amount) AS amount FROM small GROUP BY 1"
JOIN_QUERY = "SELECT label % 100 AS bucket, MAX(amount % (label + 1)) AS amount FROM {} JOIN keys USING (id) GROUP BY 1"
TABLE_QUERIES = {
    "small": "SELECT range AS id, (hash(range) >> 1)::BIGINT AS amount FROM range(850000)",  # 10 MB
    "keys": "SELECT range AS id, range % 9973 AS label FROM range(20000000)",
    "uniform": "SELECT (hash(range) % 20000000)::BIGINT AS id, range AS amount FROM range(100000000)",
    "hot": "SELECT if(range % 10 < 3, 7, hash(range) % 20000000)::BIGINT AS id, range AS amount FROM range(100000000)",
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


def measure_under_load(cluster: WillowCluster, workload: Path) -> None:
    with ThreadPoolExecutor() as executor:
        night = executor.submit(cluster.run_jobs, workload / "jobs")
        time.sleep(3)
        seconds = []
        while not night.done():
            seconds.append(time_job(cluster, SMALL_QUERY, priority=1))
            time.sleep(0.5)
    print_summary("small job of higher priority during the night, s", seconds)
    shared_seconds = {job["name"]: job["seconds"] for job in night.result()["jobs"]}
    jobs = sorted((time_job(cluster, job.query), job.name) for job in sort_topologically(list_jobs(workload)))
    for index, size in enumerate(["small", "medium", "large"]):
        third = jobs[index * len(jobs) // 3 : (index + 1) * len(jobs) // 3]
        print_summary(f"slowdown of {size} jobs", [round(shared_seconds[name] / alone, 1) for alone, name in third])


def measure_idle(cluster: WillowCluster, directory: Path) -> None:
    print_summary("small job, s", [time_job(cluster, SMALL_QUERY) for _ in range(120)][20:])
    print_summary("SELECT 1, s", [time_call(partial(cluster.run_command, "sql", "SELECT 1")) for _ in range(5)])
    rounds = [{name: time_job(cluster, JOIN_QUERY.format(name)) for name in ("uniform", "hot")} for _ in range(4)]
    for name in rounds[0]:
        print_summary(f"{name} join, s", [seconds[name] for seconds in rounds[1:]])
    commands = {
        "import": ["table", "import", "copied", str(directory / "keys.parquet")],
        "export": ["table", "export", "copied", str(directory / "exported")],
        "CSV result": ["sql", "--format", "csv", "SELECT * FROM keys"],
    }
    for name, command in commands.items():
        print_summary(f"{name} of 20 million rows, s", [time_call(partial(cluster.run_command, *command))])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR")
    parser.add_argument("--workers", type=parse_positive_integer, default=4)
    arguments = parser.parse_args()
    settings = ClusterSettings(arguments.workers, worker_memory_mib=4096, worker_core_count=4)
    with tempfile.TemporaryDirectory(prefix="willow-") as name:
        directory = Path(name)
        with WillowCluster(
            Path("bin/willow"), directory / "cluster", settings, [directory, arguments.workload]
        ) as cluster:
            cluster.attach_tables(arguments.workload)
            for table, query in TABLE_QUERIES.items():
                duckdb.sql(query).write_parquet(str(directory / f"{table}.parquet"))
                cluster.run_command("table", "attach", table, directory / f"{table}.parquet")
            measure_idle(cluster, directory)
            measure_under_load(cluster, arguments.workload)


if __name__ == "__main__":
    main()
