"""Process Parquet files that Spark, pyarrow and DuckDB write by default on 256 MB workers."""

import argparse
import json
import shutil
import sys
import tempfile
from pathlib import Path

import duckdb
import pyarrow.parquet
from pyspark.sql import SparkSession

from engines.duckdb_engine import build_parquet_scan
from engines.willow_cluster import ClusterSettings, WillowCluster, read_peak_rss_bytes

WORKER_MEMORY_MIB = 256
COLUMNS = [
    "id",
    "IF(id % 10 = 0, 0, pmod(xxhash64(id), 100000)) AS user_id",
    "timestamp_seconds(1772000000 + id) AS ts",
    "CAST(nullif(id % 9973, 0) / 100 AS DECIMAL(12, 2)) AS amount",
    "concat('https://example.com/', sha2(string(id), 256)) AS url",
    "array(string(id % 7), md5(string(id))) AS tags",
    "named_struct('os', string(id % 3), 'width', int(id % 2000)) AS device",
]
QUERY = "SELECT *, device.os, row_number() OVER (PARTITION BY user_id ORDER BY id) AS n FROM {}"


def write_files(directory: Path, row_count: int) -> None:
    """Write the same rows as one file with each writer."""
    spark = (
        SparkSession.builder.master("local[1]")
        .config("spark.ui.enabled", "false")
        .config("spark.sql.warehouse.dir", str(directory / "warehouse"))
        .getOrCreate()
    )
    spark.range(row_count).selectExpr(*COLUMNS).write.parquet(str(directory / "spark"))
    spark.stop()
    rows = duckdb.sql(f"FROM {build_parquet_scan(directory / 'spark')}")
    for writer in ("pyarrow", "duckdb"):
        (directory / writer).mkdir()
    rows.write_parquet(str(directory / "duckdb/part.parquet"))
    pyarrow.parquet.write_table(rows.to_arrow_table(), directory / "pyarrow/part.parquet")


def compute_checksum(query: str) -> object:
    return duckdb.sql(f"SELECT count(*), sum(hash(t)) FROM ({query}) AS t").fetchone()


def check_writer(cluster: WillowCluster, directory: Path) -> bool:
    """Run a job over every column of the files, and compare its output with DuckDB's."""
    writer = directory.name
    job_file = directory.with_suffix(".sql")
    output_directory = directory.with_name("output")
    job_file.write_text("CREATE OR REPLACE TABLE numbered AS " + QUERY.format(f"parquet.`{directory}`"))
    job = cluster.run_jobs(job_file)["jobs"][0]
    if job["state"] != "committed":
        raise RuntimeError(f"the job over the file of {writer} failed: {job['error']}")
    cluster.export_table("numbered", output_directory)
    expected = compute_checksum(QUERY.format(build_parquet_scan(directory)))
    matches = compute_checksum(f"FROM {build_parquet_scan(output_directory)}") == expected
    shutil.rmtree(output_directory)
    file = next(directory.glob("*.parquet"))
    peak_rss_mib = max(read_peak_rss_bytes(node["pid"]) for node in cluster.list_nodes("worker")) >> 20
    summary = {
        "writer": writer,
        "file_mib": file.stat().st_size >> 20,
        "row_groups": pyarrow.parquet.read_metadata(file).num_row_groups,
        "seconds": job["seconds"],
        "matches": matches,
        "peak_worker_rss_mib": peak_rss_mib,
    }
    print(json.dumps(summary))
    return matches and peak_rss_mib < WORKER_MEMORY_MIB


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--rows", type=int, default=3_000_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="willow-") as name:
        directory = Path(name) / "files"
        write_files(directory, arguments.rows)
        settings = ClusterSettings(2, WORKER_MEMORY_MIB, 2)
        with WillowCluster(arguments.launcher, Path(name) / "cluster", settings, [directory]) as cluster:
            results = [check_writer(cluster, directory / writer) for writer in ("spark", "pyarrow", "duckdb")]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
