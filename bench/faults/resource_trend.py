"""Print each node's median resource use in each quarter of a fault test, and fail if it grows."""

import argparse
import json
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

from faults.history import Event

MEBIBYTE = 1 << 20
ROLES = ("coordinator", "worker")


@dataclass(frozen=True)
class Resource:
    """An increase is growth if it exceeds both tolerances. The absolute one is in multiples of `unit`."""

    field: str
    unit: int
    absolute_tolerance: float
    relative_tolerance: float = 0.05


PROCESS_RESOURCES = (
    Resource("rss_bytes", MEBIBYTE, 0),
    Resource("overhead_bytes", MEBIBYTE, 0),  # A worker's pool would shrink and hide a leak from rss_bytes.
    Resource("heap_bytes", MEBIBYTE, 2),  # The JVM logs whole megabytes.
    Resource("descriptor_count", 1, 4),
    Resource("thread_count", 1, 2),
)
DISK = Resource("disk_bytes", MEBIBYTE, 4, 0.1)  # The Raft log keeps several segments of 1 MiB.


@dataclass(frozen=True)
class Trend:
    subject: str
    resource: Resource
    quarters: list[float]

    def is_growing(self) -> bool:
        """Compare the last quarter with the second. In the first, code is compiled and bounded histories fill."""
        baseline, resource = self.quarters[1], self.resource
        return self.quarters[3] - baseline > max(resource.absolute_tolerance, resource.relative_tolerance * baseline)

    def __str__(self) -> str:
        name = self.resource.field.replace("_bytes", "_mib")
        values = ", ".join(f"{value:.1f}" for value in self.quarters)
        # A leak below the tolerances looks like this, and only a longer run tells it from slow warm-up.
        is_rising = all(earlier < later for earlier, later in pairwise(self.quarters))
        return f"{self.subject} {name}: {values}" + (" (rises in every quarter)" if is_rising else "")


def compute_quarters(samples: list[Event], resource: Resource) -> list[float]:
    values = [sample[resource.field] / resource.unit for sample in samples if sample[resource.field] is not None]
    return [median(values[len(values) * index // 4 : len(values) * (index + 1) // 4]) for index in range(4)]


def compute_disk_trend(subject: str, disk_quarters: list[list[float]]) -> Trend:
    return Trend(subject, DISK, [mean(values) for values in zip(*disk_quarters, strict=True)])


def compute_trends(samples: list[Event]) -> Iterator[Trend]:
    """Yield the trends of each process that never restarted, and of each role's disks, since files move."""
    for role in ROLES:
        disk_quarters, intact_disk_quarters = [], []
        for node in sorted({sample["node"] for sample in samples if sample["node"].startswith(role)}):
            node_samples = [sample for sample in samples if sample["node"] == node]
            disk_quarters.append(compute_quarters(node_samples, DISK))
            if node_samples[0]["pid"] == node_samples[-1]["pid"]:
                intact_disk_quarters.append(disk_quarters[-1])
                for resource in PROCESS_RESOURCES:
                    if any(sample[resource.field] is not None for sample in node_samples):
                        yield Trend(node, resource, compute_quarters(node_samples, resource))
        yield compute_disk_trend(f"mean {role}", disk_quarters)
        # An erased disk loses what has leaked, which dilutes the first mean.
        if 0 < len(intact_disk_quarters) < len(disk_quarters):
            yield compute_disk_trend(f"mean never restarted {role}", intact_disk_quarters)


def check_growth(samples: list[Event]) -> list[str]:
    trends = list(compute_trends(samples))
    messages = [f"growth: {trend}" for trend in trends if trend.is_growing()]
    for role in ROLES:
        if not any(trend.subject.startswith(role) and trend.resource.field == "heap_bytes" for trend in trends):
            messages.append(f"growth: no {role} has heap samples of one process for the whole run")
    return messages


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the history.jsonl of a fault test")
    with parser.parse_args().history.open() as lines:
        samples = [event for event in map(json.loads, lines) if event["type"] == "sample"]
    print(*compute_trends(samples), sep="\n")
    peak_bytes = max(sample["peak_rss_bytes"] for sample in samples if sample["limit_bytes"] is not None)
    print(f"peak resident size of any worker: {peak_bytes / MEBIBYTE:.0f} MiB")
    sys.exit("\n".join(check_growth(samples)) or None)


if __name__ == "__main__":
    main()
