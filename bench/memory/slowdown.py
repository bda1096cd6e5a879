"""Measure how much a night, or a hot join key, slows a job down. Every output is checked."""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb

from compare import check_outputs
from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.runner import parse_positive_integer
from harness.workload import list_jobs
from memory.packing import drop_tables, learn_profiles, read_report
from speed.latency import SMALL_QUERY, TABLE_QUERIES, print_summary, time_job

JOIN_QUERY = "SELECT label % 100 AS bucket, MAX(amount % (label + 1)) AS amount FROM {} JOIN keys USING (id) GROUP BY 1"
PROBE_TABLE_QUERIES = {
    "uniform": "SELECT (hash(range) % 20000000)::BIGINT AS id, range AS amount FROM range(100000000)",
    "hot": "SELECT if(range % 10 < 3, 7, hash(range) % 20000000)::BIGINT AS id, range AS amount FROM range(100000000)",
}


def check_timed_table(cluster: WillowCluster, query: str) -> None:
    rows = cluster.run_command("sql", "--format", "csv", "SELECT * FROM timed").stdout.split()[1:]
    if sorted(rows) != sorted(",".join(map(str, row)) for row in duckdb.sql(query).fetchall()):
        raise RuntimeError(f"the result of {query} differs from DuckDB's")


def measure_hot_key(cluster: WillowCluster, repeat_count: int) -> None:
    seconds: dict[str, list[float]] = {table: [] for table in PROBE_TABLE_QUERIES}
    for table in list(seconds) * (1 + repeat_count):
        seconds[table].append(time_job(cluster, JOIN_QUERY.format(table)))
        check_timed_table(cluster, JOIN_QUERY.format(table))
    for table, values in seconds.items():
        print_summary(f"{table} join, s", values[1:])


def measure_night(cluster: WillowCluster, workload: Path) -> None:
    print_summary("small job alone, s", [time_job(cluster, SMALL_QUERY) for _ in range(60)][20:])
    with ThreadPoolExecutor() as executor:
        night = executor.submit(cluster.run_jobs, workload / "jobs")
        time.sleep(3)
        seconds = []
        while not night.done():
            seconds.append(time_job(cluster, SMALL_QUERY, priority=1))
            time.sleep(0.5)
    check_timed_table(cluster, SMALL_QUERY)
    print_summary("small job of higher priority during the night, s", seconds)
    report = read_report(cluster)
    with tempfile.TemporaryDirectory(dir=cluster.directory.parent) as output_directory:
        cluster.export_outputs(report, Path(output_directory))
        outputs_match = check_outputs(workload, Path(output_directory))
    print(json.dumps({"makespan_s": report["seconds"], "outputs_match": outputs_match}))
    print_slowdowns(report["jobs"], {job.name: time_job(cluster, job.query) for job in list_jobs(workload)})
    drop_tables(cluster, [job["name"] for job in report["jobs"]])


def print_slowdowns(jobs: list[dict[str, Any]], alone_seconds: dict[str, float]) -> None:
    """Even alone, a submitted job waits for the jobs whose tables it reads. `jobs` lists those first."""
    chain_seconds: dict[str, float] = {}
    for job in jobs:
        input_seconds = max((chain_seconds.get(table, 0) for table in job["inputs"]), default=0)
        chain_seconds[job["name"]] = input_seconds + alone_seconds[job["name"]]
    jobs = sorted(jobs, key=lambda job: alone_seconds[job["name"]])
    for index, size in enumerate(["small", "medium", "large"]):
        third = jobs[index * len(jobs) // 3 : (index + 1) * len(jobs) // 3]
        print_summary(
            f"slowdown of {size} jobs from admission",
            [round(job["seconds"] / alone_seconds[job["name"]], 1) for job in third],
        )
        print_summary(
            f"slowdown of {size} jobs from submission",
            [round((job["queued_seconds"] + job["seconds"]) / chain_seconds[job["name"]], 1) for job in third],
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=Path, nargs=2, required=True, metavar="DIR")
    parser.add_argument("--workers", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-cores", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=4096)
    parser.add_argument("--repeats", type=parse_positive_integer, default=3)
    arguments = parser.parse_args()
    settings = ClusterSettings(arguments.workers, arguments.worker_memory_mib, arguments.worker_cores)
    with (
        tempfile.TemporaryDirectory(prefix="willow-") as directory,
        WillowCluster(
            Path("bin/willow"), Path(directory, "cluster"), settings, [Path(directory), *arguments.nights]
        ) as cluster,
    ):
        learn_profiles(cluster, arguments.nights[0])
        cluster.attach_tables(arguments.nights[1])
        for table, query in (TABLE_QUERIES | PROBE_TABLE_QUERIES).items():
            path = f"{directory}/{table}.parquet"
            duckdb.sql(query).write_parquet(path)
            duckdb.read_parquet(path).create_view(table)
            cluster.run_command("table", "attach", table, path)
        measure_hot_key(cluster, arguments.repeats)
        for _ in range(arguments.repeats):
            measure_night(cluster, arguments.nights[1])


if __name__ == "__main__":
    main()
