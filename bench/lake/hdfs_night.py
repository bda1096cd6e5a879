"""Time a workload, a scan and a write on local files and on HDFS with Kerberos, after `mvn package`.

    python -m lake.hdfs_night --workload DIR --directory SCRATCH

The runs alternate, each on a new cluster, and write directory tables. All tables are compared between the runs.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import takewhile
from pathlib import Path
from statistics import median
from typing import Any

from engines.willow_cluster import ClusterSettings, WillowCluster, read_peak_rss_bytes
from harness.workload import list_jobs, list_tables
from lake.services import HOME
from run_willow import read_cpu_seconds

PACKAGE = "io.willow.filesystem.minicluster"


def get_java() -> str:
    return f"{os.environ['JAVA_HOME']}/bin/java"


@contextmanager
def start_hdfs(directory: Path, options: list[str]) -> Iterator[list[str]]:
    """Yield the arguments with which `cluster up` uses the servers."""
    class_path = f"{HOME}/filesystem/minicluster/target/*"
    command = [get_java(), "-cp", class_path, f"{PACKAGE}.HdfsTestCluster", str(directory), *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            assert server.stdout is not None
            yield list(takewhile(lambda line: line != "ready", map(str.strip, server.stdout)))
        finally:
            server.terminate()


def run_hdfs_shell(directory: Path, *arguments: object) -> None:
    """Run a command of `hdfs dfs` on the servers in `directory`."""
    command = [
        get_java(),
        f"-Djava.security.krb5.conf={directory}/krb5.conf",
        *("-cp", f"{directory}/conf:{HOME}/target/lib/willow-filesystem-hadoop/*"),
        *("org.apache.hadoop.fs.FsShell", *map(str, arguments)),
    ]
    subprocess.run(command, env={**os.environ, "KRB5CCNAME": f"{directory}/willow.ccache"}, check=True)


def time_statement(cluster: WillowCluster, sql: str) -> float:
    start_time = time.monotonic()
    cluster.query_rows(sql)
    return round(time.monotonic() - start_time, 3)


def time_night(cluster: WillowCluster, workload: Path, jobs_directory: Path, output_root: str) -> dict[str, Any]:
    jobs_directory.mkdir()
    for job in list_jobs(workload):
        cluster.query_rows(f"DROP TABLE IF EXISTS {job.name}")
        clauses = f"USING parquet LOCATION '{output_root}/{job.name}'"
        (jobs_directory / f"{job.name}.sql").write_text(re.sub(r"(?i)\bAS\b", f"{clauses} AS", job.sql, count=1))
    nodes_by_role = {role: cluster.list_nodes(role) for role in ("worker", "coordinator")}
    initial_cpu_seconds = {role: read_cpu_seconds(nodes) for role, nodes in nodes_by_role.items()}
    start_time = time.monotonic()
    report = cluster.run_jobs(jobs_directory)
    return {
        "makespan_s": round(time.monotonic() - start_time, 1),
        **{
            f"{role}_cpu_s": round(read_cpu_seconds(nodes) - initial_cpu_seconds[role], 1)
            for role, nodes in nodes_by_role.items()
        },
        "errors": [job["error"] for job in report["jobs"] if job["state"] != "committed"],
    }


def run_cluster(
    arguments: argparse.Namespace, directory: Path, hdfs_options: list[str]
) -> tuple[dict[str, Any], dict[str, Any]]:
    """Return the summary and a digest of each table. Without `hdfs_options`, the files are local."""
    input_root = "hdfs://lake/tables" if hdfs_options else arguments.workload / "tables"
    output_root = "hdfs://lake/output" if hdfs_options else directory / "output"
    options = (*hdfs_options, *(f"--set={item}" for item in arguments.set))
    settings = ClusterSettings(
        arguments.workers, arguments.worker_memory_mib, arguments.worker_cores, 1, extra_options=options
    )
    with WillowCluster(
        HOME / "bin/willow", directory / "cluster", settings, [arguments.workload, directory]
    ) as cluster:
        for name in list_tables(arguments.workload):
            cluster.run_command("table", "attach", name, f"{input_root}/{name}")
        nodes = cluster.list_nodes()
        nights = [
            time_night(cluster, arguments.workload, directory / f"jobs{index}", f"{output_root}/{index}")
            for index in range(arguments.nights)
        ]
        summary = {
            "storage": "hdfs" if hdfs_options else "local",
            **{key: [night[key] for night in nights] for key in nights[0]},
            "scan_s": [time_statement(cluster, f"SELECT sum(hash(*)) FROM {arguments.table}") for _ in range(3)],
            "one_row_write_s": median(
                time_statement(cluster, f"INSERT OVERWRITE DIRECTORY '{output_root}/row' USING parquet SELECT 1")
                for _ in range(9)
            ),
            "write_s": [
                time_statement(
                    cluster,
                    f"INSERT OVERWRITE DIRECTORY '{output_root}/copy' USING parquet SELECT * FROM {arguments.table}",
                )
                for _ in range(3)
            ],
        }
        digests = {
            job.name: cluster.query_rows(f"SELECT count(*), sum(hash(*)) FROM {job.name}")
            for job in list_jobs(arguments.workload)
        }
        peak_bytes = max(read_peak_rss_bytes(node["pid"]) for node in nodes if node["role"] == "worker")
        return summary | {"max_worker_rss_mib": peak_bytes >> 20}, digests


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ("--workload", "--directory"):
        parser.add_argument(name, type=lambda text: Path(text).resolve(), required=True)
    parser.add_argument("--table", default="events", help="the input of the single scan and write")
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--nights", type=int, default=3, help="for each cluster; the first one is cold")
    parser.add_argument("--only", choices=["local", "hdfs"])
    parser.add_argument("--server-option", action="append", default=[], metavar="KEY=VALUE", help="of HdfsTestCluster")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--worker-cores", type=int, default=2)
    parser.add_argument("--worker-memory-mib", type=int, default=2048)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node property")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    results = []
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as servers,
        start_hdfs(Path(servers), ["kerberos=true", *arguments.server_option]) as hdfs_options,
    ):
        run_hdfs_shell(Path(servers), "-put", "-t", 4, arguments.workload / "tables", "/tables")
        for storage in ([arguments.only] if arguments.only else ["local", "hdfs"]) * arguments.repetitions:
            with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
                results.append(run_cluster(arguments, Path(directory), hdfs_options if storage == "hdfs" else []))
            print(json.dumps(results[-1][0]), flush=True)
            run_hdfs_shell(Path(servers), "-rm", "-r", "-f", "/output")
    if any(any(summary["errors"]) or digests != results[0][1] for summary, digests in results):
        sys.exit("A job failed, or a table differs between the runs")
    return 0


if __name__ == "__main__":
    sys.exit(main())
