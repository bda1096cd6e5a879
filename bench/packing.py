"""Compare memory policies. Each run learns on one night and is measured on a second with new data."""

import argparse
import json
import shlex
import tempfile
from copy import copy
from pathlib import Path
from typing import Any

from compare import check_outputs
from run_willow import measure_run
from runner import parse_positive_integer
from willow_cluster import ClusterSettings, WillowCluster
from workload import list_jobs, list_tables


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


def measure_policy(launcher: Path, settings: ClusterSettings, first: Path, second: Path) -> dict[str, Any]:
    """Return the second night's report, with the measurements under `summary`."""
    with (
        tempfile.TemporaryDirectory(prefix="willow-") as directory,
        WillowCluster(launcher, Path(directory, "cluster"), settings, [first, second, Path(directory)]) as cluster,
    ):
        cluster.attach_tables(first)
        cluster.run_jobs(first / "jobs")
        first_report = read_report(cluster)
        drop_tables(cluster, [*list_tables(first), *(job.name for job in list_jobs(first))])
        cluster.attach_tables(second)
        summary = measure_run(cluster, second, Path(directory, "outputs"), None, None)
        report = read_report(cluster)
        task_seconds = sum(stage["cpu_seconds"] for job in report["jobs"] for stage in job["stages"])
        core_count = settings.worker_count * settings.worker_core_count
        report["summary"] = {
            **summary,
            "first_night_s": first_report["seconds"],
            "task_count": sum(job["started_task_count"] for job in report["jobs"]),
            "task_cpu_seconds": round(task_seconds, 1),
            "busy_core_fraction": round(task_seconds / report["seconds"] / core_count, 2),
            "prediction_errors": [compute_prediction_error(first_report), compute_prediction_error(report)],
            "outputs_match": check_outputs(second, Path(directory, "outputs")),
        }
        return report


def main() -> None:
    cluster_parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    cluster_parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    cluster_parser.add_argument("--workers", type=parse_positive_integer, default=4)
    cluster_parser.add_argument("--worker-cores", type=parse_positive_integer, default=4)
    cluster_parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=512)
    parser = argparse.ArgumentParser(description=__doc__, parents=[cluster_parser])
    parser.add_argument(
        "variants", nargs="+", help="a policy, then cluster options of this script or of `cluster up`, as one argument"
    )
    parser.add_argument("--nights", type=Path, nargs=2, required=True, metavar="DIR")
    parser.add_argument("--repeats", type=parse_positive_integer, default=3)
    parser.add_argument("--reports", type=Path, metavar="DIR", help="keep each run's report, for calibration")
    arguments = parser.parse_args()
    for index, variant in enumerate(arguments.variants * arguments.repeats):
        policy, *options = shlex.split(variant)
        cluster, extra_options = cluster_parser.parse_known_args(options, copy(arguments))
        settings = ClusterSettings(
            cluster.workers,
            cluster.worker_memory_mib,
            cluster.worker_cores,
            memory_policy=policy,
            extra_options=tuple(extra_options),
        )
        report = measure_policy(cluster.launcher, settings, arguments.nights[0], arguments.nights[1])
        print(json.dumps({"variant": variant, **report["summary"]}), flush=True)
        if arguments.reports is not None:
            arguments.reports.mkdir(parents=True, exist_ok=True)
            (arguments.reports / f"{index:02}.json").write_text(json.dumps({**report, "settings": vars(settings)}))


if __name__ == "__main__":
    main()
