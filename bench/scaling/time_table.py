"""Print where the time of a `tenant_night` went, as Markdown.

A host has finished a phase when its worker has used 99% of its CPU time of that phase. The split of the cores' time
covers the period until 90% of the hosts have finished.
"""

import argparse
import csv
import json
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

from scaling.host_sampler import HostSample

FINISHED_CPU_FRACTION = 0.99
LAST_HOST_COUNT = 5
LAST_JOB_COUNT = 5

COMPUTING = "Computing: Willow in user mode"
KERNEL = "Willow in the kernel: sockets, files, page faults"
OUTSIDE = "Outside Willow: network interrupts and tunnels, writeback"
DISK = "Waiting for the disk"
STOLEN = "Taken by the hypervisor"
NO_TASK = "Waiting for a task"
MEMORY = "Waiting for memory"
PEERS = "Waiting with tasks, which are blocked on peers"
CATEGORIES = (COMPUTING, KERNEL, OUTSIDE, DISK, STOLEN, NO_TASK, MEMORY, PEERS)


@dataclass(frozen=True)
class Host:
    name: str
    samples: list[HostSample]

    def list_intervals(self, start_time: float, end_time: float) -> list[HostSample]:
        """Return the counters' increases in each interval that ends in the period, with the time of that end."""
        return [
            HostSample(after.time, after.core_count, *(new - old for old, new in zip(before[2:], after[2:])))
            for before, after in pairwise(self.samples)
            if start_time < after.time <= end_time
        ]


class TaskCounts:
    """The output of `tenant_night monitor`."""

    def __init__(self, samples: list[dict[str, Any]]) -> None:
        self.samples = samples
        self.times = [sample["time"] for sample in samples]

    def get_counts(self, host_name: str, time: float) -> Sequence[int]:
        """Return the running, queued and paused tasks in the first sample from `time` on, or in the last one."""
        sample = self.samples[min(bisect_left(self.times, time), len(self.times) - 1)]
        return list(sample["task_counts"].get(host_name, (0, 0, 0)))


def compute_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1]


def find_finish_time(intervals: Sequence[HostSample]) -> float:
    cpu_seconds = list(accumulate(interval.node_user + interval.node_system for interval in intervals))
    return intervals[bisect_left(cpu_seconds, FINISHED_CPU_FRACTION * cpu_seconds[-1])].time


def split_interval(interval: HostSample, task_counts: Sequence[int]) -> dict[str, float]:
    """Idle time counts as waiting for a task only as far as there are fewer tasks than cores."""
    no_task_seconds = min(interval.idle, max(0, interval.core_count - sum(task_counts)))
    has_paused_task = task_counts[2] > 0
    return {
        COMPUTING: interval.node_user,
        KERNEL: interval.node_system,
        OUTSIDE: interval.busy - interval.node_user - interval.node_system,
        DISK: interval.iowait,
        STOLEN: interval.stolen,
        NO_TASK: no_task_seconds,
        MEMORY if has_paused_task else PEERS: interval.idle - no_task_seconds,
    }


def split_core_seconds(hosts: list[Host], tasks: TaskCounts, start_time: float, end_time: float) -> dict[str, float]:
    totals = dict.fromkeys(CATEGORIES, 0.0)
    for host in hosts:
        for interval in host.list_intervals(start_time, end_time):
            for category, seconds in split_interval(interval, tasks.get_counts(host.name, interval.time)).items():
                totals[category] += seconds
    return totals


def sum_counters(hosts: list[Host], start_time: float, end_time: float) -> HostSample:
    intervals = [interval for host in hosts for interval in host.list_intervals(start_time, end_time)]
    return HostSample(*map(sum, zip(*intervals)))


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print(f"| {' | '.join(f'{cell:,.0f}' if isinstance(cell, float) else str(cell) for cell in row)} |")
    print()


def find_finish_times(hosts: list[Host], phase: dict[str, Any]) -> dict[str, float]:
    """Leaves out the hosts without samples in the phase."""
    intervals = {host.name: host.list_intervals(phase["start_time"], phase["end_time"]) for host in hosts}
    return {name: find_finish_time(host_intervals) for name, host_intervals in intervals.items() if host_intervals}


