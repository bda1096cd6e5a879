"""Run jobs that share stages, with errors, cancellations, commits, memory pressure and faults, on namespaced hosts.

Each job must give the rows that its query gives alone. Needs root.
"""

import argparse
import random
import threading
from contextlib import suppress
from functools import partial
from itertools import count, product
from typing import Any

from engines.willow_cluster import ClusterSettings
from faults.command_line import create_parser, record_history, report_violations
from faults.deployment import Deployment
from faults.history import History
from faults.injector import TARGETS, FaultInjector
from faults.network import Network
from faults.resources import check_resources, sample_resources
from faults.rest_client import RefusedError, RestClient, UnavailableError
from faults.table_clients import check_tables

CLIENT_COUNT = 2
JOB_COUNT = 8
ROW_COUNT = 300_000
# Small tables then get the plans and task counts of large ones.
OPTIONS = ("planner.size-factor=1000", "coordinator.max-task-bytes=500000", "worker.scrub.interval-seconds=5")
FACTS = (
    "SELECT id, IF(id % 3 = 0, 7, id % 40) AS g, pmod(hash(id, {version}), 10000) AS x,"
    " md5(CAST(id + {version} AS STRING)) AS payload FROM range({row_count})"
)
# Each has the columns k and v.
SUBQUERIES = (
    "SELECT label AS k, avg(x / 3e0) AS v FROM {facts} JOIN labels USING (g) WHERE x > label GROUP BY label",
    "SELECT m % 4000 AS k, sum(n) AS v FROM"
    " (SELECT max(x) AS m, count(DISTINCT payload) AS n FROM {facts} GROUP BY id % 50021) GROUP BY 1",
    "SELECT a.x AS k, max(crc32(b.payload)) AS v FROM {facts} a JOIN {facts} b ON a.id = b.id + 1 GROUP BY a.x",
    "SELECT x AS k, sum(n) AS v FROM"
    " (SELECT x, row_number() OVER (PARTITION BY g ORDER BY payload) AS n FROM {facts}) GROUP BY x",
)
READERS = (
    "SELECT k, v FROM ({})",
    "SELECT k, rank() OVER (ORDER BY v) AS v FROM ({})",
    "WITH s AS ({}) SELECT a.k, b.v FROM s a LEFT JOIN s b ON a.k = b.k + 1",
)
FAILING_READER = "SELECT k, raise_error('expected failure') AS v FROM ({})"
VERSIONS = (0, 1)

# The subquery, the reader and the version of the input.
Case = tuple[str, str, int]


def compute_digest(client: RestClient, query: str) -> Any:
    return client.execute_sql(f"SELECT count(*), sum(CAST(xxhash64(k, v) AS DECIMAL(38))) FROM ({query})")


def compute_expected_digests(client: RestClient) -> dict[Case, Any]:
    client.execute_sql("CREATE TABLE labels AS SELECT id % 40 AS g, id % 23 AS label FROM range(200)")
    for version in VERSIONS:
        client.execute_sql(f"CREATE TABLE facts_{version} AS {FACTS.format(version=version, row_count=ROW_COUNT)}")
    return {
        (subquery, reader, version): compute_digest(client, reader.format(subquery.format(facts=f"facts_{version}")))
        for subquery, reader, version in product(SUBQUERIES, READERS, VERSIONS)
    }


def check_job(client: RestClient, job: dict[str, Any], expected: object) -> None:
    actual = job["state"]
    if actual == "committed":
        actual = compute_digest(client, f"TABLE {job['name']}")
        client.execute_sql(f"DROP TABLE {job['name']}")
        if any(stage["plan"].startswith("Copied from") for stage in client.send_request(f"jobs/{job['id']}")["stages"]):
            client.history.record_event("copied-stage", job=job["name"])
    elif any(table["name"] == job["name"] for table in client.send_request("tables")):
        actual += ", but its table exists"
    elif actual == "failed":
        actual = "expected failure" if "expected failure" in job["error"] else job["error"]
    client.history.record_event("comparison", kind=job["state"], job=job["name"], actual=actual, expected=expected)


