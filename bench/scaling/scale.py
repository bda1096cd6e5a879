"""Run a workload on a running cluster, check every output and print a JSON summary line for each step.

Run this on a coordinator's host. Every host needs the same input files, with the same path and
modification time. Outputs are exported, checked and deleted a few at a time, so they need little disk.
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check import check_job
from engines.duckdb_engine import open_database
from engines.willow_cluster import ClusterClient
from harness.workload import Job, list_jobs
from verification.reference import load_references

REPORT_KEYS = ("seconds", "spilled_bytes", "pause_count", "task_retry_count", "speculative_task_count")
POLL_INTERVAL_SECONDS = 5


def run_workload(cluster: ClusterClient, workload_directory: Path) -> bool:
    """Return whether every job committed. The per-worker counters run from each worker's start."""
    cluster.attach_tables(workload_directory)
    report = cluster.run_jobs(workload_directory / "jobs", timeout_seconds=None)
    workers = cluster.list_nodes("worker")
    loads = [worker["load"] for worker in workers if worker.get("load")]
    committed_job_count = sum(job["state"] == "committed" for job in report["jobs"])
    summary = {
        "workers": len(workers),
        "workers_up": sum(worker["state"] == "up" for worker in workers),
        "workers_spilled_and_paused": sum(load["spilled_bytes"] > 0 and load["pause_count"] > 0 for load in loads),
        "watchdog_report_count": sum(load["watchdog_report_count"] for load in loads),
        "total_jobs": len(report["jobs"]),
        "committed_jobs": committed_job_count,
        "started_task_count": sum(job["started_task_count"] for job in report["jobs"]),
        **{key: report[key] for key in REPORT_KEYS},
    }
    print(json.dumps(summary), flush=True)
    return bool(committed_job_count == len(report["jobs"]))


def wait_for_commits(cluster: ClusterClient, jobs: list[Job], timeout_seconds: float) -> Iterator[Job]:
    """Yield each job once its table exists. Stop when no further table appears within `timeout_seconds`."""
    pending_jobs = {job.name: job for job in jobs}
    deadline = time.monotonic() + timeout_seconds
    while True:
        for table in cluster.call_api("tables"):
            if table["name"] in pending_jobs:
                deadline = time.monotonic() + timeout_seconds
                yield pending_jobs.pop(table["name"])
        if not pending_jobs or time.monotonic() >= deadline:
            return
        time.sleep(POLL_INTERVAL_SECONDS)


def check_tables(cluster: ClusterClient, workload_directory: Path, shard: slice, timeout_seconds: float) -> bool:
    """Return whether the tables of the jobs in `shard` equal DuckDB's results, including their order."""
    all_jobs = list_jobs(workload_directory)
    with (
        tempfile.TemporaryDirectory(prefix="check-", dir=workload_directory) as directory,
        open_database(workload_directory, Path(directory) / "spill", "8GB", None) as connection,
        ThreadPoolExecutor(3 * len(os.sched_getaffinity(0))) as executor,  # Exports wait for the network.
    ):
        references = load_references(connection, workload_directory, all_jobs)

        def check_table(job: Job) -> str | None:
            output_directory = Path(directory) / job.name
            cluster.export_table(job.name, output_directory)
            with connection.cursor() as cursor:
                mismatch = check_job(cursor, job, references[job.name], output_directory, check_order=True)
            shutil.rmtree(output_directory)
            return mismatch

        jobs = all_jobs[shard]
        checks = {
            job.name: executor.submit(check_table, job) for job in wait_for_commits(cluster, jobs, timeout_seconds)
        }
        results = {job.name: checks[job.name].result() if job.name in checks else "not committed" for job in jobs}
    mismatches = {name: mismatch for name, mismatch in results.items() if mismatch}
    for name, mismatch in mismatches.items():
        print(f"MISMATCH {name}: {mismatch}", file=sys.stderr)
    print(json.dumps({"checked_jobs": len(jobs), "mismatched_jobs": len(mismatches)}))
    return not mismatches


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, metavar="DIR")
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR", help="under an allowed path")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--only", choices=("run", "check"), help="perform one of the two steps")
    parser.add_argument(
        "--shard",
        type=int,
        nargs=2,
        default=(0, 1),
        metavar=("INDEX", "COUNT"),
        help="check every COUNT-th job, on the host of the coordinator with the zero-based INDEX",
    )
    parser.add_argument(
        "--commit-timeout",
        type=float,
        default=0,
        metavar="SECONDS",
        help="check tables while a run commits them, and wait this long for the next one",
    )
    arguments = parser.parse_args()
    shard_index, shard_count = arguments.shard
    cluster = ClusterClient(arguments.launcher, arguments.cluster, coordinator_index=shard_index)
    workload_directory = arguments.workload.resolve()
    is_committed = arguments.only == "check" or run_workload(cluster, workload_directory)
    is_correct = arguments.only == "run" or check_tables(
        cluster, workload_directory, slice(shard_index, None, shard_count), arguments.commit_timeout
    )
    return 0 if is_committed and is_correct else 1


if __name__ == "__main__":
    sys.exit(main())
