"""One table of 4,000 files, each of which can be a map task. Scale 1 is 40 million rows."""

from pathlib import Path

from workloads.generation import build_random_macros, write_parquet_tables

FILE_COUNT = 4_000
ROWS_PER_FILE_AT_SCALE_1 = 10_000


def write_tables(tables_directory: Path, scale: float, seed: int) -> None:
    rows_per_file = max(1, round(ROWS_PER_FILE_AT_SCALE_1 * scale))
    query = f"""
    SELECT CASE WHEN random_unit(i, 0) < 0.05 THEN 0 ELSE random_int(i, 1, {FILE_COUNT * rows_per_file}) END AS account,
        random_int(i, 2, 1000) AS amount
    FROM row_indexes"""
    write_parquet_tables(tables_directory, {"payments": (query, FILE_COUNT, rows_per_file)}, build_random_macros(seed))
