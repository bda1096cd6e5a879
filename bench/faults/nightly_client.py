"""Runs a workload repeatedly and records a digest of every output."""

import shutil
import tempfile
import threading
import zlib
from collections.abc import Iterator
from dataclasses import astuple
from itertools import count
from pathlib import Path
from typing import IO, Any

import duckdb

from engines.willow_cluster import ClusterClient
from faults.history import History
from faults.rest_client import RestClient
from harness.workload import IDENTIFIER, Job, list_jobs
from verification.comparison import compute_digest, is_floating_point, read_columns
from verification.row_order import compute_order_hash, find_sort_keys

RUN_TIMEOUT_SECONDS = 420
# The cluster hashes larger tables itself, or it would be idle while the client reads them.
MAX_STREAMED_ROW_COUNT = 250_000
# JSON delimits the values but truncates timestamps to milliseconds; the cast keeps their microseconds.
ROW_CHECKSUM = "crc32(to_json(struct(*)) || CAST(struct(*) AS STRING))"


def digest_lines(response: IO[bytes]) -> list[int]:
    line_count, checksum, remainder = 0, 0, b""
    while chunk := response.read(1 << 20):
        *lines, remainder = (remainder + chunk).split(b"\n")
        line_count += len(lines)
        checksum += sum(map(zlib.crc32, lines))
    return [line_count, checksum]


class NightlyClient:
    """Each round has its own table names. Round 0 is the undisturbed one."""

    def __init__(
        self, cluster: ClusterClient, client: RestClient, workload: Path, directory: Path, shares_file_system: bool
    ) -> None:
        self.cluster = cluster
        self.client = client
        self.history = client.history
        self.jobs = list_jobs(workload)
        self.directory = directory
        self.shares_file_system = shares_file_system
        self.round_indexes = count()

    def run_rounds(self, stop_event: threading.Event, delay_seconds: float) -> None:
        stop_event.wait(delay_seconds)
        while not stop_event.is_set():
            round_index, _ = self.run_round()
            self.record_outputs(round_index)
            self.drop_outputs(round_index)

    def run_round(self) -> tuple[int, dict[str, Any]]:
        """Run all jobs with `willow run`; return the round's index and report."""
        round_index = next(self.round_indexes)
        names = {job.name: f"{job.name}_r{round_index}" for job in self.jobs}
        with tempfile.TemporaryDirectory(dir=self.directory) as jobs_directory:
            for job in self.jobs:
                sql = IDENTIFIER.sub(lambda match: names.get(match[0], match[0]), job.sql)
                Path(jobs_directory, f"{job.name}.sql").write_text(sql)
            report = self.cluster.run_jobs(Path(jobs_directory), timeout_seconds=RUN_TIMEOUT_SECONDS)
        self.history.record_event("report", round=round_index, report=report)
        return round_index, report

    def record_outputs(self, round_index: int) -> None:
        for job in self.jobs:
            digest = self.compute_table_digest(job, f"{job.name}_r{round_index}")
            self.history.record_event("output", round=round_index, job=job.name, digest=digest)

    def drop_outputs(self, round_index: int) -> None:
        for job in self.jobs:
            self.client.execute_sql(f"DROP TABLE {job.name}_r{round_index}")

    def compute_table_digest(self, job: Job, table: str) -> list[int]:
        if not self.shares_file_system:
            order_digest = [self.compute_remote_order_digest(table)] if find_sort_keys(job.query) else []
            return self.compute_remote_digest(table) + order_digest
        directory = self.client.retry_while_unavailable(lambda: self.export_table(table))
        with duckdb.connect(config={"threads": 2}) as connection:
            digest = list(astuple(compute_digest(connection, directory)))
            if find_sort_keys(job.query):
                # Ties must keep their order too, so every exact column counts as a key.
                columns = read_columns(connection, directory)
                keys = [column[0].lower() for column in columns if not is_floating_point(column)]
                digest.append(compute_order_hash(connection, directory, keys))
        # An abandoned attempt may still be writing its own subdirectory.
        shutil.rmtree(directory.parent, ignore_errors=True)
        return digest

    def compute_remote_digest(self, table: str) -> list[int]:
        """Return the row count and the sum of the rows' checksums."""
        if self.client.send_request(f"tables/{table}")["row_count"] <= MAX_STREAMED_ROW_COUNT:
            return list(self.client.execute_sql(f"SELECT * FROM {table}", reader=digest_lines))
        [digest] = self.client.execute_sql(f"SELECT count(*), sum({ROW_CHECKSUM}) FROM {table}")
        return list(digest)

    def compute_remote_order_digest(self, table: str) -> int:
        """Hash a sample of the rows, chosen by content, in the order in which a plain scan returns them."""
        stride = 1 + self.client.send_request(f"tables/{table}")["row_count"] // MAX_STREAMED_ROW_COUNT
        query = f"SELECT {ROW_CHECKSUM} AS checksum FROM {table} WHERE {ROW_CHECKSUM} % {stride} = 0"
        return int(self.client.execute_sql(query, reader=lambda response: zlib.crc32(response.read())))

    def export_table(self, table: str) -> Path:
        (self.directory / table).mkdir(exist_ok=True)
        directory = tempfile.mkdtemp(dir=self.directory / table)
        self.client.send_once("exports", {"name": table, "directory": directory})
        return Path(directory)


def check_rounds(history: History) -> Iterator[str]:
    for event in history.list_events("report"):
        for job in event["report"]["jobs"]:
            if job["state"] != "committed":
                yield f"P4: job {job['name']} is {job['state']}: {job.get('error')}"
        for worker in event["report"]["workers"]:
            if worker["peak_granted_bytes"] > worker["pool_bytes"]:
                yield f"P1: granted memory exceeds the pool: {worker}"
    expected_digests: dict[str, list[int]] = {}
    for output in history.list_events("output"):
        expected = expected_digests.setdefault(output["job"], output["digest"])
        if output["digest"] != expected:
            yield f"P2: {output['job']} of round {output['round']} has digest {output['digest']}, expected {expected}"
