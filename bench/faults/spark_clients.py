"""Willow and Spark change one table of a REST catalog concurrently."""

import re
import threading
from collections.abc import Callable
from itertools import count
from typing import Any

from faults.rest_client import RefusedError, RestClient
from faults.table_clients import TableClients

SPARK_WRITER = 1
MAX_CONFLICT_COUNT = 100
# The library's validation failures. Willow must itself retry a commit that has only lost the race for the branch.
CONFLICT = (
    "Found (new )?conflicting|Missing required files|Cannot determine history"
    "|Cannot commit, (found new|missing data files)"
)
WILLOW_CONFLICT = re.compile(rf"Iceberg table lake\.db\.shared_\w+: ({CONFLICT})")
# Spark gives up after four lost races, and fails if Willow has expired the snapshot that it reads.
SPARK_CONFLICT = re.compile(rf"{CONFLICT}|CommitFailedException|(exceptions\.|File)NotFoundException")
SKIPPED_JOB = re.compile(r"whose job (\d+) ended as (?:failed|skipped)")


class SparkClients(TableClients):
    """A statement that fails for a conflict must have no effect, so it is repeated."""

    partition_column = "writer"

    def __init__(self, client: RestClient, stop_event: threading.Event, seed: int, spark: Any) -> None:
        super().__init__(client, stop_event, "lake.db.shared_", lambda _: "", seed)
        self.spark = spark

    def execute_change(self, writer: int, sql: str, request_id: str) -> None:
        if writer == SPARK_WRITER:
            self.retry_conflicts("spark", lambda _: self.spark.sql(sql).collect())
        else:
            self.retry_conflicts("willow", lambda attempt: self.client.execute_sql(sql, f"{request_id}-{attempt}"))

    def execute_maintenance(self, sql: str) -> None:
        self.retry_conflicts("maintenance", lambda _: self.client.execute_sql(sql))

    def is_conflict(self, kind: str, message: str) -> bool:
        """A skipped job counts only if the job that it depends on has failed for a conflict."""
        while skipped := SKIPPED_JOB.search(message):
            message = self.client.send_request(f"jobs/{skipped[1]}")["status"]["error"]
        return (SPARK_CONFLICT if kind == "spark" else WILLOW_CONFLICT).search(message) is not None

    def retry_conflicts(self, kind: str, run_attempt: Callable[[int], object]) -> None:
        error_type = Exception if kind == "spark" else RefusedError
        for attempt in count():
            try:
                run_attempt(attempt)
            except error_type as error:
                if attempt == MAX_CONFLICT_COUNT or not self.is_conflict(kind, str(error)):
                    raise
                self.history.record_event("conflict", kind=kind, message=str(error)[:300])
            else:
                self.history.record_event("shared-commit", kind=kind)
                return
