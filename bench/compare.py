"""Run engines alternately on one workload, check every output, and print one JSON line per run."""

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

from harness.memory_cap import cap_memory
from harness.runner import parse_positive_integer

BENCH_DIRECTORY = Path(__file__).parent


def check_outputs(workload_directory: Path, output_directory: Path) -> bool:
    options = ["--workload", str(workload_directory), "--outputs", str(output_directory), "--check-order"]
    return subprocess.call([sys.executable, BENCH_DIRECTORY / "check.py", *options], stdout=sys.stderr) == 0


def run_engine(
    engine: str, workload_directory: Path, output_directory: Path, memory_cap_mib: int | None
) -> dict[str, object]:
    name, *options = shlex.split(engine)
    common_options = ["--workload", str(workload_directory), "--outputs", str(output_directory)]
    with cap_memory(memory_cap_mib) as prefix:
        command = [*prefix, sys.executable, str(BENCH_DIRECTORY / f"run_{name}.py"), *common_options, *options]
        run = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    summary = json.loads(run.stdout.splitlines()[-1]) if run.stdout else {}
    return {"command": engine, "exit_code": run.returncode, **summary}


def measure_engine(engine: str, workload_directory: Path, memory_cap_mib: int | None) -> dict[str, object]:
    with tempfile.TemporaryDirectory(prefix="outputs-") as name:
        summary = run_engine(engine, workload_directory, Path(name), memory_cap_mib)
        return summary | {"outputs_match": check_outputs(workload_directory, Path(name))}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engines", nargs="+", help="duckdb, spark or willow with its options, as one argument")
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR")
    parser.add_argument("--repeats", type=parse_positive_integer, default=3)
    parser.add_argument("--memory-cap-mib", type=parse_positive_integer, help="for all of an engine's processes")
    arguments = parser.parse_args()
    all_passed = True
    for engine in arguments.engines * arguments.repeats:
        result = measure_engine(engine, arguments.workload, arguments.memory_cap_mib)
        print(json.dumps(result), flush=True)
        all_passed &= bool(result["outputs_match"]) and not result.get("memory_violations")
    return 0 if all_passed else 1


if __name__ == "__main__":
    sys.exit(main())
