"""Profile all workers of a local cluster during a workload, with async-profiler.

Prints CPU time by tier, package and method, and idle time by cause. The merged stacks are written in
the collapsed format that flame graph tools read.
"""

import argparse
import os
import platform
import re
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from zipfile import ZipFile

import psutil

from engines.willow_cluster import ClusterSettings, WillowCluster

PROFILER_ARTIFACT = "tools.profiler:async-profiler:4.1"
SAMPLE_MILLISECONDS = 10
STATUS_INTERVAL_SECONDS = 0.1
# Samples in accessors, in the JDK and in native code count for the engine method that called them.
ENGINE_FRAME = re.compile(r"io/willow/(?!.*/(?:NativeMemory|LongArrays|Selection)\.)(.*)/(.*)_\[")
TIER_BY_SUFFIX = {"_[0]": "interpreter", "_[1]": "C1 code", "_[j]": "C2 code", "_[k]": "kernel"}


@dataclass(frozen=True)
class ClusterProfile:
    collapsed_stacks: str
    idle_milliseconds_by_cause: Counter[str]
    network_bytes: int


def extract_profiler(directory: Path) -> Path:
    command = ["mvn", "-B", "-q", "dependency:copy", f"-Dartifact={PROFILER_ARTIFACT}", "-DoutputDirectory=."]
    subprocess.run(command, cwd=directory, check=True)
    architecture = "arm64" if platform.machine() == "aarch64" else "x64"
    with ZipFile(next(directory.glob("*.jar"))) as jar:
        return Path(jar.extract(f"linux-{architecture}/libasyncProfiler.so", directory))


def build_profiler_option(directory: Path) -> str:
    """Return the argument of `cluster up` with which each worker writes its stacks to `directory` when it exits."""
    agent_options = f"start,event=cpu,interval={SAMPLE_MILLISECONDS}ms,ann,collapsed,file={directory}/%p.stacks"
    return f"--worker-jvm-options=-agentpath:{extract_profiler(directory)}={agent_options}"


def read_stacks(directory: Path) -> str:
    return "".join(path.read_text() for path in directory.glob("*.stacks"))


def read_idle_milliseconds() -> int:
    core_times = psutil.cpu_times(percpu=True)
    return round(1000 * sum(core_times[core].idle + core_times[core].iowait for core in os.sched_getaffinity(0)))


def read_loopback_bytes() -> int:
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent


def classify_idle_time(loads: list[dict[str, int]]) -> str:
    """Return why the worker with the fewest admitted tasks per core cannot use its cores."""
    load = min(loads, key=lambda load: load["running_task_count"] - load["cores"])
    if load["running_task_count"] >= load["cores"]:
        return "tasks wait for disk or network"
    if load["queued_task_count"] + load["paused_task_count"] > 0:
        return "tasks wait for memory"
    return "too few tasks (planning, stage barriers, commits)"


def sample_idle_time(cluster: WillowCluster, jobs_directory: Path) -> tuple[dict[str, Any], Counter[str]]:
    """Run the jobs, and return their report and the idle core milliseconds by cause."""
    milliseconds_by_cause: Counter[str] = Counter()
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(cluster.run_jobs, jobs_directory)
        previous_milliseconds = read_idle_milliseconds()
        while not run.done():
            time.sleep(STATUS_INTERVAL_SECONDS)
            loads = [node["load"] for node in cluster.call_api("cluster")["nodes"] if node.get("load")]
            idle_milliseconds = read_idle_milliseconds()
            milliseconds_by_cause[classify_idle_time(loads)] += idle_milliseconds - previous_milliseconds
            previous_milliseconds = idle_milliseconds
    report = run.result()
    print(f"Makespan {report['seconds']} s; jobs: {dict(Counter(job['state'] for job in report['jobs']))}")
    return report, milliseconds_by_cause


def parse_stacks(collapsed_stacks: str) -> Iterator[tuple[list[str], int]]:
    """Yield the frames of each stack, innermost first, and its CPU milliseconds."""
    for line in collapsed_stacks.splitlines():
        stack, sample_count = line.rsplit(" ", 1)
        yield stack.split(";")[::-1], int(sample_count) * SAMPLE_MILLISECONDS


def classify_tier(frames: list[str]) -> str:
    if "CompileBroker::compiler_thread_loop" in frames:
        return "JIT compilers"
    physical_frame = next((frame for frame in frames if not frame.endswith("_[i]")), "")
    return TIER_BY_SUFFIX.get(physical_frame[-4:], "native code")


def summarize_stacks(collapsed_stacks: str) -> dict[str, Counter[str]]:
    """Return the CPU milliseconds by tier, by package and by method."""
    tables: dict[str, Counter[str]] = {"tier": Counter(), "package": Counter(), "method": Counter()}
    for frames, milliseconds in parse_stacks(collapsed_stacks):
        frame = next(filter(None, map(ENGINE_FRAME.match, frames)), None)
        tier = classify_tier(frames)
        tables["tier"][tier] += milliseconds
        tables["package"][frame[1] if frame else f"JVM: {tier}"] += milliseconds
        tables["method"][frame[2] if frame else f"JVM: {tier}"] += milliseconds
    return tables


def print_table(title: str, milliseconds_by_name: Counter[str]) -> None:
    total_milliseconds = max(1, milliseconds_by_name.total())
    print(f"\n{title}: {total_milliseconds / 1000:.1f} s")
    for name, milliseconds in milliseconds_by_name.most_common(30):
        print(f"{milliseconds / 1000:8.1f} s {milliseconds / total_milliseconds:6.1%}  {name}")


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-cores", type=int, default=4)
    parser.add_argument("--worker-memory-mib", type=int, default=8192)
    return parser


def profile_workload(arguments: argparse.Namespace, output_directory: Path | None = None) -> ClusterProfile:
    """Run the workload on a new cluster, and export its tables to `output_directory` if that is given."""
    with tempfile.TemporaryDirectory(prefix="willow-profile-") as name:
        directory = Path(name)
        settings = ClusterSettings(
            arguments.workers,
            arguments.worker_memory_mib,
            arguments.worker_cores,
            extra_options=(build_profiler_option(directory),),
        )
        allowed_paths = [arguments.workload, output_directory or directory]
        with WillowCluster(arguments.launcher, directory / "cluster", settings, allowed_paths) as cluster:
            cluster.attach_tables(arguments.workload)
            initial_network_bytes = read_loopback_bytes()
            report, idle_time = sample_idle_time(cluster, arguments.workload / "jobs")
            network_bytes = read_loopback_bytes() - initial_network_bytes
            if output_directory is not None:
                cluster.export_outputs(report, output_directory)
        collapsed_stacks = read_stacks(directory)
    return ClusterProfile(collapsed_stacks, idle_time, network_bytes)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--stacks", type=Path, default=Path("target/profile.collapsed"), metavar="FILE")
    arguments = parser.parse_args()
    profile = profile_workload(arguments)
    arguments.stacks.write_text(profile.collapsed_stacks)
    for dimension, milliseconds_by_name in summarize_stacks(profile.collapsed_stacks).items():
        print_table(f"Worker CPU by {dimension}", milliseconds_by_name)
    print_table("Idle cores by cause", profile.idle_milliseconds_by_cause)


if __name__ == "__main__":
    main()
