"""Run row changes, backfills, maintenance and retries under faults, on workers that have two disks each."""

import argparse
import shutil
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from engines.willow_cluster import ClusterSettings
from faults import table_clients
from faults.command_line import create_parser, record_history, report_violations
from faults.deployment import Deployment
from faults.history import History
from faults.injector import TARGETS, Fault, FaultInjector
from faults.resources import check_resources, sample_resources
from faults.rest_client import RestClient
from faults.spark_clients import SparkClients
from lake.services import start_catalog, start_spark

FAULT_KINDS = ["kill", "kill-many", "freeze", "restart", "drain-running", "erased-running-disk"]
# The interval of a worker's disk checks is 2 s. Until it has noticed, the cluster counts the lost copies.
DISK_DETECTION_SECONDS = 6
SPARK_SETTINGS = {"spark.master": "local[2]", "spark.sql.shuffle.partitions": "2"}


def erase_running_disk(disks: list[Path], fault: Fault) -> None:
    shutil.rmtree(fault.generator.choice(disks) / fault.node.id, ignore_errors=True)
    time.sleep(DISK_DETECTION_SECONDS)


def run_clients(client: RestClient, directory: Path, seed: int, inject_faults: Callable[[], None], spark: Any) -> None:
    stop_event = threading.Event()
    create_clients = partial(table_clients.TableClients, client, stop_event, seed=seed)
    changing_clients = [
        create_clients("managed_", lambda _: ""),
        create_clients("iceberg_", lambda table: f"USING iceberg LOCATION '{directory / table}'"),
        create_clients("lake.db.", lambda _: ""),
    ]
    if spark is not None:
        changing_clients.append(SparkClients(client, stop_event, seed, spark))
    directory_clients = create_clients("directory_", lambda table: f"USING parquet LOCATION '{directory / table}'")
    expected = table_clients.compute_expensive_digest(client)
    actions: list[Callable[[], None]] = [
        partial(table_clients.run_expensive_jobs, client, stop_event, expected),
        partial(table_clients.run_retries, client, stop_event),
        directory_clients.run_backfills,
    ]
    for clients in changing_clients:
        clients.create_accounts()
        actions += [partial(clients.run_row_writer, writer) for writer in range(table_clients.WRITER_COUNT)]
        actions += [clients.run_row_reader, clients.run_maintenance, clients.run_backfills]
    threads = [client.history.start_thread(action) for action in actions]
    client.history.run_recording_errors(inject_faults)
    stop_event.set()
    for thread in threads:
        thread.join()
    for clients in changing_clients:
        clients.read_accounts()


def run_on_local_cluster(arguments: argparse.Namespace, history: History) -> None:
    directory, disks = arguments.out / "tables", [arguments.out / f"disk-{index}" for index in range(2)]
    for path in (directory, *disks):
        path.mkdir()
    with ExitStack() as services:
        uri = services.enter_context(start_catalog(directory / "warehouse"))
        spark = arguments.runtime_jar and services.enter_context(
            start_spark(uri, arguments.runtime_jar, SPARK_SETTINGS)
        )
        options = [f"--set={assignment}" for assignment in (f"catalog.lake.uri={uri}", *arguments.set)]
        settings = ClusterSettings(4, 256, 2, extra_options=(*options, *(f"--data-dir={disk}" for disk in disks)))
        with Deployment(arguments.out, settings, [directory]) as deployment:
            client = RestClient(deployment.cluster.directory, history)
            injector = FaultInjector(deployment, client, arguments.seed, TARGETS)
            injector.actions["erased-running-disk"] = partial(erase_running_disk, disks)
            stop_event = threading.Event()
            sampler = history.start_thread(partial(sample_resources, deployment, client, stop_event))
            try:
                inject_faults = partial(injector.inject_faults, arguments.faults, arguments.interval, arguments.kinds)
                run_clients(client, directory, arguments.seed, inject_faults, spark)
            finally:
                stop_event.set()
                sampler.join()


def main() -> None:
    parser = create_parser(__doc__, default_fault_count=12)
    parser.add_argument("--kinds", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node property")
    parser.add_argument("--runtime-jar", type=Path, help="iceberg-spark-runtime: adds Spark as a concurrent writer")
    arguments = parser.parse_args()
    history = record_history(arguments, run_on_local_cluster)
    violations = [*check_resources(history), *table_clients.check_tables(history)]
    report_violations(history, violations, seed=arguments.seed)


if __name__ == "__main__":
    main()
