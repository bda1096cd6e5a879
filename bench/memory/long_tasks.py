"""Measure what checkpoints cost in tasks of ten minutes, and what a killed or drained worker repeats.

Each job has one long task, and each worker one core, so no core is idle while the tasks run whole. Every mode must
give the output of the first.
"""

import argparse
import json
import os
import re
import signal
import tempfile
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import duckdb

from engines.willow_cluster import ClusterSettings, WillowCluster
from run_willow import read_cpu_seconds

# Nine rows in ten have the key 7. The column `id` is unique.
TABLE_QUERY = """
SELECT range AS id, if(range % 10 > 0, 7, hash(range, {seed}) % 5000)::INT AS k,
  (hash(range, {seed} + 1) % {row_count})::BIGINT AS moment, (hash(range, {seed} + 2) % 100000)::INT AS amount
FROM range({row_count})
"""
# The rows of each table at scale 1, and the exponent with which they follow the scale.
TABLE_SIZES = {
    "events": (7_000_000, 1),
    "visits": (100_000, 0.5),
    "clicks": (100_000, 0.5),
    "lefts": (11_300, 0.5),
    "rights": (11_300, 0.5),
    "readings": (150_000_000, 1),
}
JOBS = {
    # The window itself is expensive.
    "hot_window": """
        SELECT id, crc32(string_agg(CAST(amount AS STRING), ',')
          OVER (PARTITION BY k ORDER BY moment RANGE 4000 PRECEDING)) AS v FROM events""",
    # A join's pairs go into a million groups.
    "hot_aggregation": """
        SELECT k, (a.moment * 7 + b.amount) % 1000003 AS g, count(*) AS n, sum(a.amount - b.amount) AS v
        FROM visits a JOIN clicks b USING (k) GROUP BY 1, 2""",
    # A sort of a hundred million rows that are expensive to compute.
    "hot_sort": """
        SELECT * FROM (
          SELECT k, a.id AS a, b.id AS b, row_number() OVER (PARTITION BY k
            ORDER BY crc32(md5(repeat(CAST(a.moment * b.amount AS STRING), 300)))) AS n
          FROM lefts a JOIN rights b USING (k))
        WHERE n % 100 = 0""",
    # The worst case: every row is cheap, and the time goes into sorting and storing them.
    "large_window": """
        SELECT * FROM (
          SELECT id, percentile(amount, 0.9) OVER w AS p, sum(amount) OVER w AS v
          FROM readings WINDOW w AS (PARTITION BY k ORDER BY moment RANGE 900 PRECEDING))
        WHERE id % 100 = 1""",
}
WORKER_COUNT = 3
MODES = ("whole", "checkpoints", "kill", "drain")
LOSS_PATTERN = re.compile(r"Discarding (\d+) ms of work of attempt (\d+\.\d+\.\d+)\.\d+: (.*)")


def generate_tables(directory: Path, jobs: list[str], scale: float, seed: int) -> dict[str, Path]:
    paths = {}
    for index, (table, (row_count, exponent)) in enumerate(TABLE_SIZES.items()):
        if any(table in JOBS[job] for job in jobs):
            paths[table] = directory / f"{table}.parquet"
            query = TABLE_QUERY.format(row_count=int(row_count * scale**exponent), seed=100 * seed + 3 * index)
            duckdb.sql(query).write_parquet(str(paths[table]))
    return paths


def read_losses(cluster: WillowCluster) -> list[tuple[str, float, str]]:
    """Return the task, the seconds and the cause of all work that drivers have discarded."""
    text = "".join(path.read_text() for path in sorted(cluster.directory.glob("nodes/coordinator-*/node.*.log")))
    return [(task, int(millis) / 1000, cause) for millis, task, cause in LOSS_PATTERN.findall(text)]


def sum_losses(losses: list[tuple[str, float, str]]) -> dict[str, int]:
    """Return the seconds that each task lost to one stop, over all of its parts."""
    running_seconds: Counter[str] = Counter()
    other_seconds: Counter[str] = Counter()
    for task, seconds, cause in losses:
        if cause.startswith("it ran on"):  # An upper bound for all parts that shared the worker's one core.
            running_seconds[task] = max(running_seconds[task], round(seconds))
        elif cause != "LONG_TASK":
            other_seconds[task] += round(seconds)
    return dict(running_seconds + other_seconds)


