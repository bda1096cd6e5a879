"""Run the nightly workload of many tenants on a running cluster of several hosts, and check every output.

Run `prepare` once for each source (see `tenant_sources`), then `load`, `run` and `check`. These three print a JSON line
for each phase, and `monitor` prints the workers' task counts each second; `time_table` reads both.
"""

import argparse
import json
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from uuid import uuid4

from engines.willow_cluster import ClusterClient
from scaling import tenant_sources
from scaling.tenant_sources import build_jobs, format_table_name, list_tenant_sources
from verification.digests import SPARK, are_digests_equal, compute_digest

CONCURRENT_QUERY_COUNT = 128
SECONDS_BETWEEN_SAMPLES = 1
# The requests of 800 cores made a single S3 server run out of memory.
IMPORT_CORE_COUNT = 48


@contextmanager
def record_phase(name: str) -> Iterator[dict[str, Any]]:
    """Print the phase's start and end, with the figures that the caller adds to the yielded dictionary."""
    phase: dict[str, Any] = {"phase": name, "start_time": time.time()}
    print(f"{name} starts at {time.strftime('%T')}", file=sys.stderr, flush=True)
    yield phase
    end_time = time.time()
    print(json.dumps({**phase, "end_time": end_time, "seconds": round(end_time - phase["start_time"], 1)}), flush=True)


def map_concurrently[T, R](function: Callable[[T], R], items: Iterable[T]) -> list[R]:
    with ThreadPoolExecutor(CONCURRENT_QUERY_COUNT) as executor:
        return list(executor.map(function, items))


def run_scripts(cluster: ClusterClient, scripts: dict[str, str], report_path: Path) -> dict[str, Any]:
    """Submit `scripts` as one run, and return a summary of its report."""
    report_path.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory() as directory:
        for name, sql in scripts.items():
            Path(directory, f"{name}.sql").write_text(sql)
        options = ("--report", report_path, "--report-stages")
        result = cluster.run_command("run", directory, *options, check=False, timeout_seconds=None)
    if not report_path.exists():
        raise RuntimeError(f"willow run exited {result.returncode} without a report: {result.stderr[-600:]}")
    report = json.loads(report_path.read_text())
    stages = [stage for job in report["jobs"] for stage in job["stages"]]
    return {
        "submission_time": min(job["submitted_at_millis"] for job in report["jobs"]) / 1000,
        "run_seconds": round(report["seconds"], 1),
        "job_count": len(scripts),
        "committed_count": sum(job["state"] == "committed" for job in report["jobs"]),
        "task_count": sum(job["started_task_count"] for job in report["jobs"]),
        "task_cpu_seconds": round(sum(job["cpu_seconds"] for job in report["jobs"])),
        "shuffled_bytes": sum(stage["usage"]["encoded_output_bytes"] for stage in stages),
        **{key: report[key] for key in ("spilled_bytes", "task_retry_count", "speculative_task_count")},
    }


def prepare_source(_cluster: ClusterClient, arguments: argparse.Namespace) -> bool:
    tenant_sources.prepare_source(
        arguments.source, arguments.scale, arguments.seed, arguments.bucket_url, arguments.memory_limit
    )
    return True


def load_tenants(cluster: ClusterClient, arguments: argparse.Namespace) -> bool:
    """Import each source as its first tenant. The cluster then writes the other tenants' tables from those."""
    sources = list_tenant_sources(arguments.sources, arguments.tenant_count)
    source_count = len(arguments.sources)
    imports, copies = [], {}
    for tenant_index, source in enumerate(sources):
        for table in source.table_names:
            name = format_table_name(tenant_index, table)
            if tenant_index < source_count:
                path = f"{arguments.bucket}/{source.name}/{table}"
                imports.append({"id": f"auto-{uuid4()}", "name": name, "path": path})
            else:
                original_name = format_table_name(tenant_index % source_count, table)
                copies[name] = f"CREATE OR REPLACE TABLE {name} AS SELECT * FROM {original_name}"
    for table in tenant_sources.DATE_COLUMNS:
        copies[f"all_{table}"] = tenant_sources.build_wide_table_statement(table, len(sources))
    with record_phase("import"):
        cluster.run_command("queue", "set", "default", "--max-cores", IMPORT_CORE_COUNT)
        try:
            map_concurrently(lambda request: cluster.call_api("imports", request), imports)
        finally:
            cluster.run_command("queue", "set", "default", "--max-cores", 0)
    with record_phase("copy") as phase:
        phase |= run_scripts(cluster, copies, arguments.report)
        phase["input_bytes"] = sum(source.input_bytes for source in sources)
    return bool(phase["committed_count"] == len(copies))


