"""Measure this machine's limits, derive a workload's least CPU time, and compare it with a profile.

The limits are measured on all cores at once, since cores share caches and memory channels. Row counts
come from DuckDB's profiles of the jobs, so a poor plan of Willow's does not raise its own bound.
docs/roofline.md explains the model.
"""

import json
import os
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb

from engines.duckdb_engine import build_parquet_scan
from harness.workload import list_tables
from speed.profile_cluster import ClusterProfile, create_argument_parser, parse_stacks, profile_workload

BENCH_LAUNCHER = Path(__file__).parents[2] / "bin" / "bench"
MAX_CACHED_KEY_COUNT = 32_768  # At 32 bytes per key, the size of an L2 cache.
REPLICA_COUNT = 2
# A sample counts for the operator of its innermost frame that matches.
OPERATOR_FRAMES = re.compile(
    r"io/willow/(?:(?P<network>rpc/transport|worker/network)|(?P<shuffle>worker/shuffle|exec/sort/RangePartitioner)"
    r"|(?P<write>format/parquet/write|exec/write|worker/store)|(?P<scan>format/parquet/read|exec/scan)"
    r"|(?P<aggregation>exec/aggregate)|(?P<join>exec/join)|(?P<sort_and_window>exec/sort|exec/window)"
    r"|(?P<expressions>exec/expression|exec/function|exec/stream))"
)

Limits = dict[str, float]  # Nanoseconds of one core per operation, by benchmark method.
CodecCosts = dict[tuple[str, str], Counter[str]]  # The sums of CodecLimits' fields, by table and column.


def measure_limits(directory: Path) -> Limits:
    result_path = directory / "limits.json"
    options = ["-t", str(len(os.sched_getaffinity(0))), "-rf", "json", "-rff", str(result_path), "-foe", "true"]
    subprocess.run([BENCH_LAUNCHER, "jmh", "roofline", *options], check=True, stdout=subprocess.DEVNULL)
    results = json.loads(result_path.read_text())
    return {result["benchmark"].split(".")[-1]: result["primaryMetric"]["score"] for result in results}


def measure_codec(tables: dict[str, Path]) -> CodecCosts:
    table_by_path = {str(path): table for table, directory in tables.items() for path in directory.glob("*.parquet")}
    costs: CodecCosts = defaultdict(Counter)
    for line in subprocess.check_output([BENCH_LAUNCHER, "codec", *table_by_path], text=True).splitlines():
        chunk = json.loads(line)
        costs[table_by_path[chunk.pop("path")], chunk.pop("column")].update(chunk)
    return costs


def walk_operators(node: dict[str, Any]) -> Iterator[dict[str, Any]]:
    for child in node["children"]:
        yield child
        yield from walk_operators(child)


def list_operators(jobs_directory: Path, tables: dict[str, Path]) -> Iterator[dict[str, Any]]:
    """Yield the operators of DuckDB's profiles of all jobs. `tables` includes the jobs' outputs."""
    with duckdb.connect() as connection:
        for name, directory in tables.items():
            connection.execute(f"CREATE VIEW {name} AS FROM {build_parquet_scan(directory)}")
        for path in sorted(jobs_directory.glob("*.sql")):
            query = re.sub(r"CREATE TABLE \w+ AS", "EXPLAIN (ANALYZE, FORMAT JSON)", path.read_text(), count=1)
            yield from walk_operators(json.loads(connection.execute(query).fetchall()[0][1]))


def compute_scan_nanos(operator: dict[str, Any], limits: Limits, costs: CodecCosts) -> float:
    details = operator["extra_info"]
    table = Path(details["Filename(s)"].split(",")[0]).parent.name
    columns = set(re.findall(r"\w+", f"{details.get('Projections')} {details.get('Filters')}"))
    row_nanos = sum(
        (cost["decompress_nanos"] + cost["stored_bytes"] * limits["copyByte"]) / cost["value_count"]
        for (cost_table, column), cost in costs.items()
        if cost_table == table and column in columns
    )
    return float(operator["operator_cardinality"] * row_nanos)


