"""Time engines alternately on all nights, with checked outputs. Exit 1 if any run fails or has a wrong output."""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import geometric_mean, median
from typing import Any

from check import compare_directories
from compare import BENCH_DIRECTORY, measure_engine, run_engine
from harness.runner import parse_positive_integer

FULL_SCALES = {"nightly": 3.0, "telemetry": 6.0, "payments": 3.0, "parcels": 4.0, "tpcds": 60.0}
ENGINE = re.compile(r"duckdb|willow-(?P<worker_count>[1-9]\d*)(?:=(?P<launcher>.+))?")

Runs = dict[str, list[dict[str, Any]]]  # The summaries of one night, by engine.


def parse_engine(text: str) -> re.Match[str]:
    engine = ENGINE.fullmatch(text)
    if engine is None:
        raise argparse.ArgumentTypeError(f"expected duckdb, willow-WORKERS or willow-WORKERS=LAUNCHER, got {text!r}")
    return engine


def build_engine_command(engine: re.Match[str], memory_mib: int, library: Path | None) -> str:
    """Return the argument of compare.py. Every engine gets all usable cores and `memory_mib` in total."""
    core_count = len(os.sched_getaffinity(0))
    if engine["worker_count"] is None:
        library_option = "" if library is None else f"--library {shlex.quote(str(library))}"
        return f"duckdb --threads {core_count} --memory-limit {memory_mib}MiB {library_option}"
    worker_count = int(engine["worker_count"])
    launcher = engine["launcher"] or str(BENCH_DIRECTORY.parent / "bin/willow")
    return (
        f"willow --launcher {shlex.quote(launcher)} --workers {worker_count}"
        f" --worker-cores {core_count // worker_count} --worker-memory-mib {memory_mib // worker_count}"
    )


def generate_night(night: str, scale: float, seed: int, parent_directory: Path) -> Path:
    """Return the night's directory, which is reused if complete. The TPC-DS generator has no seed."""
    directory = parent_directory / f"{night}-{scale:g}-{seed}"
    if not (directory / "jobs").exists():
        command: list[object] = (
            [BENCH_DIRECTORY.parent / "bin/bench", "tpc-workload", night, scale, directory]
            if night == "tpcds"
            else [sys.executable, BENCH_DIRECTORY / "generate.py", night, "--out", directory]
            + ["--scale", scale, "--seed", seed]
        )
        subprocess.run([str(argument) for argument in command], stdout=sys.stderr, check=True)
    return directory


def measure_against_duckdb(command: str, directory: Path, memory_mib: int) -> dict[str, Any]:
    """Like `measure_engine`, but the outputs of DuckDB's first run in `directory` are the reference."""
    reference_directory = directory / "duckdb-outputs"
    with tempfile.TemporaryDirectory(prefix="outputs-", dir=directory.parent) as name:
        output_directory = Path(name) / "outputs"
        output_directory.mkdir()
        summary = run_engine(command, directory, output_directory, None)
        if command.startswith("duckdb"):
            if summary["exit_code"] == 0 and not reference_directory.exists():
                output_directory.rename(reference_directory)
            return summary | {"outputs_match": None}
        results = compare_directories(directory, reference_directory, output_directory, f"{memory_mib}MiB")
    mismatches = {job_name: mismatch for job_name, mismatch in results.items() if mismatch is not None}
    return summary | {"outputs_match": not mismatches, "mismatches": mismatches}


def compute_median(summaries: list[dict[str, Any]], key: str) -> float:
    return float(median(summary[key] for summary in summaries))


def print_report(runs_by_night: dict[str, Runs]) -> None:
    speedups: dict[str, list[float]] = {}
    for night, runs in runs_by_night.items():
        baseline_seconds = compute_median(next(iter(runs.values())), "makespan_s")
        for engine, summaries in runs.items():
            speedup = baseline_seconds / compute_median(summaries, "makespan_s")
            speedups.setdefault(engine, []).append(speedup)
            makespans = " ".join(str(summary["makespan_s"]) for summary in summaries)
            cpu_seconds = compute_median(summaries, "cpu_seconds")
            print(f"{night} {engine}: {makespans} s, CPU {cpu_seconds:.0f} s, speedup {speedup:.2f}")
    for engine, values in speedups.items():
        print(f"{engine}: geometric mean speedup {geometric_mean(values):.2f}, lowest {min(values):.2f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engines", nargs="+", type=parse_engine, help="duckdb, willow-WORKERS[=LAUNCHER]")
    parser.add_argument("--nights", type=lambda text: text.split(","), default=list(FULL_SCALES), metavar="A,B")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--size", type=float, default=1.0, help="a factor for the scale of each night")
    parser.add_argument("--repeats", type=parse_positive_integer, default=3)
    parser.add_argument("--memory-mib", type=parse_positive_integer, default=65536, help="of each engine in total")
    parser.add_argument("--library", type=Path, help="a libduckdb.so to use instead of the Python package")
    parser.add_argument("--directory", type=Path, help="keeps the nights for later calls")
    parser.add_argument(
        "--reuse-duckdb-outputs", action="store_true", help="as the reference, which saves a pass; list duckdb first"
    )
    arguments = parser.parse_args()
    if unknown_nights := set(arguments.nights) - set(FULL_SCALES):
        parser.error(f"--nights has {sorted(unknown_nights)}; expected some of {list(FULL_SCALES)}")

    runs_by_night: dict[str, Runs] = {}
    for night in arguments.nights:
        with tempfile.TemporaryDirectory(prefix="night-") as temporary_directory:
            parent_directory = (arguments.directory or Path(temporary_directory)).resolve()
            directory = generate_night(night, FULL_SCALES[night] * arguments.size, arguments.seed, parent_directory)
            for engine in arguments.engines * arguments.repeats:
                command = build_engine_command(engine, arguments.memory_mib, arguments.library)
                summary = (
                    measure_against_duckdb(command, directory, arguments.memory_mib)
                    if arguments.reuse_duckdb_outputs
                    else measure_engine(command, directory, None)
                )
                print(json.dumps({"night": night, **summary}), flush=True)
                if summary["exit_code"] != 0 or summary["outputs_match"] is False:
                    print(f"error: {engine[0]} failed or gave a wrong output on {night}", file=sys.stderr)
                    return 1
                runs_by_night.setdefault(night, {}).setdefault(engine[0], []).append(summary)
    print_report(runs_by_night)
    return 0


if __name__ == "__main__":
    sys.exit(main())
