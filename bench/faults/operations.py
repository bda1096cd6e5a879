"""Measure what an operator relies on: finish estimates, queue shares, retries and a frozen follower.

Example: python -m faults.operations estimate --workload DIR --scratch DIR
"""

import argparse
import json
import os
import random
import re
import signal
import statistics
import tempfile
import time
import timeit
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from engines.willow_cluster import ClusterSettings, WillowCluster

LAUNCHER = Path(__file__).resolve().parents[2] / "bin" / "willow"
POLL_MILLIS = 250
ESTIMATE_FRACTIONS = (0.25, 0.5, 0.75)
RETRY_JOB_COUNT = 40
SMALL_QUERY = "SELECT id % 100 AS bucket, count(*) AS row_count FROM range(1000000) GROUP BY 1"
SMALL_STATEMENT_COUNT = 200
FLOOD_NIGHT_COUNT = 6


def read_jobs(paths: list[Path]) -> list[dict[str, str]]:
    return [{"name": path.stem, "sql": path.read_text()} for path in paths]


def submit_run(cluster: WillowCluster, jobs: list[dict[str, str]], queue: str = "default") -> str:
    run_id = str(uuid.uuid4())
    cluster.call_api("runs", {"id": run_id, "jobs": jobs, "queue": queue})
    return run_id


def poll_run(cluster: WillowCluster, run_id: str) -> list[dict[str, Any]]:
    """Return every polled report. The last one is of the finished run, all of whose jobs committed."""
    reports = [cluster.call_api(f"runs/{run_id}")]
    while not reports[-1]["finished"]:
        reports.append(cluster.call_api(f"runs/{run_id}?wait_millis={POLL_MILLIS}"))
    errors = [job["error"] for job in reports[-1]["jobs"] if job["state"] != "committed"]
    if errors:
        raise RuntimeError(f"{len(errors)} jobs did not commit: {errors[0]}")
    return reports


def drop_outputs(cluster: WillowCluster, report: dict[str, Any]) -> None:
    cluster.run_command("sql", ";".join(f"DROP TABLE IF EXISTS {job['name']}" for job in report["jobs"]))


def time_run(cluster: WillowCluster, jobs: list[dict[str, str]], queue: str = "default") -> float:
    report = poll_run(cluster, submit_run(cluster, jobs, queue))[-1]
    drop_outputs(cluster, report)
    return float(report["seconds"])


def measure_estimates(cluster: WillowCluster, arguments: argparse.Namespace) -> None:
    """Print the estimated duration of each night, at fractions of its real one, over the real one."""
    jobs = read_jobs(sorted((arguments.workload / "jobs").glob("*.sql")))
    for night in range(1, arguments.repeats + 1):
        reports = poll_run(cluster, submit_run(cluster, jobs))
        seconds = reports[-1]["seconds"]
        ratios = {}
        for fraction in ESTIMATE_FRACTIONS:
            report = next(report for report in reports if report["seconds"] >= fraction * seconds)
            remaining = report["remaining_seconds"]
            ratios[fraction] = None if remaining is None else round((report["seconds"] + remaining) / seconds, 2)
        print(json.dumps({"night": night, "seconds": seconds, "estimate_over_real": ratios}), flush=True)
        drop_outputs(cluster, reports[-1])


def measure_queues(cluster: WillowCluster, arguments: argparse.Namespace) -> None:
    """Time copies of one job alone, and while they arrive behind the night in its queue or in another."""
    paths = sorted((arguments.workload / "jobs").glob("*.sql"))
    backlog = read_jobs(paths)
    job = read_jobs([next(path for path in paths if arguments.job in path.stem)])[0]
    probe = [{"name": "probe", "sql": job["sql"].replace(job["name"], "queue_probe", 1)}]
    time_run(cluster, backlog)
    for _ in range(arguments.repeats):
        result: dict[str, Any] = {"job": job["name"], "alone": [time_run(cluster, probe) for _ in range(2)]}
        for queue in ("default", "other"):
            start = time.monotonic()
            backlog_id = submit_run(cluster, backlog)
            time.sleep(1)
            probe_seconds = [time_run(cluster, probe, queue) for _ in range(2)]
            had_backlog = not cluster.call_api(f"runs/{backlog_id}")["finished"]
            report = poll_run(cluster, backlog_id)[-1]
            makespan = round(time.monotonic() - start, 2)
            result[queue] = {"job_seconds": probe_seconds, "had_backlog": had_backlog, "makespan": makespan}
            drop_outputs(cluster, report)
        print(json.dumps(result), flush=True)


