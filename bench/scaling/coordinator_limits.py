"""Fill a new cluster up to its limits on tables, locks and jobs, and then apply faults to its coordinators.

Each limit is reached when the cluster refuses more. The phases then make a follower install a snapshot, kill the
leader, restart all coordinators, and fail the job on which all queued jobs depend. Each prints one JSON line with
its longest turn of an event loop. The exit code is 1 if a coordinator has crashed or a turn has exceeded a second.
"""

import argparse
import itertools
import json
import os
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from uuid import uuid4

from engines.willow_cluster import ClusterSettings, WillowCluster
from faults.history import wait_until
from scaling.large_run import list_slow_turns

COLUMN_COUNT = 100
VIEW_TABLE_COUNT = 365
JOBS_PER_UPLOAD = 500
MIN_LARGE_RUN_JOBS = 1_001
MAX_TURN_MILLIS = 1_000
TIMEOUT_SECONDS = 900
ENDLESS_QUERY = "SELECT max(hash(a.id, b.id)) FROM range(3000000) a CROSS JOIN range(3000000) b"


def list_segment_starts(data_directory: Path) -> list[int]:
    names = (path.name for path in data_directory.glob("raft/*/current/log_*"))
    return [int(name.split("_")[-1].split("-")[0]) for name in names]


