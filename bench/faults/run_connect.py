"""Write through Spark Connect with Python functions under faults, beside functions that leak, grow, exit or hang.

Run it with a Python that has the PySpark client. The workers use the same one.
"""

import argparse
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from pyspark.errors import PySparkException
from pyspark.sql import SparkSession
from pyspark.sql import functions as F

from engines.willow_cluster import ClusterSettings
from faults.command_line import create_parser, record_history, report_violations
from faults.deployment import Deployment, Node
from faults.history import History
from faults.injector import TARGETS, Fault, FaultInjector
from faults.rest_client import RestClient
from faults.table_clients import check_tables

FAULT_KINDS = ["kill", "kill-many", "freeze", "restart", "kill-children", "freeze-children"]
WORKER_MEMORY_MIB = 512
ROW_COUNT = 20_000
# The amounts of a version cancel out, unless a retry has mixed two evaluations of draw().
VERSION_QUERY = (
    "WITH drawn AS (SELECT id, draw(id) AS amount FROM source) SELECT {version} AS version, id, amount FROM drawn"
    " UNION ALL SELECT {version}, id, -max(amount) FROM drawn GROUP BY id"
)


def list_children(node: Node) -> list[int]:
    pids: list[int] = []
    for thread in Path(f"/proc/{node.pid}/task").glob("*"):
        with suppress(OSError):
            pids += map(int, (thread / "children").read_text().split())
    return pids


