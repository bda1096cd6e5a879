"""The source data sets of `tenant_night`: their generation, DuckDB's digests, and the jobs of their tenants.

A source is the nightly workload at one scale and seed. Each tenant has its own copy of a source's tables, its 60 jobs,
and a chain of 14 daily jobs. Five more jobs span the cluster: they read the last day of all tenants.
"""

import json
import re
import tempfile
from dataclasses import dataclass
from pathlib import Path
from urllib.request import Request, urlopen

from engines.duckdb_engine import open_database
from harness.workload import list_jobs, list_tables, read_named_queries, sort_topologically
from verification.digests import DUCKDB, Digest, add_digests, compute_digest
from workloads.nightly import jobs as nightly_jobs
from workloads.nightly import tables as nightly_tables

WIDE_JOBS_PATH = Path(__file__).parent / "wide_jobs.sql"
WIDE_JOB_PREFIX = "wide_"
LAST_DAY_SUFFIX = f"_d{nightly_tables.DAY_COUNT}_{nightly_tables.DAY_COUNT}"
DATE_COLUMNS = {"events": "event_date", "sessions": "session_date", "orders": "order_date"}
FINAL_ORDER_BY = re.compile(r"\nORDER BY [^\n]*$")


@dataclass(frozen=True)
class Source:
    name: str
    input_bytes: int
    table_names: list[str]
    scripts: dict[str, str]
    digests: dict[str, Digest]


@dataclass(frozen=True)
class CheckedJob:
    sql: str
    digest: Digest


def write_chain_jobs(jobs_directory: Path) -> None:
    """Write one job for each day, which adds that day's events to the totals of the previous day's job."""
    for day in range(1, nightly_tables.DAY_COUNT + 1):
        rows = (
            "SELECT page_id, 1 AS event_count, bytes_sent AS total_bytes FROM events"
            f" WHERE event_date = {nightly_jobs.format_date_literal(day)}"
        )
        if day > 1:
            rows += f" UNION ALL SELECT page_id, event_count, total_bytes FROM page_totals_d{day - 1:02d}"
        name = f"page_totals_d{day:02d}"
        (jobs_directory / f"{name}.sql").write_text(
            f"CREATE TABLE {name} AS\n"
            "SELECT page_id, SUM(event_count) AS event_count, SUM(total_bytes) AS total_bytes\n"
            f"FROM ({rows}) AS combined\nGROUP BY page_id\n"
        )


def compute_expected_digests(workload: Path, memory_limit: str) -> dict[str, Digest]:
    with open_database(workload, workload / "spill", memory_limit, None) as connection:
        digests = {}
        for job in sort_topologically(list_jobs(workload)):
            # A digest ignores row order, and the sort would need several times the input's disk space.
            connection.execute(f"CREATE VIEW {job.name} AS {FINAL_ORDER_BY.sub('', job.query)}")
            digests[job.name] = compute_digest(lambda sql: connection.execute(sql).fetchall(), job.name, DUCKDB)
        return digests


def prepare_source(description_path: Path, scale: float, seed: int, bucket_url: str, memory_limit: str) -> None:
    """Upload the tables to the bucket, and compute the digests unless `description_path` exists."""
    with tempfile.TemporaryDirectory() as directory:
        workload = Path(directory)
        nightly_tables.write_tables(workload / "tables", scale, seed)
        nightly_jobs.write_jobs(workload / "jobs")
        write_chain_jobs(workload / "jobs")
        paths = list(workload.glob("tables/*/*"))
        for path in paths:
            url = f"{bucket_url}/{description_path.stem}/{path.parent.name}/{path.name}"
            urlopen(Request(url, path.read_bytes(), {"Content-Type": "application/octet-stream"}, method="PUT")).close()
        print(f"Uploaded {len(paths)} files", flush=True)
        if not description_path.exists():
            description = {
                "input_bytes": sum(path.stat().st_size for path in paths),
                "table_names": list(list_tables(workload)),
                "scripts": {job.name: job.sql for job in list_jobs(workload)},
                "digests": compute_expected_digests(workload, memory_limit),
            }
            description_path.write_text(json.dumps(description))


def list_tenant_sources(description_paths: list[Path], tenant_count: int) -> list[Source]:
    """Return each tenant's source. The first tenants have one source each, in order."""
    sources = [Source(path.stem, **json.loads(path.read_text())) for path in description_paths]
    return [sources[tenant_index % len(sources)] for tenant_index in range(tenant_count)]


def format_table_name(tenant_index: int, name: str) -> str:
    return f"t{tenant_index}_{name}"


def build_wide_table_statement(name: str, tenant_count: int) -> str:
    condition = f"{DATE_COLUMNS[name]} = {nightly_jobs.format_date_literal(nightly_tables.DAY_COUNT)}"
    branches = [
        f"SELECT {index} AS tenant_index, * FROM {format_table_name(index, name)} WHERE {condition}"
        for index in range(tenant_count)
    ]
    return f"CREATE OR REPLACE TABLE all_{name} AS {' UNION ALL '.join(branches)}"


def build_jobs(tenant_sources: list[Source]) -> dict[str, CheckedJob]:
    """Return every job of the night, by the name of its output."""
    jobs = {}
    for tenant_index, source in enumerate(tenant_sources):
        name_pattern = re.compile(rf"\b({'|'.join([*source.table_names, *source.scripts])})\b")
        for name, sql in source.scripts.items():
            tenant_sql = name_pattern.sub(format_table_name(tenant_index, r"\1"), sql)
            jobs[format_table_name(tenant_index, name)] = CheckedJob(tenant_sql, source.digests[name])
    for name, query in read_named_queries(WIDE_JOBS_PATH).items():
        tenant_job_name = name.removeprefix(WIDE_JOB_PREFIX) + LAST_DAY_SUFFIX
        digest = add_digests([source.digests[tenant_job_name] for source in tenant_sources])
        jobs[name] = CheckedJob(f"CREATE TABLE {name} AS\n{query}", digest)
    return jobs
