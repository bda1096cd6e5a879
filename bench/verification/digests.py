"""Digests of tables that each engine computes itself, for outputs that are too large to copy to one machine."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, TypedDict

from verification.comparison import RELATIVE_TOLERANCE

QueryRunner = Callable[[str], Sequence[Sequence[Any]]]


class Digest(TypedDict):
    exact: list[int]
    approximate: list[float]


@dataclass(frozen=True)
class Dialect:
    """Templates of the expressions that differ between engines."""

    timestamp_to_microseconds: str
    hex_to_integer: str


DUCKDB = Dialect("epoch_us({})", "CAST('0x' || {} AS BIGINT)")
SPARK = Dialect("unix_micros(CAST({} AS TIMESTAMP))", "CAST(conv({}, 16, 10) AS BIGINT)")


def compute_digest(run_query: QueryRunner, table: str, dialect: Dialect) -> Digest:
    """Return the row count, a sum of row hashes and a sum for each DOUBLE column. Row order does not count.

    A hash covers the other columns. It also weights the row's DOUBLE values, so that values in wrong rows are detected.
    """
    column_types = {column[0]: column[1].lower() for column in run_query(f"DESCRIBE {table}")}
    float_names = [name for name, column_type in column_types.items() if column_type == "double"]
    values = [
        dialect.timestamp_to_microseconds.format(name) if column_type.startswith("timestamp") else name
        for name, column_type in column_types.items()
        if name not in float_names
    ]
    texts = ", ".join(f"coalesce(CAST({value} AS STRING), '<null>')" for value in values)
    row_hash = dialect.hex_to_integer.format(f"substr(md5(concat_ws('|', {texts})), 1, 7)")
    float_sums = "".join(f", sum({name} * (1 + row_hash % 1000))" for name in float_names)
    rows = f"SELECT *, {row_hash} AS row_hash FROM {table}"
    row = run_query(f"SELECT count(*), sum(row_hash){float_sums} FROM ({rows}) AS hashed")[0]
    return {"exact": [int(value or 0) for value in row[:2]], "approximate": [float(value or 0) for value in row[2:]]}


def add_digests(digests: Sequence[Digest]) -> Digest:
    """Return the digest of a table that has the rows of all tables of `digests`."""
    return {
        "exact": [sum(values) for values in zip(*(digest["exact"] for digest in digests), strict=True)],
        "approximate": [sum(values) for values in zip(*(digest["approximate"] for digest in digests), strict=True)],
    }


def are_digests_equal(first: Digest, second: Digest) -> bool:
    return first["exact"] == second["exact"] and all(
        math.isclose(first_sum, second_sum, rel_tol=RELATIVE_TOLERANCE)
        for first_sum, second_sum in zip(first["approximate"], second["approximate"], strict=True)
    )