def stop_workers(cluster: WillowCluster, run: Future[Any], mode: str, interval_seconds: float) -> list[dict[str, Any]]:
    """Stop and restart one worker after another until `run` ends, and return what each stop repeated."""
    stops: list[dict[str, Any]] = []
    time.sleep(interval_seconds / 2)
    while not run.done():
        worker = cluster.list_nodes("worker")[len(stops) % cluster.settings.worker_count]
        loss_count = len(read_losses(cluster))
        start_time = time.monotonic()
        if mode == "drain":
            cluster.run_command("cluster", "drain", worker["id"])
        drain_seconds = time.monotonic() - start_time
        os.kill(worker["pid"], signal.SIGKILL)
        time.sleep(5)
        cluster.run_command("cluster", "restart-node", worker["id"])
        cluster.run_command("cluster", "undrain", worker["id"])
        while not run.done() and time.monotonic() < start_time + interval_seconds:
            time.sleep(1)
        lost_seconds = sum_losses(read_losses(cluster)[loss_count:])
        stops.append({"drain_seconds": round(drain_seconds, 1), "lost_seconds_by_task": lost_seconds})
    return stops


def measure_mode(
    arguments: argparse.Namespace, mode: str, directory: Path, tables: dict[str, Path]
) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return the measurements, and a digest of each job's output."""
    options = ("--set=worker.checkpoint.interval-seconds=0",) if mode == "whole" else ()
    settings = ClusterSettings(WORKER_COUNT, arguments.worker_memory_mib, 1, 1, extra_options=options)
    with (
        tempfile.TemporaryDirectory(dir=directory) as cluster_directory,
        WillowCluster(arguments.launcher, Path(cluster_directory), settings, [directory]) as cluster,
        ThreadPoolExecutor(1) as executor,
    ):
        for table, path in tables.items():
            cluster.run_command("table", "attach", table, path)
        workers = cluster.list_nodes("worker")
        initial_cpu_seconds = read_cpu_seconds(workers)
        run = executor.submit(cluster.run_jobs, directory / "jobs", None, None)
        stops = stop_workers(cluster, run, mode, arguments.stop_interval) if mode in ("kill", "drain") else []
        jobs = run.result()["jobs"]
        result: dict[str, Any] = {"mode": mode, "seconds": max(job["seconds"] for job in jobs), "jobs": {}}
        if stops:
            result["stops"] = stops
        else:
            result["cpu_seconds"] = round(read_cpu_seconds(workers) - initial_cpu_seconds)
        for job in jobs:
            stages = cluster.call_api(f"jobs/{job['id']}")["stages"]
            discarded_seconds = sum(
                seconds for task, seconds, _ in read_losses(cluster) if task.startswith(f"{job['id']}.")
            )
            result["jobs"][job["name"]] = {
                "state": job["state"],
                "task_count": job["started_task_count"],
                "task_seconds": round(sum(stage["cpu_seconds"] for stage in stages) + discarded_seconds),
                "longest_task_seconds": round(max(stage["max_task_seconds"] for stage in stages)),
                "discarded_seconds": round(discarded_seconds),
            }
        digests = {
            name: cluster.query_rows(f"SELECT count(*), bit_xor(xxhash64(*)) FROM {name}") for name in arguments.jobs
        }
        return result, digests


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modes", nargs="*", default=list(MODES), help=f"some of {', '.join(MODES)}")
    parser.add_argument("--jobs", nargs="+", choices=list(JOBS), default=list(JOBS)[:3])
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--worker-memory-mib", type=int, default=2048)
    parser.add_argument("--scale", type=float, default=1, help="a task takes about ten minutes at 1")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stop-interval", type=float, default=110, help="seconds between two kills or drains")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="willow-") as name:
        directory = Path(name)
        tables = generate_tables(directory, arguments.jobs, arguments.scale, arguments.seed)
        (directory / "jobs").mkdir()
        for job in arguments.jobs:
            (directory / "jobs" / f"{job}.sql").write_text(f"CREATE TABLE {job} AS {JOBS[job]}")
        expected = None
        for mode in arguments.modes:
            result, digests = measure_mode(arguments, mode, directory, tables)
            expected = expected or digests
            print(json.dumps(result | {"digests": digests, "output_matches": digests == expected}), flush=True)


if __name__ == "__main__":
    main()
