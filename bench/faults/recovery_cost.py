"""Measure the makespan that one fault at peak load adds, on a fresh cluster. Prints one JSON line.

Each worker gets a fixed CPU quota, so the survivors cannot use the lost worker's share. That needs root
and the cgroup v1 cpu controller.
"""

import argparse
import json
import os
import re
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from engines.willow_cluster import ClusterSettings
from faults.deployment import Deployment, Node
from faults.history import History
from faults.injector import freeze_process
from faults.rest_client import RestClient

QUOTA_PERIOD_MICROSECONDS = 20_000
RERUN_OBSERVATION_SECONDS = 10


@contextmanager
def limit_cpu(node: Node, core_fraction: float) -> Iterator[None]:
    [own_path] = re.findall(r":cpu(?:,cpuacct)?:/(.*)", Path("/proc/self/cgroup").read_text())
    directory = Path("/sys/fs/cgroup/cpu", own_path, f"willow-{node.pid}")
    directory.mkdir()
    try:
        (directory / "cpu.cfs_period_us").write_text(str(QUOTA_PERIOD_MICROSECONDS))
        (directory / "cpu.cfs_quota_us").write_text(str(int(core_fraction * QUOTA_PERIOD_MICROSECONDS)))
        (directory / "cgroup.procs").write_text(str(node.pid))
        yield
    finally:
        for pid in (directory / "cgroup.procs").read_text().split():
            (directory.parent / "cgroup.procs").write_text(pid)
        directory.rmdir()


def read_cpu_seconds(node: Node) -> float:
    fields = Path(f"/proc/{node.read_pid()}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def sample_busy_cores(workers: list[Node], run: Future[Any]) -> list[float]:
    """Return the workers' CPU seconds in each second of `run`, which tells repeated work from idle time."""
    totals = {worker.id: read_cpu_seconds(worker) for worker in workers}
    samples = []
    while not run.done():
        time.sleep(1)
        previous_total = sum(totals.values())
        for worker in workers:
            with suppress(FileNotFoundError, ProcessLookupError):
                totals[worker.id] = read_cpu_seconds(worker)
        samples.append(round(sum(totals.values()) - previous_total, 1))
    return samples


def list_stages(client: RestClient) -> Iterator[tuple[tuple[str, int], dict[str, int]]]:
    for job in client.send_request("jobs"):
        if job["state"] == "running":
            for stage in client.send_request(f"jobs/{job['id']}")["stages"]:
                yield (job["name"], stage["id"]), stage


def kill_leader(deployment: Deployment, client: RestClient) -> dict[str, object]:
    start_time = time.monotonic()
    client.execute_sql("CREATE TABLE undisturbed_probe AS SELECT 1 AS one")
    result: dict[str, object] = {"undisturbed_commit_seconds": time.monotonic() - start_time}
    leader_id = client.find_leader_id()
    finished = {key for key, stage in list_stages(client) if 0 < stage["task_count"] == stage["finished_task_count"]}
    start_time = time.monotonic()
    next(node for node in deployment.nodes if node.id == leader_id).kill_process()
    client.send_request("tables")  # Commits a log entry and runs no task.
    result["first_log_entry_seconds"] = time.monotonic() - start_time
    client.execute_sql("CREATE TABLE probe AS SELECT 1 AS one")
    result["first_commit_seconds"] = time.monotonic() - start_time
    rerun = set()
    while time.monotonic() < start_time + RERUN_OBSERVATION_SECONDS:
        rerun |= {key for key, stage in list_stages(client) if key in finished and stage["running_task_count"] > 0}
        time.sleep(0.1)
    return result | {"finished_stage_count": len(finished), "rerun": sorted(rerun)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["none", "kill-worker", "freeze-worker", "kill-leader"])
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR")
    parser.add_argument("--out", type=Path, metavar="DIR", help="a new directory that keeps the data and logs")
    parser.add_argument("--at", type=float, default=20, help="seconds from submission to the fault, which is permanent")
    parser.add_argument("--workers", type=int, default=10)
    parser.add_argument("--worker-memory-mib", type=int, default=1024)
    parser.add_argument("--worker-cpu", type=float, default=1, help="each worker's quota in cores")
    arguments = parser.parse_args()
    settings = ClusterSettings(arguments.workers, arguments.worker_memory_mib, 1)
    with ExitStack() as stack:
        directory = arguments.out or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        deployment = stack.enter_context(Deployment(directory, settings, [arguments.workload]))
        client = RestClient(deployment.cluster.directory, History(directory / "history.jsonl"))
        workers = deployment.list_workers()
        for worker in workers:
            stack.enter_context(limit_cpu(worker, arguments.worker_cpu))
        deployment.cluster.attach_tables(arguments.workload)
        executor = stack.enter_context(ThreadPoolExecutor())
        run = executor.submit(deployment.cluster.run_jobs, arguments.workload / "jobs")
        busy_cores = executor.submit(sample_busy_cores, workers, run)
        time.sleep(arguments.at)
        result: dict[str, object] = {"fault": arguments.fault}
        if arguments.fault == "kill-worker":
            workers[0].kill_process()
        elif arguments.fault == "freeze-worker":
            stack.enter_context(freeze_process(workers[0]))
        elif arguments.fault == "kill-leader":
            result |= kill_leader(deployment, client)
        report = run.result()
    result |= {
        name: report[name] for name in ("seconds", "task_retry_count", "speculative_task_count", "spilled_bytes")
    }
    result["failed_job_count"] = sum(job["state"] != "committed" for job in report["jobs"])
    result |= {"cpu_seconds": round(sum(busy_cores.result())), "busy_cores": busy_cores.result()}
    print(json.dumps(result))


if __name__ == "__main__":
    main()
