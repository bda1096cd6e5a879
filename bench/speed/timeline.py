"""Show where the time of one night goes: core states over time, the tail, the costliest stages and CPU by component."""

import json
import os
import re
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from engines.willow_cluster import ClusterSettings, WillowCluster
from speed.profile_cluster import (
    build_profiler_option,
    classify_idle_time,
    create_argument_parser,
    read_stacks,
    summarize_stacks,
)

SAMPLE_SECONDS = 0.25
COLUMN_COUNT = 24
CORE_STATES = ("user", "system", "iowait", "idle")


@dataclass(frozen=True)
class Sample:
    """Counters since the machine's start, and the workers' last heartbeats."""

    seconds: float
    core_seconds: Counter[str]
    disk_written_bytes: int
    loads: list[dict[str, int]]


def take_sample(cluster: WillowCluster, start_time: float) -> Sample:
    loads = [node["load"] for node in cluster.call_api("cluster")["nodes"] if node.get("load")]
    core_times = psutil.cpu_times(percpu=True)
    core_seconds: dict[str, Any] = dict.fromkeys(CORE_STATES, 0.0)
    for times in (core_times[core] for core in os.sched_getaffinity(0)):
        core_seconds["user"] += times.user + times.nice
        core_seconds["system"] += times.system + times.irq + times.softirq
        core_seconds["iowait"] += times.iowait
        core_seconds["idle"] += times.idle + times.steal
    disk_counters = psutil.disk_io_counters()
    written_bytes = disk_counters.write_bytes if disk_counters else 0
    return Sample(time.monotonic() - start_time, Counter(core_seconds), written_bytes, loads)


def sample_run(cluster: WillowCluster, jobs_directory: Path) -> tuple[dict[str, Any], list[Sample]]:
    start_time = time.monotonic()
    samples = [take_sample(cluster, start_time)]
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(cluster.run_jobs, jobs_directory)
        while not run.done():
            time.sleep(SAMPLE_SECONDS)
            samples.append(take_sample(cluster, start_time))
    return run.result(), samples


def count_cores(first: Sample, last: Sample, *states: str) -> float:
    """Return the mean number of cores that were in any of `states` between two samples."""
    core_seconds = sum(last.core_seconds[state] - first.core_seconds[state] for state in states)
    return core_seconds / (last.seconds - first.seconds)


def print_phases(samples: list[Sample]) -> None:
    """Tasks move between cores, so a fraction of the cores has finished once no more than the rest is busy again."""
    core_count = len(os.sched_getaffinity(0))
    intervals = list(zip(samples, samples[1:], strict=False))
    half_end, ninety_end = (
        next((last for first, last in reversed(intervals) if count_cores(first, last, "user", "system") > limit), None)
        or samples[-1]
        for limit in (0.5 * core_count, 0.1 * core_count)
    )
    cpu_seconds = count_cores(samples[0], samples[-1], "user", "system") * samples[-1].seconds
    print(
        f"CPU {cpu_seconds:.0f} s = {cpu_seconds / core_count:.1f} s per core; 50% of the cores end at"
        f" {half_end.seconds:.1f} s, 90% at {ninety_end.seconds:.1f} s, all at {samples[-1].seconds:.1f} s"
    )
    shares = (f"{state} {count_cores(samples[0], ninety_end, state) / core_count:.1%}" for state in CORE_STATES)
    print("Up to the 90%:", ", ".join(shares))
    idle_seconds: dict[str, float] = {}
    for first, last in intervals:
        cause = classify_idle_time(last.loads)
        seconds = count_cores(first, last, "idle", "iowait") * (last.seconds - first.seconds)
        idle_seconds[cause] = idle_seconds.get(cause, 0) + seconds
    print("Idle core seconds:", "; ".join(f"{seconds:.0f} {cause}" for cause, seconds in idle_seconds.items()))


