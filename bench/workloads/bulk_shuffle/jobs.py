"""One job that does little but shuffle: a full outer join cannot broadcast its small side."""

from pathlib import Path

from harness.workload import write_job_files
from workloads.bulk_shuffle.tables import VALUE_COLUMNS

SCAN_COUNT = 16
QUERY = f"""
SELECT COUNT(f.reading_id) AS flagged_count, {", ".join(f"MAX({name}) AS max_{name}" for name in VALUE_COLUMNS)}
FROM ({" UNION ALL ".join(["SELECT * FROM readings"] * SCAN_COUNT)}) AS r
FULL JOIN flags AS f ON r.reading_id = f.reading_id"""


def write_jobs(jobs_directory: Path) -> None:
    write_job_files(jobs_directory, {"reading_maximums": QUERY})
