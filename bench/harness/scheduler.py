"""Run jobs with bounded concurrency, in an order that is the same for every engine."""

import hashlib
import sys
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass

from harness.workload import Job

CANCELLATION_INTERVAL_SECONDS = 1.0


@dataclass(frozen=True)
class JobResult:
    name: str
    seconds: float
    error: str | None


def sort_for_submission(jobs: list[Job]) -> list[Job]:
    """Sort by the SHA-256 of the job name, which interleaves templates and sizes."""
    return sorted(jobs, key=lambda job: hashlib.sha256(job.name.encode()).digest())


def time_job(job: Job, execute_job: Callable[[Job], None]) -> JobResult:
    start = time.monotonic()
    error = None
    try:
        execute_job(job)
    except Exception as exception:
        error = " ".join(f"{type(exception).__name__}: {exception}".split())[:600]
    return JobResult(job.name, time.monotonic() - start, error)


def run_jobs(
    jobs: list[Job],
    execute_job: Callable[[Job], None],
    cancel_running_jobs: Callable[[], None],
    concurrency: int,
    timeout_seconds: float,
) -> list[JobResult]:
    """Return one result per job. Failed jobs are not resubmitted, and their dependents fail.

    After `timeout_seconds`, running jobs are cancelled and pending jobs fail.
    """
    deadline = time.monotonic() + timeout_seconds
    pending = sort_for_submission(jobs)
    running: set[Future[JobResult]] = set()
    results: dict[str, JobResult] = {}

    def record_result(result: JobResult) -> None:
        results[result.name] = result
        print(f"{result.name} {result.seconds:.2f} s {result.error or 'ok'}", file=sys.stderr, flush=True)

    with ThreadPoolExecutor(concurrency) as executor:
        while pending or running:
            timed_out = time.monotonic() >= deadline
            if timed_out:
                cancel_running_jobs()
            for job in [job for job in pending if job.dependencies <= results.keys()]:
                failed_dependencies = sorted(name for name in job.dependencies if results[name].error)
                if failed_dependencies:
                    record_result(JobResult(job.name, 0.0, f"dependencies failed: {failed_dependencies}"))
                elif timed_out:
                    record_result(JobResult(job.name, 0.0, f"not started within {timeout_seconds} s"))
                elif len(running) < concurrency:
                    running.add(executor.submit(time_job, job, execute_job))
                else:
                    continue
                pending.remove(job)
            finished, running = wait(running, CANCELLATION_INTERVAL_SECONDS, FIRST_COMPLETED)
            for future in finished:
                record_result(future.result())
    return list(results.values())
