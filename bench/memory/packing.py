"""Compare memory policies.

Each variant has its own cluster, which learns on the first night. The clusters then take turns on each further night.
"""

import argparse
import json
import shlex
import tempfile
from contextlib import ExitStack
from copy import copy
from pathlib import Path
from statistics import fmean
from typing import Any

from compare import check_outputs
from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.runner import parse_positive_integer
from harness.workload import list_jobs, list_tables
from run_willow import list_memory_violations, measure_run


def read_report(cluster: WillowCluster) -> dict[str, Any]:
    """Return the last run's report as `run --report-stages` writes it, without timing the requests for the stages."""
    report = dict(json.loads((cluster.directory / "jobs.report.json").read_text()))
    for job in report["jobs"]:
        detail = cluster.call_api(f"jobs/{job['id']}")
        job.update(stages=detail["stages"], inputs=detail.get("inputs"))
    return report


def sum_stages(report: dict[str, Any], mean_key: str) -> float:
    return float(sum(stage[mean_key] * stage["task_count"] for job in report["jobs"] for stage in job["stages"]))


def compute_prediction_error(report: dict[str, Any]) -> float:
    """Return the tasks' summed absolute error in peak memory, relative to their summed peaks."""
    return round(sum_stages(report, "mean_prediction_error_bytes") / sum_stages(report, "mean_peak_task_bytes"), 3)


def drop_tables(cluster: WillowCluster, names: list[str]) -> None:
    with tempfile.TemporaryDirectory() as directory:
        for name in names:
            Path(directory, f"{name}.sql").write_text(f"DROP TABLE {name}")
        cluster.run_command("run", directory)


def learn_profiles(cluster: WillowCluster, workload: Path) -> dict[str, Any]:
    """Run a night, drop its tables and return its report."""
    cluster.attach_tables(workload)
    cluster.run_jobs(workload / "jobs")
    report = read_report(cluster)
    drop_tables(cluster, [*list_tables(workload), *(job.name for job in list_jobs(workload))])
    return report


def measure_night(cluster: WillowCluster, workload: Path) -> dict[str, Any]:
    """Run and check a night, drop its tables, and return its report with the measurements under `summary`."""
    cluster.attach_tables(workload)
    with tempfile.TemporaryDirectory(dir=cluster.directory.parent) as output_directory:
        summary = measure_run(cluster, workload, Path(output_directory), None, None)
        summary["outputs_match"] = check_outputs(workload, Path(output_directory))
    report = read_report(cluster)
    drop_tables(cluster, [*list_tables(workload), *(job["name"] for job in report["jobs"])])
    task_seconds = sum(stage["cpu_seconds"] for job in report["jobs"] for stage in job["stages"])
    core_count = cluster.settings.worker_count * cluster.settings.worker_core_count
    summary.update(
        task_count=sum(job["started_task_count"] for job in report["jobs"]),
        task_cpu_seconds=round(task_seconds, 1),
        busy_core_fraction=round(task_seconds / report["seconds"] / core_count, 2),
        busy_fraction_while_queued=round(
            fmean(worker["busy_fraction_while_queued"] for worker in report["workers"]), 3
        ),
        prediction_error=compute_prediction_error(report),
        memory_violations=list_memory_violations(summary, cluster.settings.worker_memory_mib << 20),
    )
    return {**report, "settings": vars(cluster.settings), "summary": summary}


def main() -> None:
    cluster_parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    cluster_parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    cluster_parser.add_argument("--workers", type=parse_positive_integer, default=4)
    cluster_parser.add_argument("--worker-cores", type=parse_positive_integer, default=4)
    cluster_parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=512)
    cluster_parser.add_argument("--task-slots", type=parse_positive_integer)
    parser = argparse.ArgumentParser(description=__doc__, parents=[cluster_parser])
    parser.add_argument(
        "variants", nargs="+", help="a policy, then cluster options of this script or of `cluster up`, as one argument"
    )
    parser.add_argument("--nights", type=Path, nargs="+", required=True, metavar="DIR")
    parser.add_argument("--reports", type=Path, metavar="DIR", help="keep each run's report, for calibration")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="willow-") as directory, ExitStack() as stack:
        clusters: dict[str, WillowCluster] = {}
        for variant in arguments.variants:
            policy, *options = shlex.split(variant)
            known, extra_options = cluster_parser.parse_known_args(options, copy(arguments))
            settings = ClusterSettings(
                known.workers,
                known.worker_memory_mib,
                known.worker_cores,
                task_slot_count=known.task_slots,
                memory_policy=policy,
                extra_options=tuple(extra_options),
            )
            allowed_paths = [*arguments.nights, Path(directory)]
            cluster = WillowCluster(known.launcher, Path(directory, str(len(clusters))), settings, allowed_paths)
            clusters[variant] = stack.enter_context(cluster)
            error = compute_prediction_error(learn_profiles(cluster, arguments.nights[0]))
            print(json.dumps({"variant": variant, "night": 1, "prediction_error": error}), flush=True)
        for night, workload in enumerate(arguments.nights[1:], start=2):
            for variant, cluster in clusters.items():
                report = measure_night(cluster, workload)
                print(json.dumps({"variant": variant, "night": night, **report["summary"]}), flush=True)
                if arguments.reports is not None:
                    arguments.reports.mkdir(parents=True, exist_ok=True)
                    (arguments.reports / f"{cluster.directory.name}-{night}.json").write_text(json.dumps(report))


if __name__ == "__main__":
    main()
