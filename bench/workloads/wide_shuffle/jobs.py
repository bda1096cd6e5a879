"""One aggregation in which nearly every row crosses the shuffle."""

from pathlib import Path

from harness.workload import write_job_files

QUERY = "SELECT account, COUNT(*) AS payment_count, SUM(amount) AS total FROM payments GROUP BY account"


def write_jobs(jobs_directory: Path) -> None:
    write_job_files(jobs_directory, {"account_totals": QUERY})
