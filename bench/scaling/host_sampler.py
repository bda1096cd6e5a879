"""Print this host's cumulative resource counters as CSV each second, for `time_table`. Needs only Python and Linux."""

import argparse
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

MAIN_CLASSES = (b"io.willow.worker.WorkerMain", b"io.willow.coordinator.CoordinatorMain")
SAMPLES_PER_PROCESS_SEARCH = 10
SECTOR_BYTES = 512


class HostSample(NamedTuple):
    """CPU times are in seconds. `node_*` is the part of `busy` that Willow's processes used."""

    time: float
    core_count: float
    busy: float
    idle: float
    iowait: float
    stolen: float
    node_user: float
    node_system: float
    received_megabytes: float
    sent_megabytes: float
    disk_read_megabytes: float
    disk_written_megabytes: float


def find_node_processes() -> list[Path]:
    processes = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if not set(MAIN_CLASSES).isdisjoint((process / "cmdline").read_bytes().split(b"\0")):
                processes.append(process)
    return processes


def read_sample(interface: str, process_ticks: dict[Path, tuple[int, int]]) -> HostSample:
    """Updates `process_ticks`, which keeps the last user and system times of a process that has ended."""
    for process in process_ticks:
        with suppress(OSError):
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            process_ticks[process] = int(fields[11]), int(fields[12])
    user, nice, system, idle, iowait, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    node_ticks = [sum(ticks[index] for ticks in process_ticks.values()) for index in (0, 1)]
    ticks = [user + nice + system + irq + softirq, idle, iowait, stolen, *node_ticks]
    statistics = Path("/sys/class/net", interface, "statistics")
    byte_counts = [int((statistics / name).read_text()) for name in ("rx_bytes", "tx_bytes")]
    disks = [path.with_name("stat").read_text().split() for path in Path("/sys/block").glob("*/device")]
    byte_counts += [SECTOR_BYTES * sum(int(fields[index]) for fields in disks) for index in (2, 6)]
    return HostSample(
        round(time.time(), 2),
        len(os.sched_getaffinity(0)),
        *(count / os.sysconf("SC_CLK_TCK") for count in ticks),
        *(round(count / 1e6) for count in byte_counts),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True)
    interface = parser.parse_args().interface
    process_ticks: dict[Path, tuple[int, int]] = {}
    print(",".join(HostSample._fields))
    while True:
        process_ticks = dict.fromkeys(find_node_processes(), (0, 0)) | process_ticks
        for _ in range(SAMPLES_PER_PROCESS_SEARCH):
            time.sleep(1 - time.time() % 1)
            print(",".join(map(str, read_sample(interface, process_ticks))), flush=True)


if __name__ == "__main__":
    main()