def print_series(samples: list[Sample]) -> None:
    bounds = samples[:: max(1, round(len(samples) / COLUMN_COUNT))]
    intervals = list(zip(bounds, bounds[1:], strict=False))
    series = {"Second": [last.seconds for last in bounds[1:]]}
    for state in ("system", "iowait", "idle"):
        series[f"Cores {state}"] = [count_cores(first, last, state) for first, last in intervals]
    for title, key, unit in (("Tasks", "running_task_count", 1), ("Granted GB", "granted_bytes", 1e9)):
        series[title] = [sum(load[key] for load in last.loads) / unit for last in bounds[1:]]
    series["Written GB"] = [(last.disk_written_bytes - bounds[0].disk_written_bytes) / 1e9 for last in bounds[1:]]
    for title, values in series.items():
        print(f"{title}:", " ".join(f"{value:.0f}" for value in values))


def describe_stage(job_name: str, stage: dict[str, Any]) -> str:
    operators = "<".join(re.findall(r"^\s*([A-Z]\w+)", stage["plan"], re.MULTILINE)[:6]).replace("Project<", "")
    return (
        f"{job_name}/{stage['id']} {operators}: CPU {stage['cpu_seconds']:.0f} s, {stage['task_count']} tasks,"
        f" longest {stage['max_task_seconds']:.1f} s ({stage['max_task_cpu_seconds']:.1f} CPU),"
        f" {stage['output_rows'] / 1e6:.0f}M rows, {stage['output_bytes'] / 1e9:.1f} GB"
    )


def print_jobs(details: list[dict[str, Any]], stage_count: int) -> None:
    def get_end_seconds(detail: dict[str, Any]) -> float:
        return float(detail["status"]["queued_seconds"] + detail["status"]["seconds"])

    print("Last jobs, with the stage of their longest task:")
    for detail in sorted(details, key=get_end_seconds)[-4:]:
        if detail["stages"]:
            stage = max(detail["stages"], key=lambda stage: stage["max_task_seconds"])
            print(f"{get_end_seconds(detail):.1f} s {describe_stage(detail['status']['name'], stage)}")
    print("Costliest stages:")
    stages = [(detail["status"]["name"], stage) for detail in details for stage in detail["stages"]]
    for job_name, stage in sorted(stages, key=lambda entry: -entry[1]["cpu_seconds"])[:stage_count]:
        print(describe_stage(job_name, stage))


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--stages", type=int, default=8, help="the number of stages to list")
    parser.add_argument("--raw", type=Path, metavar="DIR", help="receives the stacks and all jobs' stages")
    parser.add_argument("--up-option", action="append", default=[], help="a further argument of `cluster up`")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="willow-timeline-") as name:
        directory = Path(name)
        options = (build_profiler_option(directory), *arguments.up_option)
        settings = ClusterSettings(
            arguments.workers, arguments.worker_memory_mib, arguments.worker_cores, extra_options=options
        )
        with WillowCluster(arguments.launcher, directory / "cluster", settings, [arguments.workload]) as cluster:
            cluster.attach_tables(arguments.workload)
            report, samples = sample_run(cluster, arguments.workload / "jobs")
            details = [cluster.call_api(f"jobs/{job['id']}") for job in report["jobs"]]
        stacks = read_stacks(directory)
    states = dict(Counter(job["state"] for job in report["jobs"]))
    print(f"{arguments.workload.name}: {states}, spilled {report['spilled_bytes'] / 1e9:.1f} GB")
    print_phases(samples)
    print_series(samples)
    print_jobs(details, arguments.stages)
    for dimension, milliseconds_by_name in summarize_stacks(stacks).items():
        entries = (f"{name} {milliseconds / 1000:.0f}" for name, milliseconds in milliseconds_by_name.most_common(24))
        print(f"Workers' CPU seconds by {dimension}:", ", ".join(entries))
    if arguments.raw is not None:
        arguments.raw.mkdir(parents=True, exist_ok=True)
        (arguments.raw / "stacks.collapsed").write_text(stacks)
        (arguments.raw / "jobs.json").write_text(json.dumps(details))


if __name__ == "__main__":
    main()