def signal_processes(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def kill_children(deployment: Deployment, fault: Fault) -> None:
    signal_processes(list_children(fault.generator.choice(deployment.list_workers())), signal.SIGKILL)


def freeze_children(deployment: Deployment, fault: Fault) -> None:
    pids = list_children(fault.generator.choice(deployment.list_workers()))
    signal_processes(pids, signal.SIGSTOP)
    time.sleep(fault.seconds)
    signal_processes(pids, signal.SIGCONT)


def sample_memory(deployment: Deployment, history: History, stop_event: threading.Event) -> None:
    """Record the largest resident size of a worker with its children."""
    peak_bytes = 0
    while not stop_event.wait(0.05):
        for worker in deployment.list_workers():
            # A process that has exited during the sample invalidates it, since its memory may be counted twice.
            with suppress(OSError):
                paths = [Path(f"/proc/{pid}/statm") for pid in (worker.pid, *list_children(worker))]
                samples = [[int(path.read_text().split()[1]) for path in paths] for _ in range(2)]
                peak_bytes = max(peak_bytes, sum(map(min, *samples)) * os.sysconf("SC_PAGE_SIZE"))
    history.record_event("peak-memory", mib=peak_bytes >> 20)


def collect_rows(frame: Any) -> list[list[Any]]:
    """A query may fail if its coordinator dies after its first rows, so this repeats it once."""
    try:
        return sorted(map(list, frame.collect()))
    except PySparkException:
        return sorted(map(list, frame.collect()))


def run_writer(spark: Any, table: str, directory: Path, history: History, stop_event: threading.Event) -> None:
    """Each write adds one version to a table or a path. None of them is idempotent."""
    path = str(directory / table)
    spark.udf.register("draw", F.udf(lambda _: random.SystemRandom().randrange(10**9), "long").asNondeterministic())
    spark.range(ROW_COUNT).select(F.udf(lambda value: value + 1, "long")("id").alias("id")).createTempView("source")
    writes: list[tuple[str, Callable[[Any], object]]] = [
        ("table", lambda rows: rows.write.mode("append").saveAsTable(table)),
        ("path", lambda rows: rows.write.mode("append").parquet(path)),
        ("table", lambda rows: rows.localCheckpoint().write.insertInto(table)),
        ("table", lambda rows: spark.table(table).union(rows).write.mode("overwrite").saveAsTable(table)),
        ("path", lambda rows: spark.read.parquet(path).union(rows).write.mode("overwrite").parquet(path)),
        ("table", lambda rows: rows.writeTo(table).append()),
    ]
    expected: dict[str, list[list[int]]] = {"table": [], "path": []}
    for version in count():
        if stop_event.is_set():
            return
        target, write_rows = writes[version % len(writes)]
        write_rows(spark.sql(VERSION_QUERY.format(version=version)))
        expected[target].append([version, 2 * ROW_COUNT, ROW_COUNT * (ROW_COUNT + 1), 0])
        stored = spark.table(table) if target == "table" else spark.read.parquet(path)
        actual = collect_rows(stored.groupBy("version").agg(F.count("*"), F.sum("id"), F.sum("amount")))
        history.record_event("comparison", kind=target, actual=actual, expected=list(expected[target]))


def run_faulty_functions(spark: Any, history: History, stop_event: threading.Event) -> None:
    leaked: list[bytes] = []

    def leak_memory(value: int) -> int:
        leaked.append(b"x" * (50_000 + value))
        return 1

    # Each has the outcome of its job: the sum of its results, or a part of its error.
    cases: list[tuple[str, Callable[[int], object], str, str]] = [
        ("leak", leak_memory, "5min", "[[5000]]"),
        ("growth", lambda value: min(1, len(b"x" * (140 << 20 if value == 77 else 7000))), "5min", "[[5000]]"),
        ("exhaustion", lambda _: len(b"x" * (WORKER_MEMORY_MIB << 20)), "5min", "ran out of memory"),
        ("exit", lambda _: os._exit(9), "5min", "exit status 9"),
        ("hang", lambda _: time.sleep(10**6), "3s", "returned no row"),
    ]
    for index in count():
        if stop_event.is_set():
            return
        kind, function, timeout, expected = cases[index % len(cases)]
        spark.conf.set("willow.function.timeout", timeout)
        try:
            outcome = str(collect_rows(spark.range(5000).select(F.sum(F.udf(function, "long")("id")))))
        except PySparkException as error:
            outcome = str(error)
        actual = expected if expected in outcome else outcome
        history.record_event("comparison", kind=kind, actual=actual, expected=expected)


def run_on_local_cluster(arguments: argparse.Namespace, history: History) -> None:
    directory = arguments.out / "tables"
    directory.mkdir()
    settings = ClusterSettings(3, WORKER_MEMORY_MIB, 2, extra_options=("--allow-user-code", "--python", sys.executable))
    with Deployment(arguments.out, settings, [directory]) as deployment:
        client, stop_event = RestClient(deployment.cluster.directory, history), threading.Event()
        injector = FaultInjector(deployment, client, arguments.seed, TARGETS)
        injector.actions["kill-children"] = partial(kill_children, deployment)
        injector.actions["freeze-children"] = partial(freeze_children, deployment)
        urls = [node["connect_url"] for node in client.send_request("cluster")["nodes"] if node.get("connect_url")]
        sessions = [SparkSession.builder.remote(f"{url}/;token={client.token}").create() for url in (*urls, urls[0])]
        actions = [partial(sample_memory, deployment), partial(run_faulty_functions, sessions[-1])]
        actions += [partial(run_writer, sessions[index], f"versions_{index}", directory) for index in range(len(urls))]
        threads = [history.start_thread(partial(action, history, stop_event)) for action in actions]
        history.run_recording_errors(
            partial(injector.inject_faults, arguments.faults, arguments.interval, arguments.kinds)
        )
        stop_event.set()
        for thread in threads:
            thread.join()
        for session in sessions:
            session.stop()


def main() -> None:
    parser = create_parser(__doc__, default_fault_count=18)
    parser.add_argument("--kinds", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS)
    arguments = parser.parse_args()
    history = record_history(arguments, run_on_local_cluster)
    peak_mib = max((event["mib"] for event in history.list_events("peak-memory")), default=0)
    violations = list(check_tables(history))
    if peak_mib > WORKER_MEMORY_MIB:
        violations.append(f"P1: a worker with its children had {peak_mib} MiB, expected at most {WORKER_MEMORY_MIB}")
    report_violations(history, violations, seed=arguments.seed, peak_mib=peak_mib)


if __name__ == "__main__":
    main()
