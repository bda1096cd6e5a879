"""Fit the costs of `willow simulate` to some directories of `packing.py --reports`, and test them on others.

Each run is predicted from the run of the same night and directory that had the most worker memory.
"""

import argparse
import json
import math
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

INITIAL_COSTS = {
    "segment_nanos": 100_000.0,
    "output_spill_nanos_per_byte": 2.0,
    "state_spill_slowdown": 1.5,
    "scan_shortage_slowdown": 1.5,
    "table_spill_fraction": 0.3,
    "disk_wait_factor": 1.0,
    "small_worker_slowdown": 0.2,
}
STEP_FACTORS = (2.0, 1.5, 1.2)


@dataclass(frozen=True)
class Configuration:
    input_report: Path
    options: tuple[str, ...]
    measured_seconds: float


def load_configurations(directory: Path, hardware_options: list[str]) -> list[Configuration]:
    reports = {path: json.loads(path.read_text()) for path in sorted(directory.glob("*.json"))}
    configurations = []
    for path, report in reports.items():
        night_paths = sorted(directory.glob(f"*-{path.name.partition('-')[2]}"))
        input_report = max(night_paths, key=lambda other: reports[other]["settings"]["worker_memory_mib"])
        settings = report["settings"]
        if path != input_report and "--set" not in settings["extra_options"]:
            options = (
                f"--memory-policy={settings['memory_policy']}",
                f"--workers={settings['worker_count']}",
                f"--worker-cores={settings['worker_core_count']}",
                f"--worker-memory={settings['worker_memory_mib']}m",
                f"--task-slots={settings['task_slot_count'] or 0}",
                *hardware_options,
            )
            configurations.append(Configuration(input_report, options, report["seconds"]))
    return configurations


def simulate_makespans(configurations: list[Configuration], costs: dict[str, float]) -> list[float]:
    def simulate_makespan(configuration: Configuration) -> float:
        command = ["bin/willow", "simulate", str(configuration.input_report), *configuration.options]
        return float(json.loads(subprocess.check_output([*command, "--costs", json.dumps(costs)]))["makespan_seconds"])

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return list(executor.map(simulate_makespan, configurations))


def compute_squared_error(configurations: list[Configuration], costs: dict[str, float]) -> float:
    pairs = zip(configurations, simulate_makespans(configurations, costs), strict=True)
    return sum(math.log(seconds / configuration.measured_seconds) ** 2 for configuration, seconds in pairs)


def fit_costs(configurations: list[Configuration]) -> dict[str, float]:
    """Use coordinate descent, because the makespan of a discrete simulation has no useful gradient."""
    costs = INITIAL_COSTS
    error = compute_squared_error(configurations, costs)
    for step_factor in STEP_FACTORS:
        for name in INITIAL_COSTS:
            for factor in (step_factor, 1 / step_factor):
                candidate = {**costs, name: float(f"{costs[name] * factor:.3g}")}
                candidate_error = compute_squared_error(configurations, candidate)
                if candidate_error < error:
                    costs, error = candidate, candidate_error
                    break
    return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options, such as bandwidths, go to `simulate`.")
    parser.add_argument("--fit", type=Path, nargs="+", required=True, metavar="DIR")
    parser.add_argument("--test", type=Path, nargs="*", default=[], metavar="DIR")
    arguments, hardware_options = parser.parse_known_args()
    costs = fit_costs([item for path in arguments.fit for item in load_configurations(path, hardware_options)])
    print(json.dumps(costs))
    for directory in [*arguments.fit, *arguments.test]:
        configurations = load_configurations(directory, hardware_options)
        for configuration, seconds in zip(configurations, simulate_makespans(configurations, costs), strict=True):
            measured_seconds = configuration.measured_seconds
            result = f"measured {measured_seconds:.1f} s, simulated {seconds:.1f} s"
            print(directory.name, *configuration.options, result, f"({seconds / measured_seconds - 1:+.0%})")


if __name__ == "__main__":
    main()
