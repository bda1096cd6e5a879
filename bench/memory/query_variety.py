"""Run a night of 2,000 different queries on one worker, and print the time of each tenth. Every output is checked.

All tenths have the same operators and keys, and almost the same expressions in other combinations, so their work is
equal. A last tenth that is slower than the second shows that the worker degrades, for example in its code cache.
"""

import argparse
import json
import os
import sys
import tempfile
from itertools import product
from pathlib import Path

from compare import check_outputs
from harness.workload import write_job_files
from memory.single_worker import USER_MEMORY_MIB_PER_CORE, add_worker_options, create_cluster, measure_jobs
from workloads.matrix.expressions import FACT_EXPRESSIONS
from workloads.matrix.tables import DISTRIBUTIONS, KEY_TYPES, write_tables

TENTH_QUERY_COUNT = 200
SUBQUERIES = [
    "SELECT MAX({first}) AS a, MIN({second}) AS b FROM facts GROUP BY {key}",
    "SELECT DISTINCT {key}, {first} AS a, {second} AS b FROM facts",
    "SELECT {first} AS a, {second} AS b FROM facts JOIN {dimension} ON {key} = {dimension_key} AND category < 40",
    "SELECT LAG({first}) OVER (PARTITION BY {key} ORDER BY id) AS a, {second} AS b FROM facts",
    "SELECT {first} AS a, {second} AS b FROM facts ORDER BY {key}, id LIMIT 10000",
]


def build_queries(tenth_index: int) -> dict[str, str]:
    expressions = list(FACT_EXPRESSIONS.values())
    shapes = list(product(KEY_TYPES, DISTRIBUTIONS, SUBQUERIES))
    queries = {}
    for index in range(TENTH_QUERY_COUNT):
        key_type, distribution, template = shapes[index % len(shapes)]
        subquery = template.format(
            first=expressions[(index + 5 * tenth_index) % len(expressions)],
            second=expressions[(3 * index + 11 * tenth_index + 1) % len(expressions)],
            key=f"{key_type}_{distribution}",
            dimension=f"dimension_{distribution}",
            dimension_key=f"{key_type}_key",
        )
        queries[f"query_{tenth_index}_{index:03d}"] = (
            f"SELECT COUNT(*) AS n, MAX(a) AS a, MIN(b) AS b FROM ({subquery}) AS q"
        )
    return queries


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_worker_options(parser, len(os.sched_getaffinity(0)), USER_MEMORY_MIB_PER_CORE)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--scale", type=float, default=0.5, help="1 is 10 million rows for each query")
    arguments = parser.parse_args()
    tenths = [build_queries(index) for index in range(10)]
    with tempfile.TemporaryDirectory(prefix="willow-") as name:
        directory = Path(name)
        workload = directory / "workload"
        write_tables(workload / "tables", arguments.scale, arguments.seed)
        write_job_files(workload / "jobs", {name: query for tenth in tenths for name, query in tenth.items()})
        with create_cluster(arguments, directory, workload, "elastic", []) as cluster:
            cluster.attach_tables(workload)
            measurements = []
            for index, queries in enumerate(tenths, start=1):
                write_job_files(workload / f"tenth-{index}", queries)
                measurement = measure_jobs(cluster, workload / f"tenth-{index}")
                measurement.require_commits()
                measurements.append(measurement)
                summary = {
                    "tenth": index,
                    "seconds": round(measurement.report["seconds"], 1),
                    "cpu_seconds": round(measurement.compute_cpu_seconds(), 1),
                    "load_average": round(os.getloadavg()[0], 1),
                }
                print(json.dumps(summary), flush=True)
            for measurement in measurements:
                cluster.export_outputs(measurement.report, workload / "outputs")
        outputs_match = check_outputs(workload, workload / "outputs")
    second, last = measurements[1], measurements[-1]
    result = {
        "distinct_query_count": len({query for tenth in tenths for query in tenth.values()}),
        "last_to_second_time_ratio": round(last.report["seconds"] / second.report["seconds"], 2),
        "last_to_second_cpu_ratio": round(last.compute_cpu_seconds() / second.compute_cpu_seconds(), 2),
        "outputs_match": outputs_match,
    }
    print(json.dumps(result))
    return 0 if outputs_match else 1


if __name__ == "__main__":
    sys.exit(main())
