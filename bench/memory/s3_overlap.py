"""Measure how many tasks are in progress, and how busy the cores are, when a night reads from S3.

The cluster has the first cores of this process, and `lake.s3_server` the others. It learns on the first night.
"""

import argparse
import json
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean
from typing import Any

from compare import check_outputs
from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.runner import parse_positive_integer
from harness.workload import list_tables
from lake.s3_server import ServerSettings, run_server
from memory.packing import drop_tables
from run_willow import read_cpu_seconds

SAMPLE_INTERVAL_SECONDS = 0.25


def count_admitted_tasks(cluster: WillowCluster) -> int:
    loads = [node["load"] for node in cluster.call_api("cluster")["nodes"] if node.get("load")]
    return sum(load["running_task_count"] for load in loads)


def measure_night(cluster: WillowCluster, workload: Path, bucket: str) -> dict[str, Any]:
    for name in list_tables(workload):
        cluster.run_command("table", "attach", name, f"s3://{bucket}/{name}")
    nodes = cluster.list_nodes()
    initial_cpu_seconds = read_cpu_seconds(nodes)
    task_counts = []
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(cluster.run_jobs, workload / "jobs")
        while not run.done():
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            task_counts.append(count_admitted_tasks(cluster))
    cpu_seconds = read_cpu_seconds(nodes) - initial_cpu_seconds
    report = run.result()
    with tempfile.TemporaryDirectory(dir=cluster.directory.parent) as output_directory:
        cluster.export_outputs(report, Path(output_directory))
        outputs_match = check_outputs(workload, Path(output_directory))
    drop_tables(cluster, [*list_tables(workload), *(job["name"] for job in report["jobs"])])
    core_count = cluster.settings.worker_count * cluster.settings.worker_core_count
    return {
        "makespan_s": report["seconds"],
        "busy_cpu_fraction": round(cpu_seconds / report["seconds"] / core_count, 3),
        "admitted_tasks_per_core": round(fmean(task_counts) / core_count, 2),
        "active_tasks_per_core": round(
            sum(worker["mean_active_tasks"] for worker in report["workers"]) / core_count, 1
        ),
        "spilled_bytes": report["spilled_bytes"],
        "outputs_match": outputs_match,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nights", type=Path, nargs="+", required=True, metavar="DIR")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--workers", type=parse_positive_integer, default=1)
    parser.add_argument("--worker-cores", type=parse_positive_integer, default=6)
    parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=2048)
    parser.add_argument("--memory-policy", default="elastic")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    core_count = arguments.workers * arguments.worker_cores
    if core_count >= len(cores):
        parser.error(f"the workers' {core_count} cores leave none of {len(cores)} for the server")
    with tempfile.TemporaryDirectory(prefix="willow-") as name:
        directory = Path(name)
        buckets = [f"night{index}" for index in range(len(arguments.nights))]
        for bucket, workload in zip(buckets, arguments.nights, strict=True):
            (directory / bucket).symlink_to(workload.resolve() / "tables")
        os.sched_setaffinity(0, cores[core_count:])
        with run_server(ServerSettings(directory)) as endpoint:
            os.sched_setaffinity(0, cores[:core_count])
            properties = [f"s3.endpoint={endpoint}", "s3.access-key=a", "s3.secret-key=s"]
            settings = ClusterSettings(
                arguments.workers,
                arguments.worker_memory_mib,
                arguments.worker_cores,
                memory_policy=arguments.memory_policy,
                extra_options=(
                    *(f"--allow-path=s3://{bucket}" for bucket in buckets),
                    *(f"--set={text}" for text in properties),
                ),
            )
            with WillowCluster(arguments.launcher, directory / "cluster", settings, [directory]) as cluster:
                for bucket, workload in zip(buckets, arguments.nights, strict=True):
                    print(json.dumps({"night": bucket, **measure_night(cluster, workload, bucket)}), flush=True)


if __name__ == "__main__":
    main()