def compute_operator_nanos(operator: dict[str, Any], limits: Limits, costs: CodecCosts) -> tuple[str, float]:
    """Return the class of one of DuckDB's operators, and its least CPU time."""

    def get_probe_nanos(key_count: int) -> float:
        return limits["probeMemory" if key_count > MAX_CACHED_KEY_COUNT else "probeCache"]

    input_row_counts = [child["operator_cardinality"] for child in operator["children"]]
    row_count = sum(input_row_counts)
    match operator["operator_type"]:
        case "TABLE_SCAN":
            return "scan", compute_scan_nanos(operator, limits, costs)
        case "HASH_GROUP_BY" | "PERFECT_HASH_GROUP_BY":
            return "aggregation", row_count * get_probe_nanos(operator["operator_cardinality"])
        case "HASH_JOIN":
            return "join", row_count * get_probe_nanos(min(input_row_counts))
        case "ORDER_BY" | "WINDOW":
            copy_nanos = 2 * operator["children"][0]["result_set_size"] * limits["copyByte"]
            return "sort_and_window", row_count * get_probe_nanos(row_count) + copy_nanos
        case _:
            return "expressions", 0


def print_roofline(least_nanos: dict[str, float], profile: ClusterProfile) -> None:
    measured_milliseconds: Counter[str] = Counter()
    for frames, milliseconds in parse_stacks(profile.collapsed_stacks):
        match = next(filter(None, map(OPERATOR_FRAMES.match, frames)), None)
        measured_milliseconds[str(match.lastgroup) if match else "JVM and scheduling"] += milliseconds
    measured_milliseconds["total"] = measured_milliseconds.total()
    least_nanos = {**least_nanos, "total": sum(least_nanos.values())}
    print("\n| Operator | Least CPU, s | Measured, s | Ratio |\n|---|---|---|---|")
    for name, milliseconds in measured_milliseconds.most_common():
        least_seconds = least_nanos.get(name, 0) / 1e9
        ratio = f"{milliseconds / 1000 / least_seconds:.1f}" if least_seconds else ""
        print(f"| {name.replace('_', ' ')} | {least_seconds:.1f} | {milliseconds / 1000:.1f} | {ratio} |")


def main() -> None:
    arguments = create_argument_parser(__doc__).parse_args()
    least_nanos: dict[str, float] = defaultdict(float)
    with tempfile.TemporaryDirectory(prefix="willow-roofline-") as name:
        output_directory = Path(name) / "outputs"
        limits = measure_limits(Path(name))
        profile = profile_workload(arguments, output_directory)
        outputs = {path.name: path for path in output_directory.iterdir()}
        tables = list_tables(arguments.workload) | outputs
        costs = measure_codec(tables)
        for operator in list_operators(arguments.workload / "jobs", tables):
            operator_class, nanos = compute_operator_nanos(operator, limits, costs)
            least_nanos[operator_class] += nanos

    written: Counter[str] = sum((cost for (table, _), cost in costs.items() if table in outputs), Counter())
    shuffled_bytes = max(0, profile.network_bytes - (REPLICA_COUNT - 1) * written["stored_bytes"])
    least_nanos["write"] = written["compress_nanos"] + written["page_bytes"] * limits["copyByte"]
    least_nanos["shuffle"] = 2 * shuffled_bytes * limits["copyByte"]
    least_nanos["network"] = profile.network_bytes * limits["transferByte"]
    all_pages: Counter[str] = sum(costs.values(), Counter())
    limits["decompressByte"] = all_pages["decompress_nanos"] / all_pages["page_bytes"]
    limits["compressByte"] = written["compress_nanos"] / written["page_bytes"]
    for operation, nanos in limits.items():
        print(f"{operation}: {nanos:.3f} ns of one core")
    disk_seconds = REPLICA_COUNT * written["stored_bytes"] * limits["storeByte"] / len(os.sched_getaffinity(0)) / 1e9
    print(f"Network: {profile.network_bytes / 1e9:.1f} GB. Output: {written['stored_bytes'] / 1e9:.1f} GB.")
    print(f"The disk needs {disk_seconds:.1f} s for the replicas of the output.")
    print_roofline(least_nanos, profile)


if __name__ == "__main__":
    main()
