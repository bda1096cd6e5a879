"""Time scans and writes on local files and through s3_server.py, and disturb jobs with throttling and expired keys.

    python -m lake.s3_scans --launcher ../bin/willow --directory DIR [--only narrow,wide] [--disturb-seconds 120]

The first run generates the data in DIR. Each line has the seconds of every repetition, alternating between the two.
"""

import argparse
import json
import shutil
import sys
import time
import uuid
from pathlib import Path
from typing import Any

import duckdb

from engines.willow_cluster import ClusterSettings, WillowCluster
from faults.history import History, wait_until
from faults.rest_client import RestClient
from lake.s3_server import ServerSettings, run_server

WIDE_COLUMNS = [f"c{index}" for index in range(100)]
NARROW_COLUMNS = WIDE_COLUMNS[:8]
CREDENTIAL_SCRIPT = """#!/bin/sh
[ -e "$(dirname "$0")/.provider-down" ] && exit 1
end=$(($(date +%s) + 20))
echo '{"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "s", "SessionToken": "expires-'$end'",'
echo '"Expiration": "'$(date -u -d @$end +%FT%TZ)'"}'
"""


def select_sums(columns: list[str]) -> str:
    return f"SELECT {', '.join(f'sum({column})' for column in columns)} FROM {{table}}"


# A name, its table and its statement.
SCANS = {
    "narrow": ("narrow", select_sums(NARROW_COLUMNS)),
    "wide": ("wide", select_sums(WIDE_COLUMNS)),
    "projected": ("wide", select_sums(WIDE_COLUMNS[::20])),
    "gzip": ("gzip", select_sums(NARROW_COLUMNS)),
    "tiny": ("tiny", select_sums(NARROW_COLUMNS)),
    "write": ("narrow", "INSERT OVERWRITE DIRECTORY '{output}' USING parquet SELECT * FROM {table} WHERE c0 % 2 = 0"),
    "iceberg-write": (
        "narrow",
        "CREATE OR REPLACE TABLE {table}_copy USING iceberg LOCATION '{output}-iceberg' AS SELECT * FROM {table}"
        " WHERE c0 % 2 = 0",
    ),
}


def generate_tables(bucket: Path, seed: int, scale: int) -> None:
    def select_rows(columns: list[str], first: int, count: int) -> str:
        values = ", ".join(f"CAST(hash(i, '{name}', {seed}) % 1000000007 AS BIGINT) AS {name}" for name in columns)
        return f"SELECT {values} FROM range({first}, {first + count}) AS t(i)"

    connection = duckdb.connect(config={"threads": 3})
    for table, columns, file_count, row_count, suffix, options in [
        ("narrow", NARROW_COLUMNS, 16, 2_000_000, "parquet", "COMPRESSION zstd"),
        ("wide", WIDE_COLUMNS, 8, 250_000, "parquet", "COMPRESSION zstd"),
        ("gzip", NARROW_COLUMNS, 16, 200_000, "csv.gz", "HEADER"),
        ("tiny", NARROW_COLUMNS, 3000, 20, "parquet", "COMPRESSION zstd"),
    ]:
        (bucket / table).mkdir(parents=True)
        for index in range(file_count * (1 if table == "tiny" else scale)):
            query = select_rows(columns, index * row_count, row_count)
            connection.execute(f"COPY ({query}) TO '{bucket / table}/{index:05}.{suffix}' ({options})")


def time_statement(client: RestClient, sql: str) -> tuple[float, Any]:
    start_time = time.monotonic()
    rows = client.execute_sql(sql)
    return round(time.monotonic() - start_time, 2), rows


def disturb_job(client: RestClient, root: Path, fault: str, duration_seconds: float) -> dict[str, Any]:
    """From the middle of a job that reads and writes, throttle all requests or let the keys expire without new ones."""
    location = f"s3://bucket/output/{fault}"
    query = "SELECT * FROM s3_narrow WHERE length(sha2(repeat(CAST(c0 AS STRING), 200), 256)) > 0"
    sql = f"CREATE OR REPLACE TABLE disturbed USING parquet LOCATION '{location}' AS {query}"
    run_id = str(uuid.uuid4())
    client.send_request("runs", {"id": run_id, "jobs": [{"name": "disturbed", "sql": sql}]})
    wait_until(lambda: any((root / ".uploads").glob("[0-9a-f]*/*")), "the first multipart upload", 120)
    (root / f".{fault}").touch()
    time.sleep(duration_seconds)
    if client.send_request(f"runs/{run_id}")["finished"]:
        raise RuntimeError(f"The job ended during the fault {fault}: {client.send_request(f'runs/{run_id}')['jobs']}")
    (root / f".{fault}").unlink()
    report = client.wait_for_run(run_id)
    query = select_sums(NARROW_COLUMNS)
    is_equal = client.execute_sql(query.format(table="disturbed")) == client.execute_sql(query.format(table="narrow"))
    return {fault: report["jobs"][0], "task_retry_count": report["task_retry_count"], "is_equal": is_equal}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--only", default=",".join(SCANS))
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=int, default=1, help="multiplies the generated files, but not the tiny ones")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--worker-cores", type=int, default=3)
    parser.add_argument("--worker-memory-mib", type=int, default=2048)
    parser.add_argument("--disturb-seconds", type=float, default=0)
    arguments = parser.parse_args()
    root = arguments.directory.resolve()
    bucket = root / "bucket"
    if not bucket.exists():
        generate_tables(bucket, arguments.seed, arguments.scale)
    for path in (root / "cluster", root / ".uploads", bucket / "output"):
        shutil.rmtree(path, ignore_errors=True)
    (root / "credentials.sh").write_text(CREDENTIAL_SCRIPT)
    with run_server(ServerSettings(root)) as endpoint:
        options = [
            f"s3.endpoint={endpoint}",
            "s3.credentials=process",
            f"s3.credential-process=sh {root}/credentials.sh",
        ]
        settings = ClusterSettings(
            arguments.workers,
            arguments.worker_memory_mib,
            arguments.worker_cores,
            coordinator_count=1,
            extra_options=("--allow-path=s3://bucket", *(f"--set={option}" for option in options)),
        )
        with WillowCluster(arguments.launcher, root / "cluster", settings, [bucket]) as cluster:
            client = RestClient(cluster.directory, History(root / "history.jsonl"))
            names = arguments.only.split(",")
            for table in {"narrow", *(SCANS[name][0] for name in names)}:
                cluster.run_command("table", "attach", table, bucket / table)
                cluster.run_command("table", "attach", f"s3_{table}", f"s3://bucket/{table}")
            for name in names:
                table, sql = SCANS[name]
                local_sql = sql.format(table=table, output=bucket / "output/local")
                s3_sql = sql.format(table=f"s3_{table}", output="s3://bucket/output/s3")
                # The first pair warms the JVMs up.
                pairs = [
                    (time_statement(client, local_sql), time_statement(client, s3_sql))
                    for _ in range(1 + arguments.repetitions)
                ]
                if any(local[1] != remote[1] for local, remote in pairs):
                    raise RuntimeError(f"{name} has other rows on S3")
                result = {
                    "name": name,
                    "table_mb": sum(path.stat().st_size for path in (bucket / table).iterdir()) // 10**6,
                    "local": [local[0] for local, _ in pairs[1:]],
                    "s3": [remote[0] for _, remote in pairs[1:]],
                    "first_s3": pairs[0][1][0],
                }
                print(json.dumps(result), flush=True)
            for fault in ("slow-down", "provider-down") if arguments.disturb_seconds else ():
                print(json.dumps(disturb_job(client, root, fault, arguments.disturb_seconds)), flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
