"""Compare memory policies on one large worker with a standing backlog and hot keys. Every output is checked.

Each measurement starts a cluster, runs a learning night and times the next one, so only one pool exists at a time.
`peak` learns on the timed night itself, which is perfect knowledge. The other policies learn on the previous seed.
Prints one JSON line for each measurement, and then the medians of each variant.
"""

import argparse
import json
import os
import shlex
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from dataclasses import asdict
from pathlib import Path
from statistics import median
from typing import Any

from engines.willow_cluster import WillowCluster
from harness.runner import parse_positive_integer
from memory.density_workload import MAX_SKEW, SHUFFLED_ROW_BYTES, TASK_ROW_COUNT, Night, write_night
from memory.single_worker import USER_MEMORY_MIB_PER_CORE, Measurement, add_worker_options, create_cluster, measure_jobs

CORES_PER_JOB_GROUP = 2
LEARNING_MIB_PER_JOB = 10_000
STATEMENT_THREAD_COUNT = 8
PEAK_TOLERANCE = 1.05
MIN_SIGNIFICANT_PEAK_BYTES = 64 << 20

# Chosen once, so that `peak` idles 40% of 32 cores. 4 cores need 15; see journal/density-experiment.md.
CALIBRATED_SKEW = 24.0
# Tasks stay whole. Dividing one depends on its measured speed, so its peak would vary with the machine's load.
WHOLE_TASKS_OPTION = "--set=worker.checkpoint.interval-seconds=0"
DEFAULT_VARIANTS = ["elastic", "peak", "kill --set=scheduler.prediction-percent=125"]


def run_statements(cluster: WillowCluster, statements: list[str]) -> list[Any]:
    """Return the rows of each of the independent `statements`."""
    with ThreadPoolExecutor(STATEMENT_THREAD_COUNT) as executor:
        return list(executor.map(cluster.query_rows, statements))


def run_night(
    cluster: WillowCluster, night: Night, max_job_count: int | None = None, cuts_budget: bool = False
) -> tuple[Measurement, list[dict[str, Any]]]:
    """Return the measurement and the stages of all jobs. Raise RuntimeError for a wrong output."""
    run_statements(
        cluster,
        [f"CREATE TABLE {name} USING parquet LOCATION '{path}'" for name, path in night.table_directories.items()],
    )
    measurement = measure_jobs(cluster, night.directory / "jobs", max_job_count=max_job_count, cuts_budget=cuts_budget)
    measurement.require_commits()
    outputs = run_statements(cluster, [f"SELECT * FROM {name}" for name in night.expected_rows])
    for (name, expected_row), rows in zip(night.expected_rows.items(), outputs, strict=True):
        if [[int(value) for value in row] for row in rows] != [expected_row]:
            raise RuntimeError(f"job {name} with seed {night.seed} returned {rows}, expected {expected_row}")
    run_statements(cluster, [f"DROP TABLE {name}" for name in (*night.table_directories, *night.expected_rows)])
    return measurement, [
        {"job": job["name"], **stage}
        for job in measurement.report["jobs"]
        for stage in cluster.call_api(f"jobs/{job['id']}")["stages"]
    ]


def summarize_night(measurement: Measurement, stages: list[dict[str, Any]]) -> dict[str, float]:
    report = measurement.report
    load = measurement.samples[-1].load
    state_bytes = sum(stage["mean_peak_task_bytes"] * stage["task_count"] for stage in stages)
    return {
        "seconds": round(report["seconds"], 1),
        "jobs_per_hour": round(len(report["jobs"]) * 3600 / report["seconds"]),
        **measurement.summarize_cores(),
        **{key: measurement.compute_increase(key) for key in ("admission_count", "kill_count", "pause_count")},
        # These three include the learning night, because the worker reports percentiles since its start.
        **{key: load[key] for key in ("revocation_count", "safe_point_p99_micros", "first_freed_p99_micros")},
        **measurement.summarize_disks(),
        "state_to_pool_ratio": round(state_bytes / load["pool_bytes"], 1),
        "max_task_bytes": max(stage["peak_task_bytes"] for stage in stages),
        "peak_rss_bytes": measurement.peak_rss_bytes,
        "load_average": round(os.getloadavg()[0], 1),
    }