def run_night(cluster: ClusterClient, arguments: argparse.Namespace) -> bool:
    jobs = build_jobs(list_tenant_sources(arguments.sources, arguments.tenant_count))
    old_outputs = jobs.keys() & {table["name"] for table in cluster.call_api("tables")}
    if old_outputs:
        map_concurrently(lambda name: cluster.query_rows(f"DROP TABLE {name}"), old_outputs)
        time.sleep(arguments.delay_seconds)
    with record_phase("night") as phase:
        phase |= run_scripts(cluster, {name: job.sql for name, job in jobs.items()}, arguments.report)
    return bool(phase["committed_count"] == len(jobs))


def check_outputs(cluster: ClusterClient, arguments: argparse.Namespace) -> bool:
    jobs = build_jobs(list_tenant_sources(arguments.sources, arguments.tenant_count))

    def check_output(name: str) -> bool:
        try:
            digest = compute_digest(cluster.query_rows, name, SPARK)
        except (OSError, RuntimeError) as error:
            print(f"UNREADABLE {name}: {error}", file=sys.stderr)
            return False
        is_equal = are_digests_equal(digest, jobs[name].digest)
        if not is_equal:
            print(f"MISMATCH {name}: expected {jobs[name].digest}, got {digest}", file=sys.stderr)
        return is_equal

    with record_phase("check") as phase:
        # The wide jobs, which have the largest outputs, go first.
        phase |= {"job_count": len(jobs), "match_count": sum(map_concurrently(check_output, reversed(jobs)))}
    return bool(phase["match_count"] == len(jobs))


def monitor_cluster(cluster: ClusterClient, _arguments: argparse.Namespace) -> bool:
    while True:
        try:
            status, queues = cluster.call_api("cluster"), cluster.call_api("queues")
        except OSError as error:
            print(f"No sample at {time.strftime('%T')}: {error}", file=sys.stderr)
        else:
            workers = [node for node in status["nodes"] if node.get("load") and node["state"] == "up"]
            states = ("running", "queued", "paused")
            sample = {
                "time": time.time(),
                "running_job_count": sum(queue["running_job_count"] for queue in queues),
                "queued_job_count": sum(queue["queued_job_count"] for queue in queues),
                "under_replicated_file_count": status.get("under_replicated_file_count"),
                "task_counts": {
                    node["host"]: [node["load"][f"{state}_task_count"] for state in states] for node in workers
                },
            }
            print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(SECONDS_BETWEEN_SAMPLES - time.time() % SECONDS_BETWEEN_SAMPLES)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, default=Path(".willow"), metavar="DIR")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--coordinator-index", type=int, default=0, help="of a coordinator that is up")
    steps = parser.add_subparsers(required=True)

    def add_step(name: str, function: Callable[[ClusterClient, argparse.Namespace], bool]) -> argparse.ArgumentParser:
        step = steps.add_parser(name)
        step.set_defaults(run_step=function)
        return step

    prepare = add_step("prepare", prepare_source)
    prepare.add_argument("source", type=Path, metavar="FILE", help="for the digests; reused if it exists")
    prepare.add_argument("--scale", type=float, required=True, help="1 is 3.1 GB")
    prepare.add_argument("--seed", type=int, default=1)
    prepare.add_argument("--bucket-url", required=True, metavar="URL", help="must allow anonymous writes")
    prepare.add_argument("--memory-limit", default="4GB", help="DuckDB's")
    load = add_step("load", load_tenants)
    load.add_argument("--bucket", required=True, metavar="s3://NAME")
    run = add_step("run", run_night)
    run.add_argument("--delay-seconds", type=float, default=0, help="for the deletion of the previous run's files")
    for step in (load, run):
        step.add_argument("--report", type=Path, required=True, metavar="FILE")
    for step in (load, run, add_step("check", check_outputs)):
        step.add_argument("sources", type=Path, nargs="+", metavar="FILE", help="written by prepare")
        step.add_argument("--tenant-count", type=int, required=True)
    add_step("monitor", monitor_cluster)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    client = ClusterClient(parsed_arguments.launcher, parsed_arguments.cluster, parsed_arguments.coordinator_index)
    sys.exit(0 if parsed_arguments.run_step(client, parsed_arguments) else 1)
