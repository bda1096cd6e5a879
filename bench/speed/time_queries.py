"""Time each job of a workload alone on Willow and on DuckDB, alternately.

Prints CSV. Both engines write the result as Parquet. Exits 1 if an output differs.
"""

import argparse
import re
import shutil
import statistics
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import duckdb

from engines.duckdb_engine import Connection, configure_database, write_job_output
from engines.duckdb_library import open_connections
from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.runner import parse_positive_integer
from harness.workload import Job, list_jobs, sort_topologically
from run_willow import read_cpu_seconds
from verification.comparison import compare_output, compute_digest


@dataclass(frozen=True)
class Timing:
    seconds: float
    cpu_seconds: float


def measure_call(action: Callable[[], None], read_cpu: Callable[[], float]) -> Timing:
    initial_cpu_seconds, start_time = read_cpu(), time.monotonic()
    action()
    return Timing(time.monotonic() - start_time, read_cpu() - initial_cpu_seconds)


def compute_median(timings: list[Timing]) -> Timing:
    return Timing(statistics.median(t.seconds for t in timings), statistics.median(t.cpu_seconds for t in timings))


def run_statement(cluster: WillowCluster, statement: str) -> None:
    run_id = str(uuid.uuid4())
    cluster.call_api("runs", {"id": run_id, "jobs": [{"name": "job", "sql": statement}]})
    while not (report := cluster.call_api(f"runs/{run_id}?wait_millis=10000"))["finished"]:
        pass
    if report["jobs"][0]["state"] != "committed":
        raise RuntimeError(report["jobs"][0]["error"])


def time_job(
    job: Job, cluster: WillowCluster, connection: Connection, duckdb_directory: Path, repeat_count: int
) -> tuple[Timing, Timing]:
    """Return the medians of Willow and of DuckDB."""
    nodes = cluster.call_api("cluster")["nodes"]
    willow_timings, duckdb_timings = [], []
    for _ in range(repeat_count):
        run_statement(cluster, f"DROP TABLE IF EXISTS {job.name}")
        shutil.rmtree(duckdb_directory, ignore_errors=True)
        willow_timings.append(measure_call(lambda: run_statement(cluster, job.sql), lambda: read_cpu_seconds(nodes)))
        duckdb_timings.append(
            measure_call(lambda: write_job_output(connection, job, duckdb_directory), time.process_time)
        )
    return compute_median(willow_timings), compute_median(duckdb_timings)


def check_job(job: Job, cluster: WillowCluster, expected_directory: Path, actual_directory: Path) -> str | None:
    cluster.export_table(job.name, actual_directory)
    with duckdb.connect() as connection:
        digest = compute_digest(connection, expected_directory)
        return compare_output(connection, expected_directory, digest, actual_directory)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR")
    parser.add_argument("--jobs", default="", metavar="REGEX", help="only jobs whose names contain a match")
    parser.add_argument("--repeats", type=parse_positive_integer, default=3)
    parser.add_argument("--no-check", action="store_true", help="for TPC queries: DuckDB divides decimals as doubles")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--library", type=Path, help="a libduckdb.so to use instead of the Python package")
    parser.add_argument("--workers", type=parse_positive_integer, default=2)
    parser.add_argument("--worker-cores", type=parse_positive_integer, default=4)
    parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=8192)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    jobs = [job for job in sort_topologically(list_jobs(arguments.workload)) if re.search(arguments.jobs, job.name)]
    input_names = {name for job in jobs for name in job.dependencies}
    settings = ClusterSettings(arguments.workers, arguments.worker_memory_mib, arguments.worker_cores)
    memory_limit = f"{arguments.workers * arguments.worker_memory_mib}MiB"
    ratios, mismatch_count = {}, 0
    print("job,willow_seconds,duckdb_seconds,ratio,willow_cpu_seconds,duckdb_cpu_seconds")
    with (
        tempfile.TemporaryDirectory(prefix="willow-") as name,
        WillowCluster(arguments.launcher, Path(name, "cluster"), settings, [arguments.workload, Path(name)]) as cluster,
        open_connections(arguments.library, 1) as (connection,),
    ):
        cluster.attach_tables(arguments.workload)
        thread_count = arguments.workers * arguments.worker_cores
        configure_database(connection, arguments.workload, Path(name, "spill"), memory_limit, thread_count)
        for job in jobs:
            job_directory = Path(name, job.name)
            willow, peer = time_job(job, cluster, connection, job_directory / "duckdb", arguments.repeats)
            ratios[job.name] = willow.seconds / peer.seconds
            figures = (willow.seconds, peer.seconds, ratios[job.name], willow.cpu_seconds, peer.cpu_seconds)
            print(job.name, *(f"{figure:.3f}" for figure in figures), sep=",", flush=True)
            if not arguments.no_check and (
                mismatch := check_job(job, cluster, job_directory / "duckdb", job_directory / "willow")
            ):
                mismatch_count += 1
                print(f"MISMATCH {job.name}: {mismatch}", file=sys.stderr)
            if job.name not in input_names:
                run_statement(cluster, f"DROP TABLE {job.name}")
                shutil.rmtree(job_directory)
    slowest = ", ".join(f"{name} {ratios[name]:.1f}" for name in sorted(ratios, key=lambda name: -ratios[name])[:10])
    print(f"Geometric mean of the ratios: {statistics.geometric_mean(ratios.values()):.2f}", file=sys.stderr)
    print(f"Highest ratios: {slowest}", file=sys.stderr)
    return 1 if mismatch_count else 0


if __name__ == "__main__":
    sys.exit(main())
