"""Time a shuffle of several times the pool on disks with seeks, against its sequential I/O and its CPU time.

The input is one incompressible file with many hard links, so only the spills need disk space. The output is checked.
"""

import argparse
import json
import os
import sys
import tempfile
from operator import itemgetter
from pathlib import Path

import duckdb

from harness.runner import parse_positive_integer
from harness.workload import write_job_files
from memory.single_worker import add_worker_options, count_disks, create_cluster, measure_jobs, read_worker
from workloads.generation import build_random_macros

VALUE_COLUMNS = [f"value_{index}" for index in range(15)]
ROW_BYTES = 8 * (1 + len(VALUE_COLUMNS))

# A file has one row group, so that a map task reads all of it, however small the reducers are.
FILE_BYTES = 128 << 20

# A stage has this many partitions more than its input needs; see StageSizing.choosePartitionCount.
SPARE_PARTITION_COUNT = 512

# A full outer join cannot broadcast its small side.
QUERY = f"""SELECT count(*) AS row_count, count(flag_id) AS flagged_count, sum(reading_id) AS id_sum,
  {", ".join(f"max({name}) AS max_{name}" for name in VALUE_COLUMNS)}
FROM readings FULL JOIN flags ON reading_id = flag_id"""


def write_tables(tables_directory: Path, seed: int, file_count: int) -> list[int]:
    """Return the expected row of `QUERY`."""
    values = ", ".join(f"random_bits(i, {index}) AS {name}" for index, name in enumerate(VALUE_COLUMNS))
    row_count = FILE_BYTES // ROW_BYTES
    queries = {
        "readings": f"SELECT i AS reading_id, {values} FROM range({row_count}) AS indexes(i)",
        "flags": "SELECT range * 100 AS flag_id FROM range(1000)",
    }
    with duckdb.connect() as connection:
        connection.execute(build_random_macros(seed))
        for table, query in queries.items():
            (tables_directory / table).mkdir(parents=True)
            connection.sql(query).create(table)
            connection.table(table).write_parquet(
                str(tables_directory / table / "part-0.parquet"), row_group_size=2 * row_count
            )
        file_row = connection.sql(QUERY).fetchall()[0]
    for index in range(1, file_count):
        os.link(tables_directory / "readings/part-0.parquet", tables_directory / f"readings/part-{index}.parquet")
    return [total * file_count for total in file_row[:3]] + list(file_row[3:])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_worker_options(parser, 8, 256)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--memory-multiple", type=float, default=10, help="the shuffle's size over the worker's memory")
    parser.add_argument(
        "--partitions", type=parse_positive_integer, default=30_000, help="above 4,096, each needs 32 KB of the pool"
    )
    parser.add_argument("--timeout", type=float, default=600, help="seconds after which the job is cancelled")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the cluster")
    arguments = parser.parse_args()
    memory_bytes = (arguments.cores * arguments.memory_mib_per_core) << 20
    file_count = max(1, round(arguments.memory_multiple * memory_bytes / FILE_BYTES))
    shuffle_bytes = file_count * FILE_BYTES
    needed_partition_count = max(arguments.partitions // 2, arguments.partitions - SPARE_PARTITION_COUNT, 1)
    settings = [f"coordinator.max-task-bytes={shuffle_bytes // needed_partition_count}", *arguments.set]
    with tempfile.TemporaryDirectory(prefix="willow-") as name:
        directory = Path(name)
        workload = directory / "workload"
        expected_row = write_tables(workload / "tables", arguments.seed, file_count)
        write_job_files(workload / "jobs", {"totals": QUERY})
        options = [f"--set={setting}" for setting in settings]
        with create_cluster(arguments, directory, workload, "elastic", options) as cluster:
            cluster.attach_tables(workload)
            pool_bytes = read_worker(cluster)["load"]["pool_bytes"]
            measurement = measure_jobs(cluster, workload / "jobs", arguments.timeout)
            job = measurement.report["jobs"][0]
            stages = cluster.call_api(f"jobs/{job['id']}")["stages"]
            rows = cluster.query_rows("SELECT * FROM totals") if job["state"] == "committed" else []
    reader = next(stage for stage in stages if "Join" in stage["plan"])
    usages = [stage["usage"] for stage in stages if stage.get("usage")]
    # What exceeds the pool is written once and read once. Further passes of the implementation do not raise the bound.
    io_seconds = 2 * max(0, shuffle_bytes - pool_bytes) / count_disks(arguments) / arguments.disk_bytes_per_second
    cpu_seconds_per_core = measurement.compute_cpu_seconds() / arguments.cores
    output_matches = [[int(value) for value in row] for row in rows] == [expected_row]
    result = {
        "state": job["state"],
        "error": job["error"],
        "output_matches": output_matches,
        "shuffle_to_pool_ratio": round(shuffle_bytes / pool_bytes, 1),
        "median_partition_bytes": max(usages, key=itemgetter("encoded_output_bytes"))["median_partition_bytes"],
        "reducer_count": reader["task_count"],
        "finished_reducer_count": reader["finished_task_count"],
        "seconds": round(job["seconds"], 1),
        "sequential_io_seconds": round(io_seconds, 1),
        "cpu_seconds_per_core": round(cpu_seconds_per_core, 1),
        "time_to_bound_ratio": round(job["seconds"] / max(io_seconds, cpu_seconds_per_core), 2),
        **measurement.summarize_disks(),
    }
    print(json.dumps(result))
    return 0 if output_matches else 1


if __name__ == "__main__":
    sys.exit(main())
