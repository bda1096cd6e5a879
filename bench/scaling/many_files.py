"""Run concurrent jobs over very many small files on the smallest workers, and check their results and memory."""

import argparse
import json
import math
import os
import tempfile
from collections import Counter
from pathlib import Path

import duckdb

from engines.willow_cluster import ClusterSettings, WillowCluster, read_peak_rss_bytes
from harness.runner import parse_positive_integer
from run_willow import read_cpu_seconds

ROWS_PER_FILE = 20
FILES_PER_PARTITION = 1000


def link_files(directory: Path, file_count: int) -> None:
    """Every file of a partition is a hard link to its first one."""
    for index in range(file_count):
        partition, offset = divmod(index, FILES_PER_PARTITION)
        first_path = directory / f"day={partition}" / "part-0.parquet"
        if offset == 0:
            first_path.parent.mkdir(parents=True)
            duckdb.sql(f"SELECT range AS id FROM range({ROWS_PER_FILE})").write_parquet(str(first_path))
        else:
            os.link(first_path, first_path.with_name(f"part-{offset}.parquet"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    parser.add_argument("--files", type=parse_positive_integer, default=1_000_000)
    parser.add_argument("--jobs", type=parse_positive_integer, default=48)
    parser.add_argument("--workers", type=parse_positive_integer, default=2)
    parser.add_argument("--worker-cores", type=parse_positive_integer, default=4)
    parser.add_argument("--file-directory", type=Path, metavar="DIR", help="where to create the files, such as a tmpfs")
    parser.add_argument("--parts", type=parse_positive_integer, default=1, help="a job reads one of N day ranges")
    arguments = parser.parse_args()
    day_count = math.ceil(arguments.files / FILES_PER_PARTITION)

    def get_day_range(job_index: int) -> range:
        part = job_index % arguments.parts
        return range(day_count * part // arguments.parts, day_count * (part + 1) // arguments.parts)

    settings = ClusterSettings(arguments.workers, 256, arguments.worker_cores)
    with (
        tempfile.TemporaryDirectory(prefix="willow-") as directory,
        tempfile.TemporaryDirectory(dir=arguments.file_directory) as files,
        WillowCluster(arguments.launcher, Path(directory, "cluster"), settings, [Path(files)]) as cluster,
    ):
        link_files(Path(files), arguments.files)
        cluster.run_command("table", "attach", "events", files)
        jobs_directory = Path(directory, "jobs")
        jobs_directory.mkdir()
        for index in range(arguments.jobs):
            condition = f"day >= {get_day_range(index).start} AND day < {get_day_range(index).stop}"
            query = f"CREATE TABLE total_{index} AS SELECT sum(id + {index}) AS total FROM events WHERE {condition}"
            (jobs_directory / f"total_{index}.sql").write_text(query)
        nodes = cluster.list_nodes()
        report = cluster.run_jobs(jobs_directory, timeout_seconds=None)
        totals = " UNION ALL ".join(f"SELECT total FROM total_{index}" for index in range(arguments.jobs))
        actual = sorted(map(int, cluster.run_command("sql", "--format", "csv", totals).stdout.split()[1:]))
        file_counts = Counter(index // FILES_PER_PARTITION for index in range(arguments.files))
        expected = sorted(
            sum(file_counts[day] for day in get_day_range(index)) * sum(range(index, index + ROWS_PER_FILE))
            for index in range(arguments.jobs)
        )
        summary = {
            "seconds": report["seconds"],
            "outputs_match": actual == expected,
            "task_count": sum(job["started_task_count"] for job in report["jobs"]),
            "task_retry_count": report["task_retry_count"],
            "cpu_seconds": round(read_cpu_seconds(nodes)),
            "peak_rss_mib": {node["id"]: read_peak_rss_bytes(node["pid"]) >> 20 for node in nodes},
        }
        print(json.dumps(summary))


if __name__ == "__main__":
    main()
