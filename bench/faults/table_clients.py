"""Clients that change tables in every way that SQL offers, and compare each read with a serial model."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from itertools import count
from typing import Any

from faults.history import History
from faults.rest_client import RestClient

ROW_COUNT = 3000
WRITER_COUNT = 2
DAY_COUNT = 6
MODULUS = 1_000_003
BACKFILL_JOB_COUNT = 8
# Its cost per row makes tasks end early, and its floating-point sum reveals a lost or repeated row.
EXPENSIVE_QUERY = (
    "SELECT id % 5000 AS bucket, count(*) AS row_count, sum(crc32(sha2(repeat(CAST(id AS STRING), 150), 256)) / 7) AS"
    " total FROM range(600000) GROUP BY 1"
)


def run_jobs(client: RestClient, run_id: str, statements: list[str], **options: object) -> list[dict[str, Any]]:
    jobs = [{"name": f"job_{index}", "sql": sql} for index, sql in enumerate(statements)]
    client.send_request("runs", {"id": run_id, "jobs": jobs, **options})
    return list(client.wait_for_run(run_id)["jobs"])


def commit_jobs(client: RestClient, run_id: str, statements: list[str], **options: object) -> None:
    for job in run_jobs(client, run_id, statements, **options):
        if job["state"] != "committed":
            raise RuntimeError(f"P4: a job of run {run_id} did not commit: {job}")


def compute_digest(rows: dict[int, int]) -> list[int]:
    return [len(rows), sum(rows.values()), sum(row_id * amount for row_id, amount in rows.items())]


def change_rows(table: str, writer: int, version: int, rows: dict[int, int], generator: random.Random) -> str:
    """Apply a random statement to `rows`, which maps id to amount, and return its SQL. Most are not idempotent."""
    kind, remainder = generator.choice(["update", "delete", "merge", "merge", "insert"]), generator.randrange(7)
    condition = f"WHERE writer = {writer} AND id % 7 = {remainder}"
    selected_ids = [row_id for row_id in rows if row_id % 7 == remainder]
    if kind == "update":
        rows.update({row_id: rows[row_id] + version for row_id in selected_ids})
        return f"UPDATE {table} SET amount = amount + {version} {condition}"
    if kind == "delete":
        for row_id in selected_ids:
            del rows[row_id]
        return f"DELETE FROM {table} {condition}"
    if kind == "insert":
        rows[ROW_COUNT + version] = version
        return f"INSERT INTO {table} VALUES ({writer}, {ROW_COUNT + version}, {version}, {version % 4})"
    for row_id in range(remainder, ROW_COUNT, 3):
        amount = rows.pop(row_id, 0)
        if amount == 0 or amount % 5 != 0:
            rows[row_id] = amount + version
    return (
        f"MERGE INTO {table} t USING (SELECT id FROM range({remainder}, {ROW_COUNT}, 3)) s"
        f" ON t.id = s.id AND t.writer = {writer} WHEN MATCHED AND t.amount % 5 = 0 THEN DELETE"
        f" WHEN MATCHED THEN UPDATE SET amount = t.amount + {version} WHEN NOT MATCHED THEN"
        f" INSERT (writer, id, amount, part) VALUES ({writer}, s.id, {version}, s.id % 4)"
    )


class TableClients:
    """The clients of one kind of table. `name_prefix` and `build_storage_clause` select that kind."""

    partition_column = "part"

    def __init__(
        self,
        client: RestClient,
        stop_event: threading.Event,
        name_prefix: str,
        build_storage_clause: Callable[[str], str],
        seed: int,
    ) -> None:
        self.client = client
        self.history = client.history
        self.stop_event = stop_event
        self.accounts, self.days = f"{name_prefix}accounts", f"{name_prefix}days"
        self.build_storage_clause = build_storage_clause
        self.seed = seed

    def create_table(self, table: str, partition_column: str, query: str) -> None:
        storage = self.build_storage_clause(table)
        self.client.execute_sql(f"CREATE TABLE {table} {storage} PARTITIONED BY ({partition_column}) AS {query}")

    def create_accounts(self) -> None:
        source = f"range({WRITER_COUNT}) w CROSS JOIN range({ROW_COUNT}) r"
        query = f"SELECT w.id AS writer, r.id, r.id + 1 AS amount, r.id % 4 AS part FROM {source}"
        self.create_table(self.accounts, self.partition_column, query)

    def execute_change(self, writer: int, sql: str, request_id: str) -> None:
        self.client.execute_sql(sql, request_id)

    def execute_maintenance(self, sql: str) -> None:
        self.client.execute_sql(sql)

    def run_row_writer(self, writer: int) -> None:
        generator = random.Random(f"{self.seed}-{self.accounts}-{writer}")
        rows = {row_id: row_id + 1 for row_id in range(ROW_COUNT)}
        fields = {"table": self.accounts, "writer": writer}
        self.history.record_event("row-change", **fields, digest=compute_digest(rows), start_time=0, end_time=0)
        for version in count(1):
            if self.stop_event.wait(0.1):
                return
            sql, start_time = change_rows(self.accounts, writer, version, rows, generator), time.time()
            self.execute_change(writer, sql, f"{self.accounts}-{writer}-{version}")
            times = {"start_time": start_time, "end_time": time.time()}
            self.history.record_event("row-change", **fields, digest=compute_digest(rows), **times, sql=sql)

    def read_accounts(self) -> None:
        start_time = time.time()
        query = f"SELECT writer, count(*), sum(amount), sum(id * amount) FROM {self.accounts} GROUP BY 1 ORDER BY 1"
        rows = self.client.execute_sql(query)
        self.history.record_event("row-read", table=self.accounts, start_time=start_time, rows=rows)

    def run_row_reader(self) -> None:
        while not self.stop_event.wait(0.3):
            self.read_accounts()

    def run_maintenance(self) -> None:
        while not self.stop_event.wait(3):
            for call in ("rewrite_data_files(table => '{}')", "expire_snapshots(table => '{}', older_than => now())"):
                self.execute_maintenance(f"CALL system.{call.format(self.accounts)}")
                self.history.record_event("maintenance", table=self.accounts)

    def run_backfills(self) -> None:
        """Each job overwrites one day from itself and another, so that any wrong order changes the amounts."""
        generator = random.Random(f"{self.seed}-{self.days}")
        source = f"range({DAY_COUNT}) d CROSS JOIN range({ROW_COUNT}) r"
        self.create_table(self.days, "day", f"SELECT r.id, d.id AS amount, CAST(d.id AS INT) AS day FROM {source}")
        amounts = list(range(DAY_COUNT))
        for run_index in count():
            if self.stop_event.is_set():
                return
            statements = []
            for _ in range(BACKFILL_JOB_COUNT):
                day, source_day = generator.randrange(DAY_COUNT), generator.randrange(DAY_COUNT)
                amounts[day] = (3 * amounts[day] + amounts[source_day] + 1) % MODULUS
                statements.append(
                    f"INSERT OVERWRITE {self.days} PARTITION (day = {day}) SELECT a.id, (3 * a.amount + b.amount + 1)"
                    f" % {MODULUS} FROM {self.days} a JOIN {self.days} b ON a.id = b.id"
                    f" WHERE a.day = {day} AND b.day = {source_day}"
                )
            commit_jobs(self.client, f"{self.days}-{run_index}", statements, queue="backfill")
            actual = self.client.execute_sql(f"SELECT day, amount, count(*) FROM {self.days} GROUP BY ALL ORDER BY 1")
            expected = [[day, amount, ROW_COUNT] for day, amount in enumerate(amounts)]
            self.history.record_event("comparison", kind=self.days, actual=actual, expected=expected)


def run_retries(client: RestClient, stop_event: threading.Event) -> None:
    """The second job fails until its statement is corrected. No retry may repeat a job that has committed."""
    client.execute_sql("CREATE TABLE retried (run INT, step INT)")
    for index in count():
        if stop_event.wait(0.5):
            return
        statements = [f"INSERT INTO retried SELECT {index}, {step} DIV id FROM range(1, 2)" for step in range(3)]
        failing = [statements[0], statements[1].replace("range(1, 2)", "range(1)"), statements[2]]
        states = [job["state"] for job in run_jobs(client, f"retried-{index}", failing)]
        for _ in range(2):
            commit_jobs(client, f"retried-{index}", statements, retry_failed=True)
        rows = client.execute_sql(f"SELECT step FROM retried WHERE run = {index} ORDER BY 1")
        expected = [["committed", "failed", "skipped"], [[0], [1], [2]]]
        client.history.record_event("comparison", kind="retry", actual=[states, rows], expected=expected)


def compute_expensive_digest(client: RestClient) -> Any:
    client.execute_sql(f"CREATE OR REPLACE TABLE expensive AS {EXPENSIVE_QUERY}")
    return client.execute_sql("SELECT sum(row_count), sum(hash(bucket, row_count, total)) FROM expensive")


def run_expensive_jobs(client: RestClient, stop_event: threading.Event, expected: Any) -> None:
    while not stop_event.wait(1):
        actual = compute_expensive_digest(client)
        client.history.record_event("comparison", kind="expensive", actual=actual, expected=expected)


def check_tables(history: History) -> Iterator[str]:
    for event in history.list_events("comparison"):
        if event["actual"] != event["expected"]:
            yield f"P2: {event}"
    changes = history.list_events("row-change")
    for read in history.list_events("row-read"):
        digests = {row[0]: row[1:] for row in read["rows"]}
        for writer in range(WRITER_COUNT):
            versions = [change for change in changes if (change["table"], change["writer"]) == (read["table"], writer)]
            first = sum(change["end_time"] < read["start_time"] for change in versions) - 1
            expected = [change["digest"] for change in versions[first:] if change["start_time"] < read["time"]]
            if digests.get(writer) not in expected:
                yield f"P2: expected one of the digests {expected} for writer {writer}: {read}"
