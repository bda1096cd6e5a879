"""Verify the row order of jobs that end in ORDER BY."""

import re
from pathlib import Path

import duckdb

from engines.duckdb_engine import build_parquet_scan
from verification.comparison import build_row_hash, is_floating_point, read_columns

FINAL_ORDER_BY = re.compile(r"\bORDER\s+BY\s+([^()]+?)(?:\s+LIMIT\s+\d+)?\s*$", re.IGNORECASE)
SORT_KEY = re.compile(r"\s*(?:\w+\.)?(\w+)(?:\s+(?:ASC|DESC))?(?:\s+NULLS\s+(?:FIRST|LAST))?\s*", re.IGNORECASE)


def find_sort_keys(query: str) -> list[str]:
    """Return the lowercase keys of the final ORDER BY, or [] unless all are plain column names."""
    clause = FINAL_ORDER_BY.search(query)
    matches = [SORT_KEY.fullmatch(key) for key in clause[1].split(",")] if clause else []
    return [match[1].lower() for match in matches if match] if all(matches) else []


def compute_order_hash(connection: duckdb.DuckDBPyConnection, directory: Path, sort_keys: list[str]) -> int:
    """Hash (row index, sort keys), reading files in name order. Return 0 if the keys are not exact columns."""
    columns = [column for column in read_columns(connection, directory) if column[0].lower() in sort_keys]
    if not columns or len(columns) != len(sort_keys) or any(map(is_floating_point, columns)):
        return 0
    scan = build_parquet_scan(directory)
    query = f"""
        WITH file_offsets AS (
            SELECT filename AS offset_filename, sum(count(*)) OVER (ORDER BY filename) - count(*) AS row_offset
            FROM {scan} GROUP BY filename)
        SELECT coalesce(sum(hash(hash({build_row_hash(columns)}, CAST(row_offset AS BIGINT) + file_row_number))), 0)
        FROM {scan} JOIN file_offsets ON filename = offset_filename"""
    return int(connection.execute(query).fetchall()[0][0])
