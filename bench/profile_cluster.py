"""Profile all workers of a local cluster during a workload, with async-profiler.

Prints CPU time by package and by method, and idle time by cause. The merged stacks are written in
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from zipfile import ZipFile

import psutil

from willow_cluster import ClusterSettings, WillowCluster

PROFILER_ARTIFACT = "tools.profiler:async-profiler:4.1"
SAMPLE_MILLISECONDS = 10
STATUS_INTERVAL_SECONDS = 0.1
# Samples in accessors, in the JDK and in native code count for the engine method that called them.
ENGINE_FRAME = re.compile(r"io/willow/(?!.*/(?:NativeMemory|LongArrays|Selection)\.)(.*)/(.*)")


def extract_profiler(directory: Path) -> Path:
    command = ["mvn", "-B", "-q", "dependency:copy", f"-Dartifact={PROFILER_ARTIFACT}", "-DoutputDirectory=."]
    subprocess.run(command, cwd=directory, check=True)
    architecture = "arm64" if platform.machine() == "aarch64" else "x64"
    with ZipFile(next(directory.glob("*.jar"))) as jar:
        return Path(jar.extract(f"linux-{architecture}/libasyncProfiler.so", directory))


def read_idle_milliseconds() -> int:
    core_times = psutil.cpu_times(percpu=True)
    return round(1000 * sum(core_times[core].idle + core_times[core].iowait for core in os.sched_getaffinity(0)))


def classify_idle_time(loads: list[dict[str, int]]) -> str:
    """Return why the worker with the fewest admitted tasks per core cannot use its cores."""
    load = min(loads, key=lambda load: load["running_task_count"] - load["cores"])
    if load["running_task_count"] >= load["cores"]:
        return "tasks wait for disk or network"
    if load["queued_task_count"] + load["paused_task_count"] > 0:
        return "tasks wait for memory"
    return "too few tasks (planning, stage barriers, commits)"


def sample_idle_time(cluster: WillowCluster, jobs_directory: Path) -> Counter[str]:
    """Run the jobs and return the idle core milliseconds by cause."""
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
    return milliseconds_by_cause


def summarize_stacks(collapsed_stacks: str) -> tuple[Counter[str], Counter[str]]:
    """Return the CPU milliseconds by package and by method."""
    packages: Counter[str] = Counter()
    methods: Counter[str] = Counter()
    for line in collapsed_stacks.splitlines():
        stack, sample_count = line.rsplit(" ", 1)
        frame = next(filter(None, map(ENGINE_FRAME.fullmatch, reversed(stack.split(";")))), None)
        runtime_part = "JIT compilers" if "CompileBroker" in stack else "JVM, thread switches"
        packages[frame[1] if frame else runtime_part] += int(sample_count) * SAMPLE_MILLISECONDS
        methods[frame[2] if frame else runtime_part] += int(sample_count) * SAMPLE_MILLISECONDS
    return packages, methods


def print_table(title: str, milliseconds_by_name: Counter[str]) -> None:
    total_milliseconds = max(1, milliseconds_by_name.total())
    print(f"\n{title}: {total_milliseconds / 1000:.1f} s")
    for name, milliseconds in milliseconds_by_name.most_common(30):
        print(f"{milliseconds / 1000:8.1f} s {milliseconds / total_milliseconds:6.1%}  {name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR")
    parser.add_argument("--stacks", type=Path, default=Path("target/profile.collapsed"), metavar="FILE")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-cores", type=int, default=4)
    parser.add_argument("--worker-memory-mib", type=int, default=8192)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="willow-profile-") as name:
        directory = Path(name)
        agent_options = f"start,event=cpu,interval={SAMPLE_MILLISECONDS}ms,collapsed,file={directory}/%p.stacks"
        settings = ClusterSettings(
            arguments.workers,
            arguments.worker_memory_mib,
            arguments.worker_cores,
            extra_options=(f"--worker-jvm-options=-agentpath:{extract_profiler(directory)}={agent_options}",),
        )
        with WillowCluster(arguments.launcher, directory / "cluster", settings, [arguments.workload]) as cluster:
            cluster.attach_tables(arguments.workload)
            idle_time = sample_idle_time(cluster, arguments.workload / "jobs")
        collapsed_stacks = "".join(path.read_text() for path in directory.glob("*.stacks"))
    arguments.stacks.write_text(collapsed_stacks)
    packages, methods = summarize_stacks(collapsed_stacks)
    print_table("Worker CPU by package", packages)
    print_table("Worker CPU by method", methods)
    print_table("Idle cores by cause", idle_time)


if __name__ == "__main__":
    main()
