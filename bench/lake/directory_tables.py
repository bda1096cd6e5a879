"""Time one day of a large directory table against that day alone, and run concurrent scans of all its files.

    python -m lake.directory_tables --launcher ../bin/willow --directory DIR --days 365 --files-per-day 800 --jobs 8

The files are hard links to a few Parquet files of 20 rows, so they take little space.
"""

import argparse
import json
import re
import shutil
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from engines.willow_cluster import ClusterSettings, WillowCluster
from faults.history import History
from faults.rest_client import RestClient

ROWS_PER_FILE = 20


def generate_table(root: Path, day_count: int, file_count: int) -> None:
    for day in range(day_count):
        directory = root / f"day={day}"
        directory.mkdir(parents=True)
        source = directory / "first.parquet"
        duckdb.execute(f"COPY (SELECT range AS n FROM range({ROWS_PER_FILE})) TO '{source}'")
        for index in range(1, file_count):
            path = directory / f"part-{index:05}-{uuid.uuid4()}.parquet"
            # A file system allows about 65,000 links to a file.
            if index % 60_000 == 0:
                source = Path(shutil.copy(source, path))
            else:
                path.hardlink_to(source)


def time_query(client: RestClient, sql: str, expected_count: int) -> float:
    start_time = time.monotonic()
    rows = client.execute_sql(sql)
    if int(rows[0][0]) != expected_count:
        raise RuntimeError(f"{sql} returned {rows}, expected {expected_count}")
    return round(time.monotonic() - start_time, 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--files-per-day", type=int, default=800)
    parser.add_argument("--jobs", type=int, default=0, help="concurrent scans of the whole table")
    arguments = parser.parse_args()
    root = arguments.directory.resolve()
    if not (root / "table").exists():
        generate_table(root / "table", arguments.days, arguments.files_per_day)
    shutil.rmtree(root / "cluster", ignore_errors=True)
    settings = ClusterSettings(worker_count=2, worker_memory_mib=256, worker_core_count=2, coordinator_count=1)
    with WillowCluster(arguments.launcher, root / "cluster", settings, [root / "table"]) as cluster:
        client = RestClient(cluster.directory, History(root / "history.jsonl"))
        day, day_rows = arguments.days // 3, arguments.files_per_day * ROWS_PER_FILE
        start_time = time.monotonic()
        cluster.run_command("table", "attach", "whole", root / "table")
        print(json.dumps({"attach_seconds": round(time.monotonic() - start_time, 1)}), flush=True)
        cluster.run_command("table", "attach", "alone", root / f"table/day={day}")
        queries = {
            "alone": "SELECT count(n) FROM alone",
            "table": f"SELECT count(n) FROM whole WHERE day = {day}",
            "path": f"SELECT count(n) FROM parquet.`{root}/table` WHERE day = {day}",
        }
        rounds = [{name: time_query(client, sql, day_rows) for name, sql in queries.items()} for _ in range(8)]
        print(json.dumps({name: [times[name] for times in rounds] for name in queries}), flush=True)
        with ThreadPoolExecutor(8) as executor:
            days = [executor.submit(time_query, client, queries["table"], day_rows) for _ in range(8)]
            seconds = []
            while not all(query.done() for query in days):
                seconds.append(time_query(client, "SELECT 1", 1))
        print(json.dumps({"eight_days": [query.result() for query in days], "slowest_select_1": max(seconds)}))
        if arguments.jobs:
            jobs = [
                {"name": f"c{index}", "sql": f"CREATE TABLE c{index} AS SELECT count(n) AS n FROM whole"}
                for index in range(arguments.jobs)
            ]
            start_time = time.monotonic()
            client.send_request("runs", {"id": "scans", "jobs": jobs})
            client.wait_for_run("scans")
            scan_seconds = round(time.monotonic() - start_time, 1)
            for index in range(arguments.jobs):
                time_query(client, f"SELECT n FROM c{index}", day_rows * arguments.days)
            heap_log = (cluster.directory / "nodes/coordinator-1/heap.log").read_text()
            heap_megabytes = max(map(int, re.findall(r"->(\d+)M", heap_log)), default=0)
            print(json.dumps({"scan_seconds": scan_seconds, "coordinator_heap_after_gc_mb": heap_megabytes}))


if __name__ == "__main__":
    main()