def run_overlapping_jobs(client: RestClient, run_id: str, digests: dict[Case, Any], generator: random.Random) -> None:
    """One job fails, one is cancelled, and the input is replaced between the jobs of the run."""
    facts, subqueries = f"{run_id}_facts", generator.sample(SUBQUERIES, 2)
    failing_index, cancelled_index = generator.sample(range(JOB_COUNT), 2)
    first_later_index = generator.randrange(1, JOB_COUNT)
    statements: dict[str, str] = {}
    expected: dict[str, object] = {}
    for index in range(JOB_COUNT):
        name, version = f"{run_id}_{index}", int(index >= first_later_index)
        if index in (0, first_later_index):
            statements[f"{facts}_{version}"] = f"CREATE OR REPLACE TABLE {facts} AS TABLE facts_{version}"
        subquery = generator.choice(subqueries)
        reader = FAILING_READER if index == failing_index else generator.choice(READERS)
        statements[name] = f"CREATE TABLE {name} AS {reader.format(subquery.format(facts=facts))}"
        expected[name] = "expected failure" if index == failing_index else digests[subquery, reader, version]
    client.send_request("runs", {"id": run_id, "jobs": [{"name": key, "sql": sql} for key, sql in statements.items()]})
    cancelled_name = f"{run_id}_{cancelled_index}"
    client.send_request(f"runs/{run_id}?wait_millis={generator.randrange(5000)}")
    answer = client.retry_while_unavailable(partial(client.send_once, f"jobs/{cancelled_name}", method="DELETE"))
    if answer["state"] == "cancelled":
        expected[cancelled_name] = "cancelled"
    for job in client.wait_for_run(run_id)["jobs"]:
        if job["name"] in expected:
            check_job(client, job, expected[job["name"]])
    client.execute_sql(f"DROP TABLE {facts}")


def repeat_runs(client: RestClient, digests: dict[Case, Any], name: str, stop_event: threading.Event) -> None:
    generator = random.Random(name)
    for index in count():
        if stop_event.is_set():
            return
        run_overlapping_jobs(client, f"{name}_{index}", digests, generator)


def change_budgets(client: RestClient, generator: random.Random, stop_event: threading.Event) -> None:
    workers = [node for node in client.send_request("cluster")["nodes"] if node.get("load")]
    while not stop_event.wait(generator.expovariate(10)):
        worker = generator.choice(workers)
        pool_bytes = worker["load"]["pool_bytes"]
        budget = {"bytes": generator.choice([pool_bytes, generator.randrange(pool_bytes)])}
        with suppress(RefusedError, UnavailableError):  # The worker or the coordinator may be down.
            client.send_once(f"workers/{worker['id']}/memory-budget", budget, method="PUT")
            client.history.record_event("budget-change")


def run_on_local_cluster(arguments: argparse.Namespace, history: History) -> None:
    options = tuple(f"--set={assignment}" for assignment in (*OPTIONS, *arguments.set))
    settings = ClusterSettings(arguments.workers, 256, 2, extra_options=options)
    with Deployment(arguments.out, settings, [], Network()) as deployment:
        client, stop_event = RestClient(deployment.cluster.directory, history), threading.Event()
        injector = FaultInjector(deployment, client, arguments.seed, TARGETS)
        digests = compute_expected_digests(client)
        actions = [
            partial(sample_resources, deployment, client),
            partial(change_budgets, client, random.Random(arguments.seed)),
            *(partial(repeat_runs, client, digests, f"run_{arguments.seed}_{index}") for index in range(CLIENT_COUNT)),
        ]
        threads = [history.start_thread(partial(action, stop_event)) for action in actions]
        history.run_recording_errors(partial(injector.inject_faults, arguments.faults, arguments.interval, None))
        stop_event.set()
        for thread in threads:
            thread.join()


def main() -> None:
    parser = create_parser(__doc__, default_fault_count=12)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node property")
    arguments = parser.parse_args()
    history = record_history(arguments, run_on_local_cluster)
    violations = [*check_resources(history), *check_tables(history)]
    if not history.list_events("copied-stage"):
        violations.append("no job copied a stage, so the run checked no sharing")
    report_violations(history, violations, seed=arguments.seed)


if __name__ == "__main__":
    main()
