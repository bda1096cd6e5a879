"""Query results and exports through the command line: each is complete, or fails and says so."""

import shutil
import threading
import time
import zlib
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from pathlib import Path

import duckdb

from engines.duckdb_engine import build_parquet_scan
from engines.willow_cluster import ClusterClient
from faults.history import Event, History, list_coordinator_faults
from faults.rest_client import RestClient

SAMPLE_QUERY = "SELECT event_id, md5(CAST(event_id AS STRING)) AS hash FROM events WHERE event_id % 20 = 0"
COMMAND_TIMEOUT_SECONDS = 300
MARKER_PREFIX = "part-incomplete-"
# A frozen coordinator may resume an export that another has completed, so directories are checked again later.
RETAINED_EXPORT_COUNT = 15


class Downloader:
    """The first result and the first export are undisturbed."""

    def __init__(self, cluster: ClusterClient, client: RestClient, export_directory: Path | None) -> None:
        self.cluster = cluster
        self.history = client.history
        self.export_directory = export_directory
        self.export_indexes = count()
        self.completed_exports: deque[Path] = deque()
        client.execute_sql(f"CREATE TABLE sample AS {SAMPLE_QUERY}")
        self.download_once()

    def run_downloads(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(1):
            self.download_once()
            self.recheck_exports(RETAINED_EXPORT_COUNT)
        self.recheck_exports(0)

    def download_once(self) -> None:
        output, outcome = self.run_command("sql", "--format", "csv", f"{SAMPLE_QUERY} ORDER BY hash")
        self.history.record_event("result", **outcome, content=[len(output), zlib.crc32(output.encode())])
        if self.export_directory is not None:
            directory = self.export_directory / f"sample-{next(self.export_indexes)}"
            _, outcome = self.run_command("table", "export", "sample", directory)
            self.history.record_event("export", **outcome, **describe_export(directory))
            if outcome["exit_code"] == 0:
                self.completed_exports.append(directory)

    def run_command(self, *arguments: object) -> tuple[str, Event]:
        start_time = time.time()
        result = self.cluster.run_command(*arguments, check=False, timeout_seconds=COMMAND_TIMEOUT_SECONDS)
        return result.stdout, {"start_time": start_time, "exit_code": result.returncode, "error": result.stderr[-400:]}

    def recheck_exports(self, retained_count: int) -> None:
        while len(self.completed_exports) > retained_count:
            directory = self.completed_exports.popleft()
            self.history.record_event("export", exit_code=0, **describe_export(directory))
            shutil.rmtree(directory)


def checksum_files(directory: Path) -> dict[str, int]:
    return {path.name: zlib.crc32(path.read_bytes()) for path in directory.glob("[!._]*")}


def describe_export(directory: Path) -> Event:
    """The job of a failed command may still be moving files, so repeat until the listing encloses the rows."""
    while True:
        with suppress(FileNotFoundError):
            files, content = checksum_files(directory), digest_rows(directory)
            if files == checksum_files(directory):
                return {"directory": directory.name, "files": files, "content": content}


def digest_rows(directory: Path) -> list[int] | str:
    """Return the count and an order-dependent hash of the rows that an outside reader sees."""
    if not any(directory.glob("*.parquet")):
        return "empty"
    rows = f"SELECT row_number() OVER () AS position, * FROM {build_parquet_scan(directory)}"
    try:
        with duckdb.connect(config={"threads": 1}) as connection:
            return list(connection.execute(f"SELECT count(*), bit_xor(hash(r)) FROM ({rows}) AS r").fetchall()[0])
    except duckdb.Error:
        return "unreadable"


def check_downloads(history: History) -> Iterator[str]:
    for event_type in ("result", "export"):
        events = history.list_events(event_type)
        for event in events:
            if event["exit_code"] == 0 and event["content"] != events[0]["content"]:
                yield f"P2: expected the content {events[0]['content']}: {event}"
            if event["exit_code"] != 0 and not list_coordinator_faults(history, event):
                yield f"P4: the command failed although no coordinator did: {event}"
    yield from check_export_files(history.list_events("export"))


def check_export_files(exports: list[Event]) -> Iterator[str]:
    """File boundaries differ between exports, so bytes are compared only with the directory's own first listing."""
    first_listings: dict[str, dict[str, int]] = {}
    for export in exports:
        files = export["files"]
        if export["exit_code"] == 0:
            if files != first_listings.setdefault(export["directory"], files):
                yield f"P2: the files of an acknowledged export changed: {export}"
            if not all(name.endswith(".parquet") for name in files):
                yield f"P2: an export has a file that is not Parquet: {export}"
        elif files and export["content"] != exports[0]["content"]:
            if not any(name.startswith(MARKER_PREFIX) for name in files):
                yield f"P2: a partial export has no marker: {export}"
            elif export["content"] != "unreadable":
                yield f"P2: a reader sees part of an export: {export}"
