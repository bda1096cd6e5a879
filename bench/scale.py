"""Run a workload on a running cluster, check every output and print a JSON summary line.

Run this on the first coordinator's host. Every host needs the same input files, with the same path and
modification time. Outputs are exported, checked and deleted a few at a time, so they need little disk.
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check import check_job
from duckdb_engine import open_database
from reference import load_references
from willow_cluster import ClusterClient
from workload import Job, list_jobs


def find_mismatches(cluster: ClusterClient, workload_directory: Path, committed_names: set[str]) -> dict[str, str]:
    jobs = list_jobs(workload_directory)
    with (
        tempfile.TemporaryDirectory(prefix="check-", dir=workload_directory) as directory,
        open_database(workload_directory, Path(directory) / "spill", "8GB", None) as connection,
        ThreadPoolExecutor(os.cpu_count()) as executor,
    ):
        references = load_references(connection, workload_directory, jobs)

        def check_table(job: Job) -> str | None:
            if job.name not in committed_names:
                return "not committed"
            output_directory = Path(directory) / job.name
            cluster.export_table(job.name, output_directory)
            with connection.cursor() as cursor:
                mismatch = check_job(cursor, job, references[job.name], output_directory, check_order=True)
            shutil.rmtree(output_directory)
            return mismatch

        return {job.name: mismatch for job, mismatch in zip(jobs, executor.map(check_table, jobs)) if mismatch}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, metavar="DIR")
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR", help="under an allowed path")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    arguments = parser.parse_args()
    cluster = ClusterClient(arguments.launcher, arguments.cluster)
    cluster.attach_tables(arguments.workload)
    report = cluster.run_jobs(arguments.workload / "jobs", timeout_seconds=None)
    committed_names = {job["name"] for job in report["jobs"] if job["state"] == "committed"}
    print(f"{len(committed_names)} jobs committed in {report['seconds']} s; checking them", file=sys.stderr)
    mismatches = find_mismatches(cluster, arguments.workload.resolve(), committed_names)
    for name, mismatch in mismatches.items():
        print(f"MISMATCH {name}: {mismatch}", file=sys.stderr)
    summary = {
        "workers": len(report["workers"]),
        "total_jobs": len(report["jobs"]),
        "mismatched_jobs": len(mismatches),
        "started_task_count": sum(job["started_task_count"] for job in report["jobs"]),
        **{key: report[key] for key in ("seconds", "spilled_bytes", "pause_count", "task_retry_count")},
    }
    print(json.dumps(summary))
    return 1 if mismatches else 0


if __name__ == "__main__":
    sys.exit(main())
