"""Typical transformations of an event log, each written in the way that an analyst would."""

from pathlib import Path

from harness.workload import read_named_queries, write_job_files


def write_jobs(jobs_directory: Path) -> None:
    write_job_files(jobs_directory, read_named_queries(Path(__file__).with_name("jobs.sql")))