def time_small_statements(cluster: WillowCluster) -> dict[str, list[int]]:
    """Return the median and the 99th percentile, in milliseconds, of a small job and of an equal query."""
    job = [{"name": "small", "sql": f"CREATE OR REPLACE TABLE small AS {SMALL_QUERY}"}]
    statements: dict[str, Callable[[], object]] = {
        "job": lambda: poll_run(cluster, submit_run(cluster, job, "other")),
        "query": lambda: cluster.query_rows(SMALL_QUERY),
    }
    percentiles = {}
    for name, statement in statements.items():
        seconds = statistics.quantiles(timeit.repeat(statement, repeat=SMALL_STATEMENT_COUNT, number=1), n=100)
        percentiles[name] = [round(1000 * seconds[49]), round(1000 * seconds[98])]
    return percentiles


def measure_small_jobs(cluster: WillowCluster, arguments: argparse.Namespace) -> None:
    """Time small statements alone, and while copies of the night flood another queue."""
    night = read_jobs(sorted((arguments.workload / "jobs").glob("*.sql")))
    name_pattern = re.compile(rf"\b({'|'.join(job['name'] for job in night)})\b")
    time_small_statements(cluster)
    for round_index in range(arguments.repeats):
        alone = time_small_statements(cluster)
        flood = [
            {key: name_pattern.sub(rf"\1_{round_index}_{copy_index}", text) for key, text in job.items()}
            for copy_index in range(FLOOD_NIGHT_COUNT)
            for job in night
        ]
        run_id = submit_run(cluster, flood)
        time.sleep(2)
        flooded = time_small_statements(cluster)
        had_backlog = not cluster.call_api(f"runs/{run_id}")["finished"]
        print(json.dumps({"alone": alone, "flooded": flooded, "had_backlog": had_backlog}), flush=True)
        cluster.run_command("job", "cancel", "--run", run_id)
        drop_outputs(cluster, cluster.call_api(f"runs/{run_id}"))


def measure_throughput(cluster: WillowCluster, arguments: argparse.Namespace) -> None:
    """Time two copies of the night in one queue and in two, alternately."""
    jobs = read_jobs(sorted((arguments.workload / "jobs").glob("*.sql")))
    output_name = re.compile(rf"\b({'|'.join(job['name'] for job in jobs)})\b")
    copies = [{"name": job["name"], "sql": output_name.sub(r"\1_copy", job["sql"])} for job in jobs]
    time_run(cluster, jobs)
    for queue in ("default", "other") * arguments.repeats:
        run_ids = [submit_run(cluster, jobs), submit_run(cluster, copies, queue)]
        reports = [poll_run(cluster, run_id)[-1] for run_id in run_ids]
        print(json.dumps({"second_queue": queue, "seconds": [report["seconds"] for report in reports]}), flush=True)
        for report in reports:
            drop_outputs(cluster, report)


