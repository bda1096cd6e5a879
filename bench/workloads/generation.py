"""Write generated tables, each a DuckDB query over the view `row_indexes`."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

ROWS_PER_FILE = 2_000_000
ROWS_PER_ROW_GROUP = 122_880
ALL_FILES = slice(None)


def build_random_macros(seed: int) -> str:
    """Return the macro definitions. `stream` (0-63) selects an independent random sequence.

    `random_zipf` samples ranks 0..n-1 with probability proportional to 1 / (rank + shift).
    """
    return f"""
    CREATE MACRO random_bits(i, stream) AS
        CAST(hash(xor(CAST(i * 64 + stream AS UBIGINT), hash(CAST({seed} AS BIGINT)))) >> 11 AS BIGINT);
    CREATE MACRO random_int(i, stream, n) AS random_bits(i, stream) % n;
    CREATE MACRO random_unit(i, stream) AS random_bits(i, stream) / 9007199254740992;
    CREATE MACRO random_choice(i, stream, choices) AS choices[1 + random_int(i, stream, len(choices))];
    CREATE MACRO random_zipf(i, stream, n, shift) AS
        CAST(floor(shift * pow(1 + n / shift, random_unit(i, stream))) AS BIGINT) - shift;
    """


def split_row_ranges(partition_count: int, rows_per_partition: int) -> list[tuple[int, int]]:
    """Return one half-open row index range per file. No range spans two partitions."""
    files_per_partition = -(-rows_per_partition // ROWS_PER_FILE)
    file_count = partition_count * files_per_partition
    bounds = [index * rows_per_partition // files_per_partition for index in range(file_count + 1)]
    return list(zip(bounds, bounds[1:]))


def write_parquet_tables(
    tables_directory: Path, tables: dict[str, tuple[str, int, int]], macros: str, shard: slice = ALL_FILES
) -> None:
    """`tables` maps a name to (query, partition count, rows per partition). `shard` selects among each one's files."""

    def write_file(query: str, start: int, end: int, path: Path) -> None:
        # One thread per file keeps row order and row group boundaries deterministic.
        with duckdb.connect(config={"threads": 1}) as connection:
            connection.execute("SET enable_progress_bar = false")
            connection.execute(macros)
            connection.execute(f"CREATE VIEW row_indexes AS FROM range({start}, {end}) AS indexes(i)")
            connection.sql(query).write_parquet(str(path), compression="zstd", row_group_size=ROWS_PER_ROW_GROUP)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        futures = []
        for table, (query, partition_count, rows_per_partition) in tables.items():
            (tables_directory / table).mkdir(parents=True)
            for index, (start, end) in list(enumerate(split_row_ranges(partition_count, rows_per_partition)))[shard]:
                path = tables_directory / table / f"part-{index:05d}.parquet"
                futures.append(executor.submit(write_file, query, start, end, path))
        for future in futures:
            future.result()
