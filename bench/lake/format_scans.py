"""Time scans of the same rows in Parquet, ORC and Avro, in files of Spark and of Willow.

    python generate.py nightly --out NIGHT --scale 0.2 --seed 7
    python -m lake.format_scans --launcher ../bin/willow --spark-home ../.tools/spark \\
        --directory DIR NIGHT/tables/events

The first run has Spark write its copies to DIR. Each line has the wall and CPU seconds of every repetition,
alternating between the tables, and the ratios of their medians to those of Parquet from the same writer.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import time
from pathlib import Path

import psutil

from engines.willow_cluster import ClusterSettings, WillowCluster
from faults.history import History
from faults.rest_client import RestClient

# By name, the USING clause. Each writer's first table is its baseline.
FORMATS = {
    "parquet": "parquet OPTIONS (compression 'zstd')",
    "orc": "orc OPTIONS (compression 'zstd')",
    "orc_zlib": "orc OPTIONS (compression 'zlib')",
    "avro": "avro OPTIONS (compression 'snappy')",
}


def format_copy(table: str, name: str, root: Path, source: Path) -> str:
    return f"CREATE TABLE {table} USING {FORMATS[name]} LOCATION '{root / table}' AS SELECT * FROM parquet.`{source}`"


def write_spark_copies(spark_home: Path, root: Path, source: Path) -> None:
    script = "; ".join(format_copy(f"spark_{name}", name, root, source) for name in FORMATS)
    environment = {
        "JAVA_HOME": str(spark_home / "lib/jvm"),
        "PYSPARK_PYTHON": str(spark_home / "bin/python"),
        "SPARK_LOCAL_IP": "127.0.0.1",
    }
    settings = ["spark.ui.enabled=false", "spark.sql.catalogImplementation=in-memory"]
    command = [str(spark_home / "bin/spark-sql"), "--master=local[4]", "--driver-memory=4g", "-S", "-e", script]
    command += [f"--conf={setting}" for setting in settings]
    subprocess.run(command, cwd=root, env=os.environ | environment, check=True)


def get_cpu_seconds(cluster: WillowCluster) -> float:
    """Of the worker, whose process id is in its directory."""
    times = psutil.Process(int((cluster.directory / "nodes/worker-1/pid").read_text().split()[0])).cpu_times()
    return times.user + times.system


def time_query(cluster: WillowCluster, client: RestClient, sql: str, tables: list[str], count: int) -> None:
    seconds: dict[str, list[tuple[float, float]]] = {table: [] for table in tables}
    expected_rows = client.execute_sql(sql.format(table=tables[0]))
    for _ in range(2 * count):
        for table in tables:
            start_time, start_cpu = time.monotonic(), get_cpu_seconds(cluster)
            if client.execute_sql(sql.format(table=table)) != expected_rows:
                raise RuntimeError(f"{table} has other rows for {sql}")
            seconds[table].append((time.monotonic() - start_time, get_cpu_seconds(cluster) - start_cpu))
    for table in tables:
        result: dict[str, object] = {"table": table}
        for index, kind in enumerate(("wall", "cpu")):
            # The first half warms the JVM up.
            values, baseline = (
                [pair[index] for pair in seconds[name][count:]] for name in (table, table.split("_")[0] + "_parquet")
            )
            result[kind] = [round(value, 2) for value in values]
            result[f"{kind}_ratio"] = round(statistics.median(values) / statistics.median(baseline), 2)
        print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("source", type=Path, help="a directory of Parquet files")
    parser.add_argument("--launcher", type=Path, required=True)
    parser.add_argument("--spark-home", type=Path, required=True, help="an environment with pyspark and its JDK")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--formats", default=",".join(FORMATS))
    parser.add_argument("--columns", default="", help="scan only these, separated by commas")
    parser.add_argument("--repetitions", type=int, default=5)
    parser.add_argument("--worker-cores", type=int, default=2)
    parser.add_argument("--worker-memory-mib", type=int, default=1024, help="more enables Parquet's page cache")
    arguments = parser.parse_args()
    root, source = arguments.directory.resolve(), arguments.source.resolve()
    if not root.exists():
        root.mkdir(parents=True)
        write_spark_copies(arguments.spark_home.resolve(), root, source)
    for path in (root / "cluster", *root.glob("willow_*")):
        shutil.rmtree(path, ignore_errors=True)
    names = arguments.formats.split(",")
    tables = [f"{writer}_{name}" for writer in ("spark", "willow") for name in names]
    settings = ClusterSettings(1, arguments.worker_memory_mib, arguments.worker_cores, coordinator_count=1)
    allowed_paths = [source, *(root / table for table in tables)]
    with WillowCluster(arguments.launcher, root / "cluster", settings, allowed_paths) as cluster:
        client = RestClient(cluster.directory, History(root / "history.jsonl"))
        for name in names:
            start_cpu = get_cpu_seconds(cluster)
            client.execute_sql(format_copy(f"willow_{name}", name, root, source))
            cluster.run_command("table", "attach", f"spark_{name}", root / f"spark_{name}")
            result = {"format": name, "copy_cpu": round(get_cpu_seconds(cluster) - start_cpu, 2)}
            for writer in ("spark", "willow"):
                paths = (root / f"{writer}_{name}").glob("part-*")
                result[f"{writer}_mb"] = sum(path.stat().st_size for path in paths) // 10**6
            print(json.dumps(result), flush=True)
        columns = arguments.columns.split(",") if arguments.columns else []
        columns = columns or [row[0] for row in client.execute_sql(f"DESCRIBE {tables[0]}")]
        sql = f"SELECT {', '.join(f'max({column})' for column in columns)} FROM {{table}}"
        time_query(cluster, client, sql, tables, arguments.repetitions)


if __name__ == "__main__":
    main()
