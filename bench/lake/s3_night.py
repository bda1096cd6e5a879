"""Time a workload from local files to managed tables, and from s3_server.py to Iceberg tables on that server.

    python -m lake.s3_night --launcher ../bin/willow --workload DIR --directory SCRATCH

The runs alternate, each on a new cluster. `--check` compares every table of the last run on S3 with the local one.
"""

import argparse
import json
import re
import shutil
import sys
import time
from pathlib import Path
from typing import Any

from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.workload import list_jobs, list_tables
from lake.s3_server import ServerSettings, run_server
from run_willow import read_cpu_seconds


def write_iceberg_jobs(workload: Path, directory: Path) -> None:
    directory.mkdir()
    for job in list_jobs(workload):
        clauses = f"USING iceberg LOCATION 's3://warehouse/{job.name}'"
        (directory / f"{job.name}.sql").write_text(re.sub(r"(?i)\bAS\b", f"{clauses} AS", job.sql, count=1))


def run_night(arguments: argparse.Namespace, endpoint: str, is_remote: bool) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return the summary, and with `--check` a digest of each table."""
    root = arguments.directory
    for name in ("cluster", "warehouse", ".uploads"):
        shutil.rmtree(root / name, ignore_errors=True)
    (root / ".uploads").mkdir()
    properties = [f"s3.endpoint={endpoint}", "s3.access-key=a", "s3.secret-key=s", *arguments.set]
    options = ["--allow-path=s3://input", "--allow-path=s3://warehouse", *(f"--set={item}" for item in properties)]
    settings = ClusterSettings(
        arguments.workers,
        arguments.worker_memory_mib,
        arguments.worker_cores,
        arguments.coordinators,
        extra_options=(*options, *arguments.option),
    )
    with WillowCluster(arguments.launcher, root / "cluster", settings, [arguments.workload]) as cluster:
        for name, path in list_tables(arguments.workload).items():
            cluster.run_command("table", "attach", name, f"s3://input/{name}" if is_remote else path)
        nodes = cluster.list_nodes()
        initial_cpu_seconds, start_time = read_cpu_seconds(nodes), time.monotonic()
        report = cluster.run_jobs(root / "jobs" if is_remote else arguments.workload / "jobs")
        summary = {
            "storage": "s3" if is_remote else "local",
            "makespan_s": round(time.monotonic() - start_time, 1),
            "cpu_seconds": round(read_cpu_seconds(nodes) - initial_cpu_seconds, 1),
            "errors": [job["error"] for job in report["jobs"] if job["state"] != "committed"],
            **{key: report[key] for key in ("spilled_bytes", "task_retry_count")},
        }
        (root / f"{summary['storage']}.report.json").write_text(json.dumps(report))
        names = [job["name"] for job in report["jobs"]] if arguments.check else []
        return summary, {name: cluster.query_rows(f"SELECT count(*), sum(hash(*)) FROM {name}") for name in names}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ("--launcher", "--workload", "--directory"):
        parser.add_argument(name, type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--only", choices=["local", "s3"])
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--latency-ms", type=float, default=50)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-cores", type=int, default=4)
    parser.add_argument("--worker-memory-mib", type=int, default=8192)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node property")
    parser.add_argument("--option", action="append", default=[], help="a further argument of `cluster up`")
    arguments = parser.parse_args()
    root = arguments.directory
    root.mkdir(parents=True, exist_ok=True)
    (root / "input").unlink(missing_ok=True)
    (root / "input").symlink_to(arguments.workload / "tables")
    shutil.rmtree(root / "jobs", ignore_errors=True)
    write_iceberg_jobs(arguments.workload, root / "jobs")
    results = []
    with run_server(ServerSettings(root, arguments.latency_ms / 1000)) as endpoint:
        for storage in ([arguments.only] if arguments.only else ["local", "s3"]) * arguments.repetitions:
            results.append(run_night(arguments, endpoint, storage == "s3"))
            print(json.dumps(results[-1][0]), flush=True)
    if any(summary["errors"] or digests != results[0][1] for summary, digests in results):
        sys.exit("A job failed, or a table differs between the runs")
    return 0


if __name__ == "__main__":
    sys.exit(main())
