"""Concurrent writers and readers of one table, and the check that their history is linearizable.

Each writer commits versions 1, 2, ... in turn. A version adds one batch of rows, from several files. Most
do so by INSERT. Every fourth replaces the whole table, keeping the other writers' rows and dropping its own
older batches. So a writer's rows are a function of its newest version, and a lost, repeated or partial
commit shows in the next read.
"""

import random
import threading
import time
from bisect import bisect_left
from collections.abc import Iterator
from functools import partial
from itertools import accumulate
from pathlib import Path

from faults.history import Event, History
from faults.rest_client import RefusedError, RestClient

JOB_HISTORY_LENGTH = 25_000  # No report may expire before this many jobs have finished.
S3_BUCKET = "ledger"
# The name and the storage clause of each kind of table.
TABLE_KINDS = {
    "managed": ("ledger", ""),
    "iceberg": ("lake.db.ledger", ""),
    "directory": ("ledger_files", "USING parquet LOCATION '{directory}'"),
    "s3-directory": ("ledger_files", f"USING parquet LOCATION 's3://{S3_BUCKET}/table'"),
    "s3-iceberg": ("ledger_files", f"USING iceberg LOCATION 's3://{S3_BUCKET}/table'"),
}
WRITER_COUNT = 3
REPLACE_INTERVAL = 4
BATCH_SOURCE = "FROM events WHERE event_id % 500 = 0"


def build_batch_query(writer: int, version: int) -> str:
    return f"SELECT {writer} AS writer, {version} AS batch, event_id {BATCH_SOURCE}"


def build_statement(table: str, writer: int, version: int) -> str:
    batch = build_batch_query(writer, version)
    if version % REPLACE_INTERVAL == 0:
        prefix = "CREATE OR REPLACE TABLE ledger AS" if table == "ledger" else f"INSERT OVERWRITE {table}"
        return f"{prefix} SELECT * FROM {table} WHERE writer <> {writer} UNION ALL {batch}"
    return f"INSERT INTO {table} {batch}"


class Ledger:
    def __init__(self, client: RestClient, history: History, stop_event: threading.Event, kind: str) -> None:
        self.table, self.storage_clause = TABLE_KINDS[kind]
        self.client = client
        self.history = history
        self.stop_event = stop_event

    def create_table(self, directory: Path) -> None:
        [totals] = self.client.execute_sql(f"SELECT count(*), sum(event_id) {BATCH_SOURCE}")
        self.history.record_event("batch", totals=totals)
        batches = " UNION ALL ".join(build_batch_query(writer, 0) for writer in range(WRITER_COUNT))
        storage = self.storage_clause.format(directory=directory)
        self.client.execute_sql(f"CREATE TABLE {self.table} {storage} AS {batches}")

    def submit_version(self, writer: int, version: int) -> None:
        request_id, sql = f"ledger-{writer}-{version}", build_statement(self.table, writer, version)
        if writer == 0:
            self.client.execute_sql(sql, request_id)
            return
        self.client.send_request("runs", {"id": request_id, "priority": 10, "jobs": [{"name": "ledger", "sql": sql}]})
        # The submission is acknowledged: from here on, "not found" is a final error that fails the test.
        [job] = self.client.wait_for_run(request_id)["jobs"]
        if job["state"] != "committed":
            raise RuntimeError(f"run {request_id} did not commit: {job}")

    def repeat_version(self, writer: int, version: int) -> None:
        """A run that has left the job history, even during this call, must be refused as already finished."""
        try:
            self.submit_version(writer, version)
        except RefusedError as error:
            if "its report has expired" not in str(error) or not self.is_refused_as_expired(writer, version):
                raise

    def is_refused_as_expired(self, writer: int, version: int) -> bool:
        if max(int(job["id"]) for job in self.client.send_request("jobs")) <= JOB_HISTORY_LENGTH:
            return False
        try:
            self.submit_version(writer, version)
        except RefusedError as error:
            return "has already finished, and its report has expired" in str(error)
        return False

    def run_writer(self, writer: int, generator: random.Random) -> None:
        version = 0
        while not self.stop_event.wait(generator.uniform(0, 0.5)):
            version += 1
            start_time = time.time()
            # A concurrent request repeats the id of this version or of any earlier one.
            repeated_version = generator.choice([version, generator.randint(1, version)])
            repetition = self.history.start_thread(partial(self.repeat_version, writer, repeated_version))
            self.submit_version(writer, version)
            self.history.record_event("write", start_time=start_time, writer=writer, version=version)
            repetition.join()

    def read_table(self) -> None:
        start_time = time.time()
        rows = self.client.execute_sql(f"SELECT writer, batch, count(*), sum(event_id) FROM {self.table} GROUP BY 1, 2")
        self.history.record_event("read", start_time=start_time, rows=sorted(rows))

    def run_reader(self) -> None:
        while not self.stop_event.wait(0.2):
            self.read_table()


def get_version(read: Event, writer: int) -> int:
    return max((int(row[1]) for row in read["rows"] if row[0] == writer), default=0)


def check_ledger(history: History) -> Iterator[str]:
    """Yield a message for each read that no linearizable table could have returned."""
    reads = history.list_events("read")
    if not reads:
        yield "the ledger was never read"
        return
    totals = history.list_events("batch")[0]["totals"]
    for writer in range(WRITER_COUNT):
        writes = [write for write in history.list_events("write") if write["writer"] == writer]
        start_times = {write["version"]: write["start_time"] for write in writes}
        observations = [(0.0, 0), *((write["time"], write["version"]) for write in writes)]
        observations = sorted(observations + [(read["time"], get_version(read, writer)) for read in reads])
        newest_versions = list(accumulate((version for _, version in observations), max))
        for read in reads:
            version = get_version(read, writer)
            prefix = f"P2: the read at {read['time']:.3f} saw version {version} of writer {writer}"
            batches = range(version - version % REPLACE_INTERVAL, version + 1)
            expected = [[writer, batch, *totals] for batch in batches]
            actual = [row for row in read["rows"] if row[0] == writer]
            if actual != expected:
                yield f"{prefix} with rows {actual}, expected {expected}"
            minimum_version = newest_versions[bisect_left(observations, (read["start_time"], 0)) - 1]
            if version < minimum_version:
                yield f"{prefix}, but version {minimum_version} was acknowledged or read before it started"
            if start_times.get(version, 0) > read["time"]:
                yield f"{prefix} before it was submitted"
