"""Willow and Spark change one table of a REST catalog concurrently."""

import threading
from collections.abc import Callable
from itertools import count
from typing import Any

from faults.rest_client import RefusedError, RestClient
from faults.table_clients import TableClients

SPARK_WRITER = 1
MAX_CONFLICT_COUNT = 100
# How Iceberg's library reports a conflict. Spark also fails if Willow has expired the snapshot that it reads.
CONFLICT_MESSAGES = (
    "conflicting",
    "Missing required files",
    "Cannot commit",
    "Cannot determine history",
    "Requirement failed",
    "ended as failed",  # The job was skipped for the conflict of an earlier one.
)
EXPIRY_MESSAGES = ("does not exist", "NotFoundException")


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

    def retry_conflicts(self, kind: str, run_attempt: Callable[[int], object]) -> None:
        error_type = Exception if kind == "spark" else RefusedError
        messages = CONFLICT_MESSAGES + (EXPIRY_MESSAGES if kind == "spark" else ())
        for attempt in count():
            try:
                run_attempt(attempt)
            except error_type as error:
                if attempt == MAX_CONFLICT_COUNT or not any(message in str(error) for message in messages):
                    raise
                self.history.record_event("conflict", kind=kind, message=str(error)[:300])
            else:
                self.history.record_event("shared-commit", kind=kind)
                return
