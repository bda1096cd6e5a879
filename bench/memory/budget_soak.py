"""Run a workload repeatedly on memory-capped workers whose memory budgets change at random.

Exits with an error on a wrong output, a failed job, a stalled round, a watchdog report, a restarted worker,
a resident size above the limit, or a page or file that outlives its round. Prints one JSON line per round.
"""

import argparse
import json
import random
import re
import shutil
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

from check import check_outputs
from engines.willow_cluster import ClusterSettings, WillowCluster, read_peak_rss_bytes
from harness.runner import parse_positive_integer

MEAN_BUDGET_INTERVAL_SECONDS = 0.1
WATCHDOG_TIMEOUT_SECONDS = 10
ROUND_TIMEOUT_SECONDS = 300
CLEANUP_TIMEOUT_SECONDS = 90


def list_healthy_workers(cluster: WillowCluster) -> list[dict[str, Any]]:
    workers = [node for node in cluster.call_api("cluster")["nodes"] if node["role"] == "worker"]
    if down_ids := [worker["id"] for worker in workers if worker["state"] != "up"]:
        raise RuntimeError(f"workers {down_ids} are down")
    if stalled_ids := [worker["id"] for worker in workers if worker["load"]["watchdog_report_count"]]:
        raise RuntimeError(f"the watchdogs of {stalled_ids} reported a stall; see the logs in {cluster.directory}")
    return workers


def run_with_changing_budgets(cluster: WillowCluster, workload: Path, generator: random.Random) -> dict[str, Any]:
    """Return the run's report, with the added key `budget_change_count`."""
    change_count = 0
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(cluster.run_jobs, workload / "jobs", timeout_seconds=ROUND_TIMEOUT_SECONDS)
        while wait([run], generator.expovariate(1 / MEAN_BUDGET_INTERVAL_SECONDS)).not_done:
            worker = generator.choice(list_healthy_workers(cluster))
            pool_bytes = worker["load"]["pool_bytes"]
            budget_bytes = generator.choice([pool_bytes, generator.randrange(pool_bytes)])
            cluster.call_api(f"workers/{worker['id']}/memory-budget", {"bytes": budget_bytes}, "PUT")
            change_count += 1
        return {**run.result(), "budget_change_count": change_count}


def verify_and_drop_outputs(cluster: WillowCluster, workload: Path, report: dict[str, Any], outputs: Path) -> None:
    if failed_jobs := [job for job in report["jobs"] if job["state"] != "committed"]:
        raise RuntimeError(f"jobs did not commit: {failed_jobs}")
    cluster.export_outputs(report, outputs)
    for name, mismatch in check_outputs(workload, outputs, check_order=True).items():
        if mismatch is not None:
            raise RuntimeError(f"the output of {name} is wrong: {mismatch}")
        shutil.rmtree(outputs / name)
        cluster.run_command("sql", f"DROP TABLE {name}")


def list_leaks(worker: dict[str, Any], startup_page_count: int) -> list[str]:
    """Describe what an idle `worker` without tables holds beyond its transfer buffers and its one spill file."""
    directory = Path(worker["data_dir"])
    counts = {
        "extra_page_count": worker["load"]["live_page_count"] - startup_page_count,
        "spill_used_bytes": worker["load"]["spill_used_bytes"],
        "extra_spill_file_count": len(list(directory.glob("spill/*"))[1:]),
        "block_file_count": len(list(directory.glob("blocks*/*"))),
    }
    return [f"{worker['id']} has {name}={count}" for name, count in counts.items() if count > 0]


def wait_for_cleanup(cluster: WillowCluster, startup_page_count: int) -> None:
    deadline = time.monotonic() + CLEANUP_TIMEOUT_SECONDS
    while leaks := [
        leak for worker in list_healthy_workers(cluster) for leak in list_leaks(worker, startup_page_count)
    ]:
        if time.monotonic() > deadline:
            raise RuntimeError(f"{CLEANUP_TIMEOUT_SECONDS} s after the round: {leaks}")
        time.sleep(0.1)


def verify_workers(cluster: WillowCluster, initial_pids: list[int]) -> dict[str, int]:
    """Return the workers' counters since their start, and their worst latencies and resident size."""
    loads = [worker["load"] for worker in list_healthy_workers(cluster)]
    peak_rss_bytes = max(map(read_peak_rss_bytes, initial_pids))
    if peak_rss_bytes > cluster.settings.worker_memory_mib << 20:
        raise RuntimeError(f"peak_rss_bytes={peak_rss_bytes} exceeds the limit")
    return {
        "peak_rss_bytes": peak_rss_bytes,
        **{key: sum(load[key] for load in loads) for key in ("spilled_bytes", "pause_count", "revocation_count")},
        **{key: max(load[key] for load in loads) for key in ("safe_point_p99_micros", "first_freed_p99_micros")},
    }


def count_attempt_failures(cluster: WillowCluster) -> Counter[str]:
    """Count failed task attempts by cause, because a retry would hide a defect."""
    return Counter(
        re.sub(r"\d+", "N", cause)
        for path in cluster.directory.rglob("*.log")
        for cause in re.findall(r"Attempt .* failed on \S+: (.*)", path.read_text(errors="replace"))
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR")
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--workers", type=parse_positive_integer, default=3)
    parser.add_argument("--worker-cores", type=parse_positive_integer, default=2)
    parser.add_argument("--worker-memory-mib", type=parse_positive_integer, default=256)
    parser.add_argument("--seconds", type=parse_positive_integer, default=1800)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    settings = ClusterSettings(
        arguments.workers,
        arguments.worker_memory_mib,
        arguments.worker_cores,
        task_slot_count=96,
        extra_options=("--set", f"worker.watchdog.timeout-seconds={WATCHDOG_TIMEOUT_SECONDS}"),
    )
    generator = random.Random(arguments.seed)
    totals: Counter[str] = Counter()
    directory = Path(tempfile.mkdtemp(prefix="willow-soak-"))  # Kept after a failure, for its logs.
    outputs = directory / "outputs"
    outputs.mkdir()
    with WillowCluster(arguments.launcher, directory / "cluster", settings, [arguments.workload, outputs]) as cluster:
        cluster.attach_tables(arguments.workload)
        initial_pids = [worker["pid"] for worker in list_healthy_workers(cluster)]
        startup_page_count = list_healthy_workers(cluster)[0]["load"]["live_page_count"]
        start_time = time.monotonic()
        while time.monotonic() - start_time < arguments.seconds:
            report = run_with_changing_budgets(cluster, arguments.workload, generator)
            verify_and_drop_outputs(cluster, arguments.workload, report, outputs)
            wait_for_cleanup(cluster, startup_page_count)
            totals.update({key: report[key] for key in ("budget_change_count", "task_retry_count")})
            totals.update(round_count=1, verified_job_count=len(report["jobs"]))
            summary = {
                "seconds": round(time.monotonic() - start_time),
                **totals,
                **verify_workers(cluster, initial_pids),
                "attempt_failures": count_attempt_failures(cluster),
                "job_seconds": {job["name"]: round(job["seconds"]) for job in report["jobs"]},
            }
            print(json.dumps(summary), flush=True)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
