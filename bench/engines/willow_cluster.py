"""Drive a local Willow cluster through its command line."""

import json
import os
import re
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen
from uuid import uuid4

from harness.workload import list_tables

COMMAND_TIMEOUT_SECONDS = 900


@dataclass(frozen=True)
class ClusterSettings:
    worker_count: int
    worker_memory_mib: int
    worker_core_count: int
    coordinator_count: int = 3
    task_slot_count: int | None = None
    memory_policy: str = "elastic"
    extra_options: tuple[str, ...] = ()  # Further arguments of `cluster up`.


def read_peak_rss_bytes(pid: int) -> int:
    """Return the kernel's high-water mark of the resident size of `pid`, if it still has its first JVM."""
    if b"-Dwillow.worker.replacement=true" in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
        raise ProcessLookupError(f"process {pid} has replaced its JVM, which killed its tasks and reset its peak")
    match = re.search(r"^VmHWM:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text(), re.MULTILINE)
    if match is None:
        raise ProcessLookupError(f"process {pid} has exited")
    return int(match[1]) * 1024


class ClusterClient:
    """Sends commands to the cluster in `directory`."""

    def __init__(self, launcher: Path, directory: Path, coordinator_index: int = 0) -> None:
        self.launcher = launcher.resolve()
        self.directory = directory.resolve()
        self.coordinator_index = coordinator_index
        self.command_prefix: list[str] = []

    def run_command(
        self, *arguments: object, check: bool = True, timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS
    ) -> subprocess.CompletedProcess[str]:
        command = [str(argument) for argument in (*self.command_prefix, self.launcher, *arguments)]
        environment = {**os.environ, "WILLOW_CLUSTER": str(self.directory)}
        result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout_seconds)
        if check and result.returncode != 0:
            raise RuntimeError(f"willow {' '.join(command[1:4])} exited {result.returncode}: {result.stderr[-600:]}")
        return result

    def call_api(self, path: str, body: object = None, method: str | None = None) -> Any:
        """Call one coordinator without a JVM start. The default `method` is POST with a `body`, else GET."""
        return json.loads(self.send_request(path, body, method))

    def query_rows(self, sql: str) -> list[list[Any]]:
        try:
            lines = self.send_request("queries", {"id": f"auto-{uuid4()}", "sql": sql}).splitlines()
        except HTTPError as error:
            raise RuntimeError(f"{sql}: {error.read().decode()}") from error
        return [json.loads(line.decode(errors="replace")) for line in lines[1:]]

    def send_request(self, path: str, body: object = None, method: str | None = None) -> bytes:
        url = (self.directory / "coordinator-urls").read_text().split()[self.coordinator_index]
        headers = {"Authorization": f"Bearer {(self.directory / 'token').read_text()}"}
        data = None if body is None else json.dumps(body).encode()
        context = None
        if url.startswith("https:"):
            context = ssl.create_default_context(cafile=self.directory / "certificate.pem")
        request = Request(f"{url}/api/v1/{path}", data, headers, method=method)
        with urlopen(request, timeout=COMMAND_TIMEOUT_SECONDS, context=context) as response:
            return bytes(response.read())

    def list_nodes(self, role: str | None = None) -> list[dict[str, Any]]:
        nodes = json.loads(self.run_command("cluster", "status", "--json").stdout)["nodes"]
        return [node for node in nodes if role in (None, node["role"])]

    def attach_tables(self, workload_directory: Path) -> None:
        for name, path in list_tables(workload_directory).items():
            self.run_command("table", "attach", name, path.resolve())

    def run_jobs(
        self, jobs_path: Path, max_job_count: int | None = None, timeout_seconds: float | None = COMMAND_TIMEOUT_SECONDS
    ) -> dict[str, Any]:
        """Return the report of `willow run`, whether or not every job committed."""
        report_path = self.directory / f"{jobs_path.name}.report.json"
        report_path.unlink(missing_ok=True)
        options = [] if max_job_count is None else ["--max-jobs", max_job_count]
        result = self.run_command(
            "run", jobs_path.resolve(), "--report", report_path, *options, check=False, timeout_seconds=timeout_seconds
        )
        if not report_path.exists():
            raise RuntimeError(f"willow run exited {result.returncode} without a report: {result.stderr[-600:]}")
        return dict(json.loads(report_path.read_text()))

    def export_outputs(self, report: dict[str, Any], output_directory: Path, concurrency: int = 1) -> None:
        names = dict.fromkeys(job["name"] for job in report["jobs"] if job["state"] == "committed")
        with ThreadPoolExecutor(concurrency) as executor:
            list(executor.map(lambda name: self.export_table(name, output_directory / name), names))

    def export_table(self, name: str, directory: Path) -> None:
        self.call_api("exports", {"name": name, "directory": str(directory.resolve())})


class WillowCluster(ClusterClient):
    """Context manager that starts the cluster on entry and stops it on exit."""

    def __init__(self, launcher: Path, directory: Path, settings: ClusterSettings, allowed_paths: list[Path]) -> None:
        super().__init__(launcher, directory)
        self.settings = settings
        self.allowed_paths = [path.resolve() for path in allowed_paths]

    def __enter__(self) -> "WillowCluster":
        try:
            self.start()
        except BaseException:
            with suppress(RuntimeError):
                self.stop()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    def start(self) -> None:
        settings = self.settings
        options = ["--dir", self.directory, "--coordinators", settings.coordinator_count]
        options += ["--workers", settings.worker_count, "--worker-cores", settings.worker_core_count]
        options += ["--worker-memory", f"{settings.worker_memory_mib}m", "--memory-policy", settings.memory_policy]
        if settings.task_slot_count is not None:
            options += ["--task-slots", settings.task_slot_count]
        for path in self.allowed_paths:
            options += ["--allow-path", path]
        self.run_command("cluster", "up", *options, *settings.extra_options)

    def stop(self) -> None:
        self.run_command("cluster", "down")
