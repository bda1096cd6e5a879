"""Samples each node's resources, and checks memory limits, process exits and stored copies."""

import os
import re
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from engines.willow_cluster import read_peak_rss_bytes
from faults.deployment import Deployment, Node
from faults.history import History, wait_until
from faults.rest_client import RestClient, UnavailableError

SAMPLE_INTERVAL_SECONDS = 2


def measure_disk_bytes(directory: Path) -> int:
    total_bytes = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                total_bytes += os.stat(os.path.join(parent, name)).st_blocks * 512
    return total_bytes


def measure_overhead_bytes(pid: int) -> int:
    """Return the resident bytes outside the pool, which is the only unreserved mapping with huge page advice."""
    mappings = re.findall(r"^Rss: +(\d+) kB.*?^VmFlags:([^\n]*)", Path(f"/proc/{pid}/smaps").read_text(), re.M | re.S)
    return sum(int(kilobytes) << 10 for kilobytes, flags in mappings if not re.search(r" nr.* (hg|nh)", flags))


def read_heap_after_collection_bytes(node: Node) -> int | None:
    with suppress(FileNotFoundError):  # The JVM creates and rotates the file.
        if sizes := re.findall(rb"->(\d+)M", (node.log_directory / "heap.log").read_bytes()[-2000:]):
            return int(sizes[-1]) << 20
    return None


def sample_node(node: Node, history: History) -> None:
    pid = node.pid
    if pid is None:
        return
    try:
        process = psutil.Process(pid)
        history.record_event(
            "sample",
            node=node.id,
            pid=pid,
            limit_bytes=node.host.settings.worker_memory_mib << 20 if node.is_worker else None,
            peak_rss_bytes=read_peak_rss_bytes(pid),
            rss_bytes=process.memory_info().rss,
            overhead_bytes=measure_overhead_bytes(pid) if node.is_worker else None,
            heap_bytes=read_heap_after_collection_bytes(node),
            descriptor_count=process.num_fds(),
            thread_count=process.num_threads(),
            disk_bytes=measure_disk_bytes(node.data_directory) + measure_disk_bytes(node.log_directory / "tmp"),
        )
    except (psutil.Error, OSError) as error:
        if node.pid == pid:
            raise RuntimeError(
                f"{node.id} (pid {pid}) exited or restarted by itself; see {node.log_directory}"
            ) from error


def sample_resources(deployment: Deployment, client: RestClient, stop_event: threading.Event) -> None:
    while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
        for node in deployment.nodes:
            sample_node(node, client.history)
        with suppress(UnavailableError):
            for status in client.send_once("cluster")["nodes"]:
                if status.get("load") and status["load"]["watchdog_report_count"] > 0:
                    client.history.record_event("watchdog", node=status["id"])


def check_resources(history: History) -> Iterator[str]:
    for sample in {sample["pid"]: sample for sample in history.list_events("sample")}.values():
        if sample["limit_bytes"] is not None and sample["peak_rss_bytes"] > sample["limit_bytes"]:
            yield f"P1: the resident size exceeds the limit: {sample}"
    for node_id in {event["node"] for event in history.list_events("watchdog")}:
        yield f"P4: the watchdog of {node_id} reported a stall"


def wait_for_exact_storage(deployment: Deployment, client: RestClient) -> None:
    """Wait until the disks hold the catalog's files, each with all its copies, and no other file."""
    file_count = sum(table["file_count"] for table in client.send_request("tables") if table["kind"] == "stored")
    copy_count = min(3, len(deployment.list_workers()))

    def count_copies() -> Counter[str]:
        return Counter(path.name for node in deployment.list_workers() for path in node.list_blocks())

    def is_exact() -> bool:
        counts = count_copies()
        return len(counts) == file_count and min(counts.values()) >= copy_count

    try:
        wait_until(is_exact, f"the disks to hold exactly {file_count} files, with {copy_count} copies each")
    except TimeoutError as error:
        counts = count_copies()
        lacking = [name for name, count in counts.items() if count < copy_count]
        raise TimeoutError(f"{error}; they hold {len(counts)}, and these lack a copy: {lacking[:10]}") from error


def count_checksum_failures(deployment: Deployment) -> Counter[str]:
    """Count the log messages that report corruption, which shows that the flipped bits hit live data."""
    return Counter(
        re.sub(r"\S*\d\S*", "N", line.split(": ", 1)[-1])
        for node in deployment.nodes
        for path in node.log_directory.glob("*.log")
        for line in path.read_text(errors="replace").splitlines()
        if "checksum" in line
    )