def measure_frozen_follower(cluster: WillowCluster, arguments: argparse.Namespace) -> None:
    """Time commands while the first listed coordinator is a follower that freezes before or during them."""
    while cluster.list_nodes("coordinator")[0]["leader"]:
        cluster.run_command("cluster", "restart-node", "coordinator-1")
    pid = cluster.list_nodes("coordinator")[0]["pid"]
    script = cluster.directory / "job.sql"
    script.write_text("CREATE OR REPLACE TABLE t AS SELECT max(hash(id)) AS result FROM range(100000000)")
    commands = [("run", script), ("sql", script.read_text()), ("sql", "SELECT 1"), ("job", "list")]
    for command in commands * arguments.repeats:
        result: dict[str, Any] = {"command": " ".join(map(str, command))[:16]}
        for name, delay_fraction in (("healthy", None), ("frozen_before", 0.0), ("frozen_during", 0.7)):
            with ThreadPoolExecutor() as executor:
                call = executor.submit(time_command, cluster, command)
                if delay_fraction is not None:
                    time.sleep(delay_fraction * result["healthy"])
                    os.kill(pid, signal.SIGSTOP)
                try:
                    result[name] = call.result()
                finally:
                    os.kill(pid, signal.SIGCONT)
            cluster.call_api("queues")
        print(json.dumps(result), flush=True)


def time_command(cluster: WillowCluster, command: tuple[object, ...]) -> float:
    start = time.monotonic()
    cluster.run_command(*command)
    return round(time.monotonic() - start, 2)


def check_retries(cluster: WillowCluster, arguments: argparse.Namespace) -> None:
    """Retry a run whose jobs succeed one by one, while coordinators die, and count each job's rows."""
    generator = random.Random(arguments.seed)
    directory = cluster.directory / "jobs"
    directory.mkdir()
    for index in range(RETRY_JOB_COUNT):
        (directory / f"{index}.sql").write_text(f"INSERT INTO log_{index} VALUES ({index})")
    pending = generator.sample(range(RETRY_JOB_COUNT), RETRY_JOB_COUNT)
    kill_count = 0
    while pending:
        created, pending = pending[:2], pending[2:]
        cluster.run_command("sql", ";".join(f"CREATE TABLE log_{index} (id INT)" for index in created))
        nodes = cluster.list_nodes("coordinator")
        victims = generator.choice([nodes, nodes[:1], [node for node in nodes if node["leader"]]])
        with ThreadPoolExecutor() as executor:
            command = ("run", directory, "--id", "night", "--retry-failed")
            clients = [executor.submit(cluster.run_command, *command, check=not pending) for _ in range(2)]
            time.sleep(generator.uniform(0.3, 1.0))
            for node in victims:
                os.kill(node["pid"], signal.SIGKILL)
                cluster.run_command("cluster", "stop-node", node["id"])
                kill_count += 1
            cluster.run_command("cluster", "up")
            for client in clients:
                client.result()
    union = " UNION ALL ".join(f"SELECT id FROM log_{index}" for index in range(RETRY_JOB_COUNT))
    ids = sorted(row["id"] for row in json.loads(cluster.run_command("sql", "--format=json", union).stdout))
    if ids != list(range(RETRY_JOB_COUNT)):
        raise RuntimeError(f"expected each job's row once, got {ids}")
    print(json.dumps({"attempts": cluster.call_api("run-analyses/night")["summary"]["attempt"], "kills": kill_count}))


MEASUREMENTS = {
    "estimate": measure_estimates,
    "queues": measure_queues,
    "small_jobs": measure_small_jobs,
    "throughput": measure_throughput,
    "frozen-follower": measure_frozen_follower,
    "retries": check_retries,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("--workload", type=Path, help="a generated workload")
    parser.add_argument("--job", default="", help="part of the name of the job that arrives late, for queues")
    parser.add_argument("--scratch", type=Path, required=True, help="a directory on a disk")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--worker-cores", type=int, default=4)
    parser.add_argument("--worker-memory-mib", type=int, default=2048)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster after a timeout too.
    settings = ClusterSettings(arguments.workers, arguments.worker_memory_mib, arguments.worker_cores)
    allowed_paths = [arguments.workload] if arguments.workload else []
    with (
        tempfile.TemporaryDirectory(dir=arguments.scratch) as directory,
        WillowCluster(LAUNCHER, Path(directory), settings, allowed_paths) as cluster,
    ):
        if arguments.workload:
            cluster.attach_tables(arguments.workload)
        MEASUREMENTS[arguments.measurement](cluster, arguments)


if __name__ == "__main__":
    main()
