"""Input tables in which key 0 holds 20 times the memory of a 256 MB worker, at scale 1."""

from pathlib import Path

from workloads.generation import build_random_macros, write_parquet_tables

HOT_KEY_BYTES = 20 * 256 * 2**20
PAYLOAD_BYTES = 4096
WIDE_KEY_BYTES = 160 * 2**20
WIDE_PAYLOAD_BYTES = 256 * 1024
FILE_COUNT = 16


def build_query(key_expression: str, payload_bytes: int) -> str:
    return f"""
    SELECT i AS row_id, CAST({key_expression} AS BIGINT) AS join_key,
        repeat(md5(CAST(random_bits(i, 0) AS VARCHAR)), {payload_bytes // 32}) AS payload
    FROM row_indexes"""


def write_tables(tables_directory: Path, scale: float, seed: int) -> None:
    """`uniform` is larger than `hot` and `small` is smaller, so `hot` is built in one join and probed in the other."""
    hot_rows_per_file = round(HOT_KEY_BYTES * scale / PAYLOAD_BYTES / FILE_COUNT / 0.98) + 1
    tables = {
        "hot": (build_query("CASE WHEN i % 100 = 1 THEN i ELSE 0 END", PAYLOAD_BYTES), FILE_COUNT, hot_rows_per_file),
        "uniform": (build_query("i // 2", PAYLOAD_BYTES), FILE_COUNT + 2, hot_rows_per_file),
        "small": (build_query("i // 2", PAYLOAD_BYTES), 1, 1000),
        "wide": (build_query("0", WIDE_PAYLOAD_BYTES), 10, WIDE_KEY_BYTES // WIDE_PAYLOAD_BYTES // 10),
    }
    write_parquet_tables(tables_directory, tables, build_random_macros(seed))
