"""Measure how much other jobs, or a hot join key, slow a job down. Every output is checked."""

import argparse
import json
import random
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate
from pathlib import Path
from typing import Any

import duckdb

from compare import check_outputs
from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.runner import parse_positive_integer
from harness.workload import list_jobs, sort_topologically
from memory.packing import drop_tables, learn_profiles, read_report
from speed.latency import SMALL_QUERY, TABLE_QUERIES, print_summary, time_job

JOIN_QUERY = "SELECT label % 100 AS bucket, MAX(amount % (label + 1)) AS amount FROM {} JOIN keys USING (id) GROUP BY 1"
PROBE_TABLE_QUERIES = {
    "uniform": "SELECT (hash(range) % 20000000)::BIGINT AS id, range AS amount FROM range(100000000)",
    "hot": "SELECT if(range % 10 < 3, 7, hash(range) % 20000000)::BIGINT AS id, range AS amount FROM range(100000000)",
}
# The profiles of a cluster's first night include the JIT's warm-up.
LEARNING_NIGHT_COUNT = 2
ARRIVAL_LOAD = 0.8
ARRIVAL_PREFIX = "arrived_"


def check_timed_table(cluster: WillowCluster, query: str) -> None:
    rows = cluster.run_command("sql", "--format", "csv", "SELECT * FROM timed").stdout.split()[1:]
    if sorted(rows) != sorted(",".join(map(str, row)) for row in duckdb.sql(query).fetchall()):
        raise RuntimeError(f"the result of {query} differs from DuckDB's")


def check_night(cluster: WillowCluster, workload: Path, table_prefix: str) -> None:
    with tempfile.TemporaryDirectory(dir=cluster.directory.parent) as output_directory:
        for job in list_jobs(workload):
            cluster.export_table(table_prefix + job.name, Path(output_directory, job.name))
        if not check_outputs(workload, Path(output_directory)):
            raise RuntimeError(f"an output of {workload} differs from DuckDB's")


def measure_hot_key(cluster: WillowCluster, repeat_count: int) -> None:
    seconds: dict[str, list[float]] = {table: [] for table in PROBE_TABLE_QUERIES}
    for table in list(seconds) * (1 + repeat_count):
        seconds[table].append(time_job(cluster, JOIN_QUERY.format(table)))
        check_timed_table(cluster, JOIN_QUERY.format(table))
    for table, values in seconds.items():
        print_summary(f"{table} join, s", values[1:])


def measure_priority(cluster: WillowCluster, workload: Path) -> None:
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
    drop_tables(cluster, [job["name"] for job in night.result()["jobs"]])


def measure_slowdowns(cluster: WillowCluster, workload: Path, seed: int) -> None:
    """Time the jobs as one run, each alone, and as separate runs that arrive at random."""
    cluster.run_jobs(workload / "jobs")
    report = read_report(cluster)
    check_night(cluster, workload, "")
    print(json.dumps({"makespan_s": report["seconds"]}))
    alone_seconds = {job.name: time_job(cluster, job.query) for job in list_jobs(workload)}
    # Even alone, a job waits for the jobs whose tables it reads.
    chain_seconds: dict[str, float] = {}
    for job in sort_topologically(list_jobs(workload)):
        input_seconds = max((chain_seconds[name] for name in job.dependencies), default=0)
        chain_seconds[job.name] = input_seconds + alone_seconds[job.name]
    print_slowdowns("in one run", report["jobs"], chain_seconds)
    print_lower_bound(report["jobs"], chain_seconds, cluster.settings)
    arrivals = submit_at_random(cluster, workload, report["seconds"] / ARRIVAL_LOAD, random.Random(seed))
    check_night(cluster, workload, ARRIVAL_PREFIX)
    print_slowdowns("arriving at random", arrivals, alone_seconds)
    drop_tables(cluster, [prefix + name for name in alone_seconds for prefix in ("", ARRIVAL_PREFIX)])


def submit_at_random(
    cluster: WillowCluster, workload: Path, duration_seconds: float, generator: random.Random
) -> list[dict[str, Any]]:
    """Run each job at a random time. It writes another table, so that no job waits for one."""
    jobs = list_jobs(workload)
    generator.shuffle(jobs)
    start_time = time.monotonic()
    run_ids = [str(uuid.uuid4()) for _ in jobs]
    delays = sorted(generator.uniform(0, duration_seconds) for _ in jobs)
    for job, run_id, delay in zip(jobs, run_ids, delays, strict=True):
        time.sleep(max(0, start_time + delay - time.monotonic()))
        sql = f"CREATE TABLE {ARRIVAL_PREFIX}{job.name} AS {job.query}"
        cluster.call_api("runs", {"id": run_id, "jobs": [{"name": job.name, "sql": sql}]})
    return [
        cluster.call_api(f"runs/{run_id}?wait_millis=600000")["jobs"][0] | {"name": job.name}
        for job, run_id in zip(jobs, run_ids, strict=True)
    ]


def print_slowdowns(scenario: str, jobs: list[dict[str, Any]], alone_seconds: dict[str, float]) -> None:
    jobs = sorted(jobs, key=lambda job: alone_seconds[job["name"]])
    for index, size in enumerate(["small", "medium", "large"]):
        third = jobs[index * len(jobs) // 3 : (index + 1) * len(jobs) // 3]
        print_summary(
            f"slowdown of {size} jobs {scenario}",
            [round((job["queued_seconds"] + job["seconds"]) / alone_seconds[job["name"]], 1) for job in third],
        )


def print_lower_bound(jobs: list[dict[str, Any]], alone_seconds: dict[str, float], settings: ClusterSettings) -> None:
    """Under any schedule, one of the k shortest jobs ends only after the CPU time of all k."""
    small_jobs = sorted(jobs, key=lambda job: alone_seconds[job["name"]])[: len(jobs) // 3]
    core_count = settings.worker_count * settings.worker_core_count
    end_seconds = accumulate(job["cpu_seconds"] / core_count for job in small_jobs)
    bound = max(end / alone_seconds[job["name"]] for job, end in zip(small_jobs, end_seconds, strict=True))
    print(json.dumps({"name": "lower bound of the worst slowdown of small jobs in one run", "value": round(bound, 1)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=Path, nargs=2, required=True, metavar="DIR")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--workers", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-cores", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=4096)
    parser.add_argument("--repeats", type=parse_positive_integer, default=3)
    parser.add_argument("--only-slowdowns", action="store_true", help="omit the priorities and the hot join key")
    arguments = parser.parse_args()
    settings = ClusterSettings(arguments.workers, arguments.worker_memory_mib, arguments.worker_cores)
    with (
        tempfile.TemporaryDirectory(prefix="willow-") as directory,
        WillowCluster(
            arguments.launcher, Path(directory, "cluster"), settings, [Path(directory), *arguments.nights]
        ) as cluster,
    ):
        for _ in range(LEARNING_NIGHT_COUNT):
            learn_profiles(cluster, arguments.nights[0])
        cluster.attach_tables(arguments.nights[1])
        for seed in range(arguments.repeats):
            measure_slowdowns(cluster, arguments.nights[1], seed)
        if arguments.only_slowdowns:
            return
        for table, query in (TABLE_QUERIES | PROBE_TABLE_QUERIES).items():
            path = f"{directory}/{table}.parquet"
            duckdb.sql(query).write_parquet(path)
            duckdb.read_parquet(path).create_view(table)
            cluster.run_command("table", "attach", table, path)
        measure_hot_key(cluster, arguments.repeats)
        measure_priority(cluster, arguments.nights[1])


if __name__ == "__main__":
    main()