def summarize_phase(hosts: list[Host], tasks: TaskCounts, phase: dict[str, Any]) -> dict[str, object]:
    start_time, finish_times = phase["start_time"], find_finish_times(hosts, phase).values()
    split = split_core_seconds(hosts, tasks, start_time, compute_percentile(finish_times, 90))
    totals = sum_counters(hosts, start_time, phase["end_time"])
    return {
        "Seconds": phase["end_time"] - start_time,
        **{
            f"{label} finished, s": compute_percentile(finish_times, percent) - start_time
            for label, percent in (("Half of the hosts", 50), ("90% of the hosts", 90), ("The last host", 100))
        },
        **{category: f"{seconds / sum(split.values()):.1%}" for category, seconds in split.items()},
        "Busy CPU seconds": totals.busy,
        "Received, GB": totals.received_megabytes / 1000,
        "Read from disks, GB": totals.disk_read_megabytes / 1000,
        "Written to disks, GB": totals.disk_written_megabytes / 1000,
    }


def print_last_hosts(hosts: list[Host], phase: dict[str, Any]) -> None:
    finish_times = find_finish_times(hosts, phase)
    ordered = sorted((host for host in hosts if host.name in finish_times), key=lambda host: finish_times[host.name])
    labeled = [("Median", ordered[len(ordered) // 2]), *((host.name, host) for host in ordered[-LAST_HOST_COUNT:])]
    rows = []
    for label, host in labeled:
        totals = sum_counters([host], phase["start_time"], phase["end_time"])
        seconds = finish_times[host.name] - phase["start_time"]
        rows.append((label, seconds, totals.busy, totals.stolen, totals.sent_megabytes, totals.received_megabytes))
    print_table(("Host", "Finished, s", "Busy CPU, s", "Stolen CPU, s", "Sent, MB", "Received, MB"), rows)


def print_jobs(jobs: list[dict[str, Any]]) -> None:
    end_seconds = [job["queued_seconds"] + job["seconds"] for job in jobs]
    latencies = {"Submission to commit": end_seconds, "Admission to commit": [job["seconds"] for job in jobs]}
    percents = (50, 90, 99, 100)
    print_table(
        ("Jobs, s", *(f"{percent}%" for percent in percents)),
        [
            (name, *(f"{compute_percentile(values, percent):.1f}" for percent in percents))
            for name, values in latencies.items()
        ],
    )
    last_jobs = sorted(jobs, key=lambda job: job["queued_seconds"] + job["seconds"])[-LAST_JOB_COUNT:]
    keys = ("name", "queued_seconds", "seconds", "cpu_seconds", "minimum_seconds")
    print_table(
        ("Last jobs", "Queued, s", "Ran, s", "CPU, s", "Longest chain of tasks, s"),
        [[job[key] for key in keys] for job in last_jobs],
    )
    print(dict(Counter(job["state"] for job in jobs)))


def read_host(path: Path) -> Host:
    with path.open() as file:
        return Host(path.stem, [HostSample(*map(float, row)) for row in list(csv.reader(file))[1:]])


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=Path, nargs="+", metavar="HOST.csv", help="host_sampler's output for each worker")
    parser.add_argument("--phases", type=Path, required=True, metavar="FILE", help="the output of load, run and check")
    parser.add_argument("--tasks", type=Path, required=True, metavar="FILE", help="the output of monitor")
    parser.add_argument("--report", type=Path, required=True, metavar="FILE", help="of the last night in --phases")
    arguments = parser.parse_args()
    hosts, phases = [read_host(path) for path in arguments.hosts], read_json_lines(arguments.phases)
    tasks = TaskCounts(read_json_lines(arguments.tasks))
    summaries = [summarize_phase(hosts, tasks, phase) for phase in phases]
    rows = [(label, *(summary[label] for summary in summaries)) for label in summaries[0]]
    print_table(("", *(phase["phase"] for phase in phases)), rows)
    print_last_hosts(hosts, [phase for phase in phases if phase["phase"] == "night"][-1])
    print_jobs(json.loads(arguments.report.read_text())["jobs"])


if __name__ == "__main__":
    main()
