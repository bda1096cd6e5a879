"""Time a MERGE that changes 1% of a partitioned table, with a hot key, in Willow or in Spark with Iceberg.

The changed rows are spread over all files. Prints each round's seconds and a checksum, which must be equal for both.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import duckdb

from engines.spark_settings import COMMON_SETTINGS, GC_OPTIONS
from engines.willow_cluster import ClusterSettings, WillowCluster

CORE_COUNT = 8
MEMORY_MIB = 8192
ROWS_PER_ACCOUNT = 4
MERGE = """
MERGE INTO {table} t USING (SELECT * FROM parquet.`{source}`) s ON t.account = s.account
WHEN MATCHED AND s.is_closed THEN DELETE
WHEN MATCHED THEN UPDATE SET amount = t.amount + s.amount, note = s.note
WHEN NOT MATCHED THEN INSERT (account, amount, note, day) VALUES (s.account, s.amount, s.note, s.day)
"""
CHECKSUM = "SELECT concat_ws(' ', count(*), sum(amount), sum(crc32(note)), sum(account % 1000)) FROM {table}"


def generate_files(directory: Path, row_count: int, round_count: int, seed: int) -> None:
    """Account 0 has 0.3% of the rows, and is in every source. Other source rows match 0.6% and insert 0.1%."""
    account_count = row_count // ROWS_PER_ACCOUNT
    directory.mkdir(parents=True)
    duckdb.sql(f"""
        COPY (SELECT range AS id,
            (CASE WHEN hash(range, {seed}) % 1000 < 3 THEN 0 ELSE hash(range, {seed}, 1) % {account_count} END)::BIGINT
                AS account,
            (hash(range, 2) % 100000)::BIGINT AS amount, (hash(range, 3) % 1000) / 7 AS score,
            'https://example.org/item/' || hash(range, 4) % 50000 AS url, md5(range::VARCHAR)[:12] AS note,
            'country' || hash(range, 5) % 200 AS country, TIMESTAMP '2026-03-01' + to_microseconds(range) AS time,
            (range * 10 // {row_count})::INT AS day
          FROM range({row_count})) TO '{directory}/target.parquet'""")
    for index in range(round_count):
        duckdb.sql(f"""
            COPY (SELECT range AS account, range % 100 AS amount, 'changed' || range AS note,
                range % 10 = 1 AS is_closed, 9 AS day
              FROM range({account_count * 5 // 3})
              WHERE range = 0 OR hash(range, {seed}, {index}) % 1000 < 6) TO '{directory}/source{index}.parquet'""")


def time_rounds(arguments: argparse.Namespace, run_sql: Callable[[str], str], table: str, clauses: str) -> None:
    target = arguments.data / "target.parquet"
    run_sql(f"CREATE TABLE {table} {clauses} PARTITIONED BY (day) AS SELECT * FROM parquet.`{target}`")
    seconds = []
    for index in range(arguments.rounds):
        start = time.monotonic()
        run_sql(MERGE.format(table=table, source=arguments.data / f"source{index}.parquet"))
        seconds.append(round(time.monotonic() - start, 2))
    print(json.dumps({"seconds": seconds, "checksum": run_sql(CHECKSUM.format(table=table))}))


def run_willow(arguments: argparse.Namespace, directory: Path) -> None:
    settings = ClusterSettings(1, MEMORY_MIB, CORE_COUNT, coordinator_count=1)
    tables = directory / "tables"
    tables.mkdir()
    with WillowCluster(arguments.launcher, directory / "cluster", settings, [arguments.data, tables]) as cluster:

        def run_sql(sql: str) -> str:
            return cluster.run_command("sql", "--format", "csv", sql).stdout.strip().rpartition("\n")[2]

        is_iceberg = arguments.engine == "willow-iceberg"
        time_rounds(arguments, run_sql, "accounts", f"USING iceberg LOCATION '{tables}/t'" if is_iceberg else "")


def run_spark(arguments: argparse.Namespace, directory: Path) -> None:
    from pyspark.sql import SparkSession

    settings = {
        **COMMON_SETTINGS,
        "spark.ui.enabled": "false",
        "spark.driver.memory": f"{MEMORY_MIB}m",
        "spark.driver.extraJavaOptions": GC_OPTIONS,
        "spark.driver.extraClassPath": str(arguments.iceberg_jar),
        "spark.local.dir": str(directory),
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "hadoop",
        "spark.sql.catalog.lake.warehouse": str(directory / "tables"),
    }
    spark = SparkSession.builder.master(f"local[{CORE_COUNT}]").config(map=dict(settings)).getOrCreate()

    def run_sql(sql: str) -> str:
        return "".join(str(row[0]) for row in spark.sql(sql).collect())

    mode = arguments.engine.removeprefix("spark-")
    properties = f"'write.merge.mode' = '{mode}', 'write.parquet.compression-codec' = 'snappy'"
    time_rounds(arguments, run_sql, "lake.db.accounts", f"USING iceberg TBLPROPERTIES ({properties})")
    spark.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=["willow", "willow-iceberg", "spark-copy-on-write", "spark-merge-on-read"])
    parser.add_argument("--data", type=lambda text: Path(text).resolve(), required=True, help="generated if missing")
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--launcher", type=Path, default=Path(__file__).parents[2] / "bin/willow")
    parser.add_argument("--iceberg-jar", type=Path, help="iceberg-spark-runtime, for Spark")
    arguments = parser.parse_args()
    if not arguments.data.exists():
        generate_files(arguments.data, arguments.rows, arguments.rounds, arguments.seed)
    with tempfile.TemporaryDirectory(dir=arguments.data.parent) as directory:
        (run_willow if arguments.engine.startswith("willow") else run_spark)(arguments, Path(directory))


if __name__ == "__main__":
    main()
