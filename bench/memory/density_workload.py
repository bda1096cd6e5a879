"""The nights of `density`: jobs that expand compact rows into gigabytes of state. See journal/density-experiment.md."""

import hashlib
import random
import string
import zlib
from dataclasses import dataclass
from pathlib import Path

import duckdb

from harness.workload import write_job_files
from workloads.generation import build_random_macros, write_parquet_tables

# A shuffled row has 26 bytes and expands to 4 KB, so an ordinary task holds about 270 MB.
TASK_ROW_COUNT = 1 << 16
SHUFFLED_ROW_BYTES = 26
JOB_TASK_COUNT = 64
FILE_COUNT = 8
SESSION_ROW_COUNT = 64
DOCUMENT_COUNT = 251  # Few enough to be broadcast, and more than the rows of a page, which is compressed alone.
DOCUMENT_BYTES = 1_024
BODY_REPEAT_COUNT = 4

# Each group has these jobs. Every night assigns the factors of its hot keys anew, so all nights have the same work.
HOT_JOB_KINDS = ("window", "window", "aggregate", "aggregate")
HOT_KEY_FACTORS = (0, 0.8, 1, 1.25)
UNIFORM_JOB_KINDS = ("shuffle", "shuffle")
MAX_SKEW = JOB_TASK_COUNT / max(HOT_KEY_FACTORS)

# `body` depends on `step`. So with ROW_NUMBER it is created after the shuffle, and otherwise before it.
RANKED_STEP = "row_number() OVER (PARTITION BY session_id ORDER BY position)"
COMPUTED_STEP = f"position % {SESSION_ROW_COUNT} + 1"
TOTALS = """SELECT sum(row_count) AS row_count, sum(weight * (step % 5)) AS weight_sum,
  sum(crc32(body) % 65521 * (body_rank % 7 + 1)) AS checksum"""
# Unlike LAG, ROW_NUMBER keeps no second copy of a hot key's rows outside of the task's reservation.
SORTED_ROWS = """SELECT step, body, weight, 1 AS row_count,
  row_number() OVER (PARTITION BY session_id ORDER BY step DESC) AS body_rank FROM expanded"""
GROUPED_ROWS = """SELECT step, body, sum(weight) AS weight, count(*) AS row_count, step AS body_rank
  FROM expanded GROUP BY session_id, step, body"""


@dataclass(frozen=True)
class DensityJob:
    name: str
    kind: str
    row_count: int  # A power of two.
    hot_row_count: int
    hot_key: int
    stride: int  # Odd, so that `position` is a permutation of the row indexes.

    @property
    def input_table(self) -> str:
        """Profiles are stored by plan, so each job needs its own table name to have its own history."""
        return f"{self.name}_events"

    def build_keyed_rows(self, table: str) -> str:
        """Return a query that both Willow and DuckDB run."""
        row_limit = self.row_count // 8 if self.kind == "shuffle" else self.row_count
        return f"""SELECT IF(position < {self.hot_row_count}, {self.hot_key}, position - position % {SESSION_ROW_COUNT})
    AS session_id, position, amount, duration
  FROM (SELECT id * {self.stride} % {self.row_count} AS position, amount, duration FROM {table})
  WHERE position < {row_limit}"""

    def build_query(self) -> str:
        return f"""WITH keyed AS ({self.build_keyed_rows(self.input_table)}),
numbered AS (SELECT session_id, amount + duration AS weight,
  {COMPUTED_STEP if self.kind == "shuffle" else RANKED_STEP} AS step FROM keyed),
expanded AS (SELECT session_id, step, weight,
    repeat(text, {BODY_REPEAT_COUNT}) AS body
  FROM numbered JOIN documents ON (step + abs(session_id)) % {DOCUMENT_COUNT} = document_id)
{TOTALS}
FROM ({GROUPED_ROWS if self.kind == "aggregate" else SORTED_ROWS})"""

    def build_reference_query(self) -> str:
        """Return an equivalent query without state, in which each row's rank follows from its position."""
        session_row_count = f"IF(session_id < 0, {self.hot_row_count}, {SESSION_ROW_COUNT})"
        body_rank = "step" if self.kind == "aggregate" else f"{session_row_count} - step + 1"
        return f"""SELECT count(*), sum((amount + duration) * (step % 5)),
  sum(checksum % 65521 * (({body_rank}) % 7 + 1))
FROM (SELECT *, IF(session_id < 0, position, position % {SESSION_ROW_COUNT}) + 1 AS step
  FROM ({self.build_keyed_rows("events")}))
JOIN documents ON (step + abs(session_id)) % {DOCUMENT_COUNT} = document_id"""