def measure_variant(
    arguments: argparse.Namespace, variant: str, previous_night: Night, night: Night
) -> tuple[dict[str, float], dict[str, Any]]:
    """Return the summary of the timed night, and its stages and samples."""
    policy, *options = shlex.split(variant)
    variant_parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    add_worker_options(variant_parser, arguments.cores, arguments.memory_mib_per_core)
    worker_arguments, cluster_options = variant_parser.parse_known_args(options, copy(arguments))
    # A task that is short of memory records too low a peak, so few jobs learn at a time.
    learning_job_count = max(1, worker_arguments.cores * worker_arguments.memory_mib_per_core // LEARNING_MIB_PER_JOB)
    worker_arguments.memory_mib_per_core //= arguments.size_divisor
    task_bytes = SHUFFLED_ROW_BYTES * TASK_ROW_COUNT // arguments.size_divisor
    cluster_options = [f"--set=coordinator.max-task-bytes={task_bytes}", WHOLE_TASKS_OPTION, *cluster_options]
    with (
        tempfile.TemporaryDirectory(prefix="willow-") as directory,
        create_cluster(worker_arguments, Path(directory), night.directory.parent, policy, cluster_options) as cluster,
    ):
        learning, learned_stages = run_night(cluster, night if policy == "peak" else previous_night, learning_job_count)
        spilled_bytes = learning.compute_increase("spilled_bytes")
        print(f"Learning took {learning.report['seconds']:.1f} s and spilled {spilled_bytes} bytes", file=sys.stderr)
        measurement, stages = run_night(cluster, night, cuts_budget=arguments.cut_budget)
    limit_bytes = cluster.settings.worker_memory_mib << 20
    if measurement.peak_rss_bytes > limit_bytes:
        raise RuntimeError(f"the worker's resident size {measurement.peak_rss_bytes} exceeded {limit_bytes} bytes")
    # For `peak`, a count above 0 means that its knowledge was not perfect.
    underestimated_count = sum(
        stage["peak_task_bytes"] > max(PEAK_TOLERANCE * learned["peak_task_bytes"], MIN_SIGNIFICANT_PEAK_BYTES)
        for stage, learned in zip(stages, learned_stages, strict=True)
    )
    summary = summarize_night(measurement, stages) | {"underestimated_stage_count": underestimated_count}
    return summary, {"stages": stages, "samples": [asdict(sample) for sample in measurement.samples]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "variants",
        nargs="*",
        default=DEFAULT_VARIANTS,
        help="a policy, then worker options of this script or options of `cluster up`, as one argument",
    )
    add_worker_options(parser, len(os.sched_getaffinity(0)), USER_MEMORY_MIB_PER_CORE)
    parser.add_argument("--seed", type=int, required=True, help="of the first timed night; use one not tuned on")
    parser.add_argument("--nights", type=parse_positive_integer, default=3, help="timed nights, with consecutive seeds")
    parser.add_argument("--skew", type=float, default=CALIBRATED_SKEW, help="a hot key's size, in ordinary tasks")
    parser.add_argument(
        "--job-groups", type=parse_positive_integer, help=f"of six jobs; by default one for {CORES_PER_JOB_GROUP} cores"
    )
    parser.add_argument(
        "--size-divisor",
        type=int,
        choices=[1, 2, 4],
        default=1,
        help="divides the memory and all state, for quick trials",
    )
    parser.add_argument("--cut-budget", action="store_true", help="twice a second, to time revocations")
    parser.add_argument("--details", type=Path, metavar="FILE", help="append stages and samples, as JSON lines")
    arguments = parser.parse_args()
    if not 0 <= arguments.skew <= MAX_SKEW:
        parser.error(f"--skew must be between 0 and {MAX_SKEW}, got {arguments.skew}")
    group_count = arguments.job_groups or max(1, arguments.cores // CORES_PER_JOB_GROUP)
    summaries: dict[str, list[dict[str, float]]] = {variant: [] for variant in arguments.variants}
    with tempfile.TemporaryDirectory(prefix="willow-nights-") as directory:
        nights = [
            write_night(
                Path(directory, str(seed)), seed, group_count, arguments.skew, TASK_ROW_COUNT // arguments.size_divisor
            )
            for seed in range(arguments.seed - 1, arguments.seed + arguments.nights)
        ]
        for previous_night, night in zip(nights, nights[1:]):
            for variant in summaries:
                print(f"Running {variant} on seed {night.seed}", file=sys.stderr)
                summary, details = measure_variant(arguments, variant, previous_night, night)
                summaries[variant].append(summary)
                print(json.dumps({"variant": variant, "seed": night.seed, **summary}), flush=True)
                if arguments.details is not None:
                    with arguments.details.open("a") as file:
                        print(json.dumps({"variant": variant, "seed": night.seed, **details}), file=file)
    for variant, rows in summaries.items():
        print(json.dumps({"variant": variant, "median": {key: median(row[key] for row in rows) for key in rows[0]}}))


if __name__ == "__main__":
    main()
