"""Tables for the queries whose obvious algorithms are quadratic. Half of the rows of each have the key 0."""

from pathlib import Path

from workloads.generation import build_random_macros, write_parquet_tables

ROW_COUNTS = {"events_30k": 30_000, "events_100k": 100_000, "events_1m": 1_000_000, "events_3m": 3_000_000}
WIDE_ROW_COUNT = 100_000
WIDE_COLUMN_COUNT = 300


def build_events_query(row_count: int) -> str:
    """`ts` is unique. `trend` rises with it, so that a running median keeps moving."""
    return f"""
        SELECT i AS id, IF(random_unit(i, 0) < 0.5, 0, random_int(i, 1, {row_count // 100 + 1})) AS k,
            10 * i + random_int(i, 2, 10) AS ts, random_int(i, 3, {row_count}) AS x, random_unit(i, 4) * 100 AS score,
            i + random_unit(i, 5) * 20 AS trend, 'page-' || md5(CAST(random_int(i, 6, {row_count}) AS VARCHAR)) AS url
        FROM row_indexes"""


def write_tables(tables_directory: Path, scale: float, seed: int) -> None:
    tables = {
        name: (build_events_query(int(count * scale)), 1, int(count * scale)) for name, count in ROW_COUNTS.items()
    }
    columns = ", ".join(f"random_int(i * 8 + {n // 64}, {n % 64}, 1000) AS c{n}" for n in range(WIDE_COLUMN_COUNT))
    tables["wide"] = (f"SELECT i % 10 AS k, {columns} FROM row_indexes", 1, int(WIDE_ROW_COUNT * scale))
    write_parquet_tables(tables_directory, tables, build_random_macros(seed))
