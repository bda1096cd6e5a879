"""Execute workload jobs with DuckDB."""

import shutil
from pathlib import Path
from typing import Any, Protocol

import duckdb

from harness.workload import Job, list_tables


class Rows(Protocol):
    def fetchall(self) -> list[tuple[Any, ...]]: ...


class Connection(Protocol):
    """A connection of the Python package or of duckdb_library."""

    def execute(self, query: str, /) -> Rows: ...

    def interrupt(self) -> None: ...


def quote_literal(value: object) -> str:
    return "'" + str(value).replace("'", "''") + "'"


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def build_parquet_scan(directory: Path) -> str:
    return f"read_parquet({quote_literal(directory / '*.parquet')}, hive_partitioning = false)"


def describe_columns(connection: Connection, query: str) -> list[tuple[str, str]]:
    """Return the (name, type) of each result column of `query`."""
    return [(row[0], row[1]) for row in connection.execute(f"DESCRIBE {query}").fetchall()]


def create_view(connection: Connection, name: str, directory: Path) -> None:
    connection.execute(f"CREATE OR REPLACE VIEW {quote_identifier(name)} AS FROM {build_parquet_scan(directory)}")


def open_database(
    workload_directory: Path, spill_directory: Path, memory_limit: str, thread_count: int | None
) -> duckdb.DuckDBPyConnection:
    """Return a connection to an in-memory database with one view per input table."""
    connection = duckdb.connect()
    connection.execute("SET enable_progress_bar = false")
    configure_database(connection, workload_directory, spill_directory, memory_limit, thread_count)
    return connection


def configure_database(
    connection: Connection, workload_directory: Path, spill_directory: Path, memory_limit: str, thread_count: int | None
) -> None:
    settings = {
        "autoinstall_known_extensions": False,
        "default_null_order": "nulls_first_on_asc_last_on_desc",  # As in Spark.
        "memory_limit": memory_limit,
        "temp_directory": spill_directory,
        "preserve_insertion_order": False,  # An explicit ORDER BY still applies.
        "threads": thread_count,
        "TimeZone": "UTC",
    }
    for key, value in settings.items():
        if value is not None:
            connection.execute(f"SET GLOBAL {key} = {quote_literal(value)}")
    # Spark's spellings in query_shapes.sql.
    connection.execute("CREATE MACRO explode(items) AS unnest(items)")
    connection.execute("CREATE MACRO date_format(t, p) AS strftime(t, replace(p, 'yyyy-MM-dd HH', '%Y-%m-%d %H'))")
    for table, directory in list_tables(workload_directory).items():
        create_view(connection, table, directory)


def write_job_output(connection: Connection, job: Job, job_directory: Path) -> None:
    """Write the result of `job` to the new `job_directory` and register it as a view."""
    # DuckDB writes HUGEINT, the type of an integer SUM, to Parquet as DOUBLE unless it is cast.
    projection = ", ".join(
        f"CAST({quote_identifier(name)} AS BIGINT) AS {quote_identifier(name)}"
        if column_type == "HUGEINT"
        else quote_identifier(name)
        for name, column_type in describe_columns(connection, job.query)
    )
    job_directory.mkdir(parents=True)
    path = quote_literal(job_directory / "part-00000.parquet")
    try:
        connection.execute(f"COPY (SELECT {projection} FROM ({job.query})) TO {path} (COMPRESSION snappy)")
    except duckdb.Error:
        shutil.rmtree(job_directory)
        raise
    create_view(connection, job.name, job_directory)