@dataclass(frozen=True)
class Night:
    directory: Path
    seed: int
    table_directories: dict[str, Path]
    expected_rows: dict[str, list[int]]


def format_letters(index: int) -> str:
    """Return a name for `index` without digits, which the key of a profile omits."""
    return str(index).translate(str.maketrans(string.digits, string.ascii_lowercase[:10]))


def plan_jobs(seed: int, group_count: int, skew: float, task_row_count: int) -> list[DensityJob]:
    """`skew` is the size of a typical hot key, in ordinary tasks."""
    generator = random.Random(seed)
    factors = [*HOT_KEY_FACTORS] * group_count
    generator.shuffle(factors)
    jobs = []
    for index, kind in enumerate((*HOT_JOB_KINDS, *UNIFORM_JOB_KINDS) * group_count):
        hot_row_count = 0 if kind == "shuffle" else round(factors.pop() * skew * task_row_count)
        jobs.append(
            DensityJob(
                f"job_{format_letters(index)}_{kind}",
                kind,
                JOB_TASK_COUNT * task_row_count,
                hot_row_count - hot_row_count % SESSION_ROW_COUNT,
                hot_key=-generator.randrange(1, 1 << 30),
                stride=generator.randrange(1 << 20, 1 << 24) | 1,
            )
        )
    return jobs


def write_night(directory: Path, seed: int, group_count: int, skew: float, task_row_count: int) -> Night:
    """Write a night's tables and jobs, about 15 MB, and compute the one expected row of each job."""
    tables_directory = directory / "tables"
    events = "SELECT i AS id, random_int(i, 0, 100) AS amount, random_int(i, 1, 50) AS duration FROM row_indexes"
    write_parquet_tables(
        tables_directory,
        {"events": (events, FILE_COUNT, JOB_TASK_COUNT * task_row_count // FILE_COUNT)},
        build_random_macros(seed),
    )
    texts = [
        hashlib.shake_128(f"{seed}/{index}".encode()).hexdigest(DOCUMENT_BYTES // 2) for index in range(DOCUMENT_COUNT)
    ]
    checksums = [zlib.crc32((text * BODY_REPEAT_COUNT).encode()) for text in texts]
    jobs = plan_jobs(seed, group_count, skew, task_row_count)
    with duckdb.connect(config={"threads": 4}) as connection:
        connection.execute(
            f"CREATE TABLE documents AS SELECT unnest(range({DOCUMENT_COUNT})) AS document_id,"
            " unnest(string_split(?, ',')) AS text, CAST(unnest(string_split(?, ',')) AS BIGINT) AS checksum",
            [",".join(texts), ",".join(map(str, checksums))],
        )
        (tables_directory / "documents").mkdir()
        connection.sql("SELECT document_id, text FROM documents").write_parquet(
            str(tables_directory / "documents" / "part.parquet")
        )
        connection.read_parquet(str(tables_directory / "events" / "*.parquet")).create_view("events")
        expected_rows = {job.name: list(connection.sql(job.build_reference_query()).fetchall()[0]) for job in jobs}
    write_job_files(directory / "jobs", {job.name: job.build_query() for job in jobs})
    table_directories = {job.input_table: tables_directory / "events" for job in jobs}
    return Night(directory, seed, table_directories | {"documents": tables_directory / "documents"}, expected_rows)
