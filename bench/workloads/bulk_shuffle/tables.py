"""Rows of incompressible values. At scale 1 they take 1 GB, and the job shuffles 16 GB."""

from pathlib import Path

from workloads.generation import build_random_macros, write_parquet_tables

FILE_COUNT = 16
ROWS_PER_FILE_AT_SCALE_1 = 500_000
VALUE_COLUMNS = [f"value_{index}" for index in range(15)]


def write_tables(tables_directory: Path, scale: float, seed: int) -> None:
    values = ", ".join(f"random_unit(i, {index}) AS {name}" for index, name in enumerate(VALUE_COLUMNS))
    rows_per_file = max(1, round(ROWS_PER_FILE_AT_SCALE_1 * scale))
    tables = {
        "readings": (f"SELECT i AS reading_id, {values} FROM row_indexes", FILE_COUNT, rows_per_file),
        "flags": ("SELECT i * 100 AS reading_id FROM row_indexes", 1, 1_000),
    }
    write_parquet_tables(tables_directory, tables, build_random_macros(seed))