class LimitBenchmark:
    def __init__(self, cluster: WillowCluster) -> None:
        self.cluster = cluster
        self.table_indexes = itertools.count()
        self.queued_run_ids: list[str] = []
        self.slowest_turn_millis = 0
        self.unavailable_count = 0

    @contextmanager
    def measure_phase(self, name: str) -> Iterator[dict[str, object]]:
        earlier_turns = list_slow_turns(self.cluster)
        self.unavailable_count = 0
        start = time.monotonic()
        result: dict[str, object] = {"phase": name}
        yield result
        action, millis = max(list_slow_turns(self.cluster) - earlier_turns, key=lambda turn: turn[1], default=("", 0))
        self.slowest_turn_millis = max(self.slowest_turn_millis, millis)
        result |= {"seconds": round(time.monotonic() - start), "slowest_turn_millis": millis, "action": action}
        result["unavailable_replies"] = self.unavailable_count
        print(json.dumps(result), flush=True)

    def call_api(self, path: str, body: object = None, method: str | None = None) -> Any:
        """Repeats a request after status 503, as the command line does."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                return self.cluster.call_api(path, body, method)
            except HTTPError as error:
                if error.code != 503 or time.monotonic() > deadline:
                    raise
                self.unavailable_count += 1
                time.sleep(1)

    def submit_run(self, scripts: list[str]) -> str:
        jobs = [{"name": f"job_{index}", "sql": sql} for index, sql in enumerate(scripts)]
        parts = itertools.batched(jobs, JOBS_PER_UPLOAD)
        upload_ids = [self.call_api("uploads", {"jobs": part})["id"] for part in parts]
        run_id = f"auto-{uuid4()}"
        self.call_api("runs", {"id": run_id, "jobs": [], "upload_ids": upload_ids})
        return run_id

    def wait_for_jobs(self, run_id: str) -> list[dict[str, Any]]:
        while not (report := self.call_api(f"runs/{run_id}?wait_millis=60000"))["finished"]:
            pass
        return list(report["jobs"])

    def commit_jobs(self, scripts: list[str]) -> None:
        errors = [job["error"] for job in self.wait_for_jobs(self.submit_run(scripts)) if job["state"] != "committed"]
        if errors:
            raise RuntimeError(f"{len(errors)} jobs did not commit: {errors[0]}")

    def create_view(self) -> None:
        names = [f"day_{index}" for index in range(VIEW_TABLE_COUNT)]
        view = "CREATE VIEW days AS " + " UNION ALL ".join(f"SELECT id FROM {name}" for name in names)
        self.commit_jobs([*(f"CREATE TABLE {name} (id BIGINT)" for name in names), view])

    def fill_catalog(self, result: dict[str, object]) -> None:
        columns = ", ".join(f"column_{index} BIGINT" for index in range(COLUMN_COUNT - 1))
        states: Counter[str] = Counter()
        while not states["refused"]:
            indexes = itertools.islice(self.table_indexes, 3_000)
            run_id = self.submit_run([f"CREATE TABLE wide_{index} ({columns}, own_{index} INT)" for index in indexes])
            states.update(job["state"] for job in self.wait_for_jobs(run_id))
        result["jobs_by_state"] = states

    def fill_queue(self, result: dict[str, object], job_count: int, format_job: Callable[[int], str]) -> None:
        """Halves `job_count` after each refusal."""
        queued_count = 0
        while job_count >= MIN_LARGE_RUN_JOBS:
            start = time.monotonic()
            try:
                self.queued_run_ids.append(
                    self.submit_run([format_job(next(self.table_indexes)) for _ in range(job_count)])
                )
                queued_count += job_count
            except HTTPError as refusal:
                message = refusal.read().decode()
                if "limit" not in message:
                    raise RuntimeError(message) from refusal
                result |= {"refusal": message, "refusal_seconds": round(time.monotonic() - start, 1)}
                job_count //= 2
        result["queued_jobs"] = queued_count

    def wait_for_coordinators(self) -> None:
        def answers_query(coordinator_index: int) -> bool:
            self.cluster.coordinator_index = coordinator_index
            try:
                return self.cluster.query_rows("SELECT count(*) FROM day_1") == [[0]]
            except (OSError, RuntimeError):
                return False

        wait_until(
            lambda: self.list_crashes() or all(answers_query(index) for index in (2, 1, 0)),
            "an answer from each coordinator",
            TIMEOUT_SECONDS,
        )
        if self.list_crashes():
            raise RuntimeError(f"Crashed: {self.list_crashes()}")

    def list_crashes(self) -> list[str]:
        return [path.parent.name for path in self.cluster.directory.glob("nodes/coordinator-*/crash.log")]

    def install_snapshot(self, result: dict[str, object]) -> None:
        """Pauses a follower, which keeps its state, until the leader has purged the entries that it lacks."""
        coordinators = self.cluster.list_nodes("coordinator")
        self.cluster.coordinator_index = next(index for index, node in enumerate(coordinators) if node["leader"])
        follower = coordinators[self.cluster.coordinator_index - 1]
        leader_directory = self.cluster.directory / "data" / coordinators[self.cluster.coordinator_index]["id"]
        os.kill(follower["pid"], signal.SIGSTOP)
        try:
            paused_index = max(list_segment_starts(leader_directory))
            while min(list_segment_starts(leader_directory)) <= paused_index:
                # Only whole segments are purged, so the entries need bytes too.
                self.call_api("uploads", {"jobs": [{"name": "padding", "sql": os.urandom(100_000).hex()}]})
                for _ in range(100):
                    self.call_api("tables/day_1")  # Logs an entry.
        finally:
            os.kill(follower["pid"], signal.SIGCONT)
        result["follower"] = follower["id"]
        self.wait_for_coordinators()

    def restart_coordinators(self, is_selected: Callable[[dict[str, Any]], bool]) -> None:
        for node in filter(is_selected, self.cluster.list_nodes("coordinator")):
            os.kill(node["pid"], signal.SIGKILL)
            wait_until(lambda node=node: not Path(f"/proc/{node['pid']}/fd/0").exists(), "the exit")  # type: ignore[misc]
        self.cluster.run_command("cluster", "up", "--no-wait")
        self.wait_for_coordinators()

    def run_phases(self) -> None:
        self.create_view()
        with self.measure_phase("fill the catalog") as result:
            self.fill_catalog(result)
        blocker_run_id = self.submit_run([f"INSERT INTO day_0 {ENDLESS_QUERY}"])
        with self.measure_phase("fill the locks") as result:
            self.fill_queue(result, 60_000, "CREATE TABLE report_{0} AS SELECT * FROM days WHERE id = {0}".format)
        with self.measure_phase("fill the jobs") as result:
            self.fill_queue(result, 60_000, "CREATE TABLE report_{0} AS SELECT * FROM day_0".format)
        with self.measure_phase("install a snapshot") as result:
            self.install_snapshot(result)
        with self.measure_phase("kill the leader"):
            self.restart_coordinators(lambda node: node["leader"])
        with self.measure_phase("restart all coordinators"):
            self.restart_coordinators(lambda _: True)
        with self.measure_phase("fail a job") as result:
            self.call_api(f"runs/{blocker_run_id}", method="DELETE")
            result["jobs_by_state"] = Counter(job["state"] for job in self.wait_for_jobs(self.queued_run_ids[-1]))
        with self.measure_phase("drop tables and create one"):
            self.commit_jobs([f"DROP TABLE IF EXISTS wide_{index}" for index in range(3_000)])
            self.commit_jobs(["CREATE TABLE last (id BIGINT)"])
            self.wait_for_coordinators()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, default=Path(__file__).parents[2] / "bin/willow")
    parser.add_argument("--directory", type=Path, help="a new directory for the cluster, which keeps its logs")
    parser.add_argument("cluster_options", nargs="*", help="further arguments of `cluster up`, after --")
    arguments = parser.parse_args()
    # The default interval would make the wait for a purged log take minutes.
    options = ("--set", "coordinator.snapshot-interval=1024", *arguments.cluster_options)
    settings = ClusterSettings(1, 1024, 2, extra_options=options)
    with (
        tempfile.TemporaryDirectory(prefix="willow-limits-") as name,
        WillowCluster(arguments.launcher, arguments.directory or Path(name) / "cluster", settings, []) as cluster,
    ):
        benchmark = LimitBenchmark(cluster)
        benchmark.run_phases()
    sys.exit(1 if benchmark.slowest_turn_millis > MAX_TURN_MILLIS else 0)


if __name__ == "__main__":
    main()
