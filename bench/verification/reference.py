"""Reference results, computed with DuckDB and cached in DIR/expected/."""

import hashlib
import json
import re
import shutil
from dataclasses import asdict, dataclass
from pathlib import Path

import duckdb

from engines.duckdb_engine import create_view, write_job_output
from harness.workload import Job, sort_topologically
from verification.comparison import Digest, compute_digest
from verification.row_order import compute_order_hash, find_sort_keys

CACHE_FORMAT_VERSION = 3


@dataclass(frozen=True)
class Reference:
    directory: Path
    digest: Digest
    order_hash: int


def compute_tables_fingerprint(workload_directory: Path) -> str:
    """Hash the name, size and last 64 KiB (the Parquet footer) of every input file."""
    fingerprint = hashlib.sha256(f"{CACHE_FORMAT_VERSION} {duckdb.__version__}".encode())
    for path in sorted(workload_directory.glob("tables/*/*.parquet")):
        size = path.stat().st_size
        with path.open("rb") as file:
            file.seek(max(0, size - 65536))
            fingerprint.update(f"{path.parent.name}/{path.name} {size}".encode() + file.read())
    return fingerprint.hexdigest()


def compute_reference(connection: duckdb.DuckDBPyConnection, job: Job, directory: Path, cache_key: str) -> Reference:
    """Digest the job's output in `directory`, and store the result there under `cache_key`."""
    digest = compute_digest(connection, directory)
    order_hash = compute_order_hash(connection, directory, find_sort_keys(job.query))
    temporary_path = directory / "digest.tmp"
    temporary_path.write_text(json.dumps({"cache_key": cache_key, "digest": asdict(digest), "order_hash": order_hash}))
    temporary_path.replace(directory / "digest.json")
    return Reference(directory, digest, order_hash)


def read_reference(directory: Path, cache_key: str) -> Reference | None:
    metadata_path = directory / "digest.json"
    metadata = json.loads(metadata_path.read_text()) if metadata_path.exists() else {}
    if metadata.get("cache_key") != cache_key:
        return None
    return Reference(directory, Digest(**metadata["digest"]), metadata["order_hash"])


def adopt_reference(connection: duckdb.DuckDBPyConnection, job: Job, directory: Path) -> Reference:
    """Return the reference for an output that another engine has written to `directory`."""
    return read_reference(directory, job.query) or compute_reference(connection, job, directory, job.query)


def load_reference(connection: duckdb.DuckDBPyConnection, job: Job, directory: Path, cache_key: str) -> Reference:
    """Return the reference in `directory`, recomputing it unless it was stored with `cache_key`."""
    if reference := read_reference(directory, cache_key):
        create_view(connection, job.name, directory)
        return reference
    shutil.rmtree(directory, ignore_errors=True)
    write_job_output(connection, job, directory)
    return compute_reference(connection, job, directory, cache_key)


def load_references(
    connection: duckdb.DuckDBPyConnection, workload_directory: Path, jobs: list[Job]
) -> dict[str, Reference]:
    tables_fingerprint = compute_tables_fingerprint(workload_directory)
    cache_keys: dict[str, str] = {}
    directories: dict[str, Path] = {}
    references = {}
    for job in sort_topologically(jobs):
        query = job.query
        for name in job.dependencies:
            query = re.sub(rf"\b{name}\b", cache_keys[name], query, flags=re.IGNORECASE)
        cache_key = cache_keys[job.name] = hashlib.sha256(f"{tables_fingerprint}\n{query}".encode()).hexdigest()
        # Jobs with equal queries over equal inputs share one reference.
        directory = directories.setdefault(cache_key, workload_directory / "expected" / job.name)
        references[job.name] = load_reference(connection, job, directory, cache_key)
    return references
