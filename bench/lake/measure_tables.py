"""Measure concurrent backfills, and the scan of a table of many small appends.

Run from bench/ as `python -m lake.measure_tables`.
"""

import argparse
import statistics
import time
from pathlib import Path

from engines.willow_cluster import WillowCluster
from lake.services import create_cluster, start_catalog

ROWS = "SELECT id, id % 1000 AS k, concat('user', id * 7919 % 100003) AS s FROM range({}, {})"
ROWS_PER_APPEND = 100


def run_statements(
    willow: WillowCluster, directory: Path, statements: list[str]
) -> tuple[float, list[dict[str, float]]]:
    directory.mkdir()
    for index, statement in enumerate(statements):
        (directory / f"{index:05}.sql").write_text(statement)
    start = time.monotonic()
    jobs = willow.run_jobs(directory)["jobs"]
    assert all(job["state"] == "committed" for job in jobs), jobs
    return time.monotonic() - start, jobs


def measure_backfills(willow: WillowCluster, directory: Path, table: str) -> None:
    willow.query_rows(f"CREATE TABLE {table} (id BIGINT, k BIGINT, s STRING, day DATE) PARTITIONED BY (day)")
    insert = f"INSERT OVERWRITE {table} PARTITION (day = '2026-01-0{{}}') " + ROWS.format(0, 2_000_000)
    _, jobs = run_statements(willow, directory / f"backfill-{table}", [insert.format(day) for day in range(1, 8)])
    last_start = max(job["queued_seconds"] for job in jobs)
    first_end = min(job["queued_seconds"] + job["seconds"] for job in jobs)
    print(f"{table}: the last of 7 backfills started at {last_start:.2f} s, and the first ended at {first_end:.2f} s")


def measure_appends(willow: WillowCluster, directory: Path, table: str, append_count: int) -> None:
    willow.query_rows(f"CREATE TABLE {table} (id BIGINT, k BIGINT, s STRING)")
    willow.query_rows(f"CREATE TABLE {table}_once AS " + ROWS.format(0, append_count * ROWS_PER_APPEND))
    inserts = [
        f"INSERT INTO {table} " + ROWS.format(index * ROWS_PER_APPEND, (index + 1) * ROWS_PER_APPEND)
        for index in range(append_count)
    ]
    seconds, _ = run_statements(willow, directory / f"appends-{table}", inserts)
    print(f"{table}: {append_count} appends took {seconds:.0f} s")
    # As a write, this waits for the compaction that the last append has started.
    willow.query_rows(f"ALTER TABLE {table} SET TBLPROPERTIES ('comment' = 'appended')")
    print(f"{table}: {willow.call_api(f'tables/{table}')['file_count']} files remain")
    times: dict[str, list[float]] = {table: [], f"{table}_once": []}
    results = []
    for _ in range(15):
        for name, samples in times.items():
            start = time.monotonic()
            results.append(willow.query_rows(f"SELECT sum(id), sum(k), max(s) FROM {name}"))
            samples.append(time.monotonic() - start)
    assert all(result == results[0] for result in results)
    for name, samples in times.items():
        print(f"{name}: scan median {statistics.median(samples):.3f} s, maximum {max(samples):.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="an empty scratch directory")
    parser.add_argument("--appends", type=int, default=10_000)
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    with start_catalog(directory / "warehouse") as uri, create_cluster(directory, uri, 1024, 2) as willow:
        for table in ("days", "lake.db.days"):
            measure_backfills(willow, directory, table)
        measure_appends(willow, directory, "events", arguments.appends)


if __name__ == "__main__":
    main()
