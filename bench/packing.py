"""Compare memory policies. Each run learns on one night and is measured on a second with new data."""

import argparse
import json
import shlex
import tempfile
from pathlib import Path
from typing import Any

from compare import check_outputs
from run_willow import measure_run
from runner import parse_positive_integer
from willow_cluster import ClusterSettings, WillowCluster
from workload import list_jobs, list_tables


def read_jobs(cluster: WillowCluster, workload: Path) -> list[dict[str, Any]]:
    return [cluster.call_api(f"jobs/{job.name}") for job in list_jobs(workload)]


def compute_prediction_error(jobs: list[dict[str, Any]]) -> float:
    """Return the tasks' summed absolute error in peak memory, relative to their summed peaks."""
    stages = [stage for job in jobs for stage in job["stages"]]
    error_bytes = sum(stage["mean_prediction_error_bytes"] * stage["task_count"] for stage in stages)
    return round(float(error_bytes / sum(stage["mean_peak_task_bytes"] * stage["task_count"] for stage in stages)), 3)


def drop_tables(cluster: WillowCluster, names: list[str]) -> None:
    with tempfile.TemporaryDirectory() as directory:
        for name in names:
            Path(directory, f"{name}.sql").write_text(f"DROP TABLE {name}")
        cluster.run_command("run", directory)


def measure_policy(settings: ClusterSettings, first: Path, second: Path, report_path: Path) -> dict[str, Any]:
    with (
        tempfile.TemporaryDirectory(prefix="willow-") as directory,
        WillowCluster(
            Path("bin/willow"), Path(directory, "cluster"), settings, [first, second, Path(directory)]
        ) as cluster,
    ):
        cluster.attach_tables(first)
        cluster.run_jobs(first / "jobs")
        first_error = compute_prediction_error(read_jobs(cluster, first))
        drop_tables(cluster, [*list_tables(first), *(job.name for job in list_jobs(first))])
        cluster.attach_tables(second)
        summary = measure_run(cluster, second, Path(directory, "outputs"), None, None)
        jobs = read_jobs(cluster, second)
        report_path.write_text(json.dumps({"jobs": jobs}))
        task_seconds = sum(stage["cpu_seconds"] for job in jobs for stage in job["stages"])
        core_count = settings.worker_count * settings.worker_core_count
        return {
            **summary,
            "busy_core_fraction": round(task_seconds / summary["makespan_s"] / core_count, 2),
            "prediction_errors": [first_error, compute_prediction_error(jobs)],
            "outputs_match": check_outputs(second, Path(directory, "outputs")),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", help="a policy and further options of `cluster up`, as one argument")
    parser.add_argument("--nights", type=Path, nargs=2, required=True, metavar="DIR")
    parser.add_argument("--workers", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-cores", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=512)
    parser.add_argument("--repeats", type=parse_positive_integer, default=3)
    parser.add_argument("--report", type=Path, default=Path("/dev/null"), help="the last run, for `willow simulate`")
    arguments = parser.parse_args()
    for variant in arguments.variants * arguments.repeats:
        policy, *options = shlex.split(variant)
        settings = ClusterSettings(
            arguments.workers,
            arguments.worker_memory_mib,
            arguments.worker_cores,
            memory_policy=policy,
            extra_options=tuple(options),
        )
        result = measure_policy(settings, arguments.nights[0], arguments.nights[1], arguments.report)
        print(json.dumps({"variant": variant, **result}), flush=True)


if __name__ == "__main__":
    main()
