"""Compare two directories of Parquet files as multisets of rows."""

from dataclasses import dataclass
from pathlib import Path

import duckdb

from engines.duckdb_engine import build_parquet_scan, describe_columns, quote_identifier

RELATIVE_TOLERANCE = 1e-9
ABSOLUTE_TOLERANCE = 1e-12  # For sums that cancel to approximately zero.
# DuckDB divides decimals as doubles. Spark's quotient keeps 6 fractional digits, and queries multiply it by 100.
QUOTIENT_TOLERANCE = 1e-4

Column = tuple[str, str]  # (name, DuckDB type)


@dataclass(frozen=True)
class Digest:
    row_count: int
    exact_columns_hash: int  # Sum of row hashes, without floating-point columns.
    all_columns_hash: int  # Sum of row hashes, with the exact values of floating-point columns.


def classify_type(column_type: str) -> str:
    if column_type.endswith(("INT", "INTEGER")) or column_type.startswith("DECIMAL"):
        return "exact number"
    if column_type in ("FLOAT", "DOUBLE"):
        return "floating-point number"
    if column_type.startswith("TIMESTAMP"):
        return "timestamp"
    return column_type


def is_floating_point(column: Column) -> bool:
    return classify_type(column[1]) == "floating-point number"


def build_normalized_value(column: Column) -> str:
    """Return an expression independent of integer width, decimal scale and the timestamp UTC flag."""
    identifier, column_type = quote_identifier(column[0]), column[1]
    if column_type.startswith("DECIMAL") and not column_type.endswith(",0)"):
        # DECIMAL(n,n) values print without the leading zero, so remove it from all values.
        text = f"rtrim(rtrim(CAST({identifier} AS VARCHAR), '0'), '.')"
        return rf"CASE WHEN {identifier} = 0 THEN '0' ELSE regexp_replace({text}, '^(-?)0\.', '\1.') END"
    if classify_type(column_type) == "exact number":
        return f"CAST({identifier} AS VARCHAR)"
    if classify_type(column_type) == "timestamp":
        return f"epoch_us({identifier})"
    if is_floating_point(column):
        return f"CAST({identifier} AS DOUBLE)"
    return identifier


def build_row_hash(columns: list[Column]) -> str:
    # Multi-argument hash() combines with XOR; rehashing each step keeps columns correlated in the sum.
    # The expression is a balanced tree because DuckDB limits expression depth to 1,000.
    if not columns:
        return "CAST(0 AS UBIGINT)"
    if len(columns) == 1:
        return f"hash({build_normalized_value(columns[0])})"
    middle = len(columns) // 2
    return f"hash(hash(hash({build_row_hash(columns[:middle])}), {build_row_hash(columns[middle:])}))"


def read_columns(connection: duckdb.DuckDBPyConnection, directory: Path) -> list[Column]:
    return describe_columns(connection, f"FROM {build_parquet_scan(directory)}")


def compute_digest(
    connection: duckdb.DuckDBPyConnection, directory: Path, columns: list[Column] | None = None
) -> Digest:
    """`columns` overrides the stored types."""
    columns = columns or read_columns(connection, directory)
    exact_hash = build_row_hash([column for column in columns if not is_floating_point(column)])
    float_hash = build_row_hash([column for column in columns if is_floating_point(column)])
    query = f"""
        SELECT count(*), coalesce(sum(exact_hash), 0), coalesce(sum(hash(hash(exact_hash, float_hash))), 0)
        FROM (SELECT {exact_hash} AS exact_hash, {float_hash} AS float_hash FROM {build_parquet_scan(directory)})"""
    return Digest(*connection.execute(query).fetchall()[0])


def build_ranked_floats(directory: Path, columns: list[Column]) -> str:
    """Return a query of (exact_hash, duplicate_index, float_values); the first two identify a row."""
    exact_hash = build_row_hash([column for column in columns if not is_floating_point(column)])
    float_values = ", ".join(build_normalized_value(column) for column in columns if is_floating_point(column))
    # Single precision comes first so that rounding error in one column does not override the next.
    return f"""
        SELECT *, row_number() OVER (
            PARTITION BY exact_hash ORDER BY TRY_CAST(float_values AS FLOAT[]), float_values) AS duplicate_index
        FROM (SELECT {exact_hash} AS exact_hash, [{float_values}] AS float_values
              FROM {build_parquet_scan(directory)})"""


def compare_floats(
    connection: duckdb.DuckDBPyConnection, expected_query: str, actual_query: str, absolute_tolerance: float
) -> str | None:
    """Compare the rows of two queries of `build_ranked_floats`."""
    query = f"""
        SELECT count(*), first((expected_value, actual_value))
        FROM (SELECT unnest(e.float_values) AS expected_value, unnest(a.float_values) AS actual_value
              FROM ({expected_query}) AS e
              JOIN ({actual_query}) AS a USING (exact_hash, duplicate_index))
        WHERE expected_value IS DISTINCT FROM actual_value AND NOT coalesce(
            isfinite(expected_value) AND isfinite(actual_value) AND abs(expected_value - actual_value)
                <= {absolute_tolerance} + {RELATIVE_TOLERANCE} * abs(expected_value), false)"""
    mismatch_count, example = connection.execute(query).fetchall()[0]
    if mismatch_count == 0:
        return None
    return f"{mismatch_count} floating-point values exceed the tolerance, e.g. (expected, actual) = {example}"


def compare_output(
    connection: duckdb.DuckDBPyConnection, expected: Path, expected_digest: Digest, actual: Path
) -> str | None:
    """Return a description of the first difference between `expected` and `actual`, or None."""
    expected_columns, stored_columns = read_columns(connection, expected), read_columns(connection, actual)
    float_names = {column[0].lower() for column in expected_columns if is_floating_point(column)}
    actual_columns = [
        (name, "DOUBLE" if column_type.startswith("DECIMAL") and name.lower() in float_names else column_type)
        for name, column_type in stored_columns
    ]
    expected_schema, actual_schema = (
        [(name.lower(), classify_type(column_type)) for name, column_type in columns]
        for columns in (expected_columns, actual_columns)
    )
    if actual_schema != expected_schema:
        return f"expected columns {expected_schema}, got {actual_schema}"
    digest = compute_digest(connection, actual, actual_columns)
    if digest.row_count != expected_digest.row_count:
        return f"expected {expected_digest.row_count} rows, got {digest.row_count}"
    if digest.exact_columns_hash != expected_digest.exact_columns_hash:
        return f"expected digest {expected_digest.exact_columns_hash:x}, got {digest.exact_columns_hash:x}"
    if digest.all_columns_hash != expected_digest.all_columns_hash:
        return compare_floats(
            connection,
            build_ranked_floats(expected, expected_columns),
            build_ranked_floats(actual, actual_columns),
            ABSOLUTE_TOLERANCE if actual_columns == stored_columns else QUOTIENT_TOLERANCE,
        )
    return None
