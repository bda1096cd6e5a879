"""Fit the costs of `willow simulate` to some files of `record_simulator_runs.py`, and test them on others.

A run's prediction is the mean of those from its two source runs. Without --fit, the built-in costs are tested.
"""

import argparse
import json
import math
import os
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean, pstdev
from typing import Any

from memory.record_simulator_runs import SPILL_RATE_KEY

Costs = dict[str, float]
Run = dict[str, Any]

INITIAL_COSTS = {
    "task_nanos": 3e6,
    "segment_nanos": 1e5,
    "disk_nanos_per_byte": 4.0,
    "network_nanos_per_byte": 2.0,
    "state_spill_nanos_per_byte": 3.0,
    "scan_shortage_slowdown": 0.75,
    "table_spill_fraction": 1.0,
    "disk_wait_factor": 2.0,
    "small_worker_slowdown": 0.2,
    "symbol_nanos_per_byte": 6.0,
    "text_nanos_per_byte": 1.5,
}
GENERATION_COUNT = 6
CANDIDATE_COUNT = 48
SURVIVOR_COUNT = 10
# Keeps a cost that the runs hardly determine near its initial value.
PRIOR_WEIGHT = 0.0003
MAX_ERROR = 0.15


def load_runs(paths: list[Path]) -> list[Run]:
    return [{**json.loads(line), "name": path.stem} for path in paths for line in path.read_text().splitlines()]


def list_cluster_options(run: Run) -> list[str]:
    settings = run["target"]["settings"]
    return [
        f"--memory-policy={settings['memory_policy']}",
        f"--workers={settings['worker_count']}",
        f"--worker-cores={settings['worker_core_count']}",
        f"--worker-memory={settings['worker_memory_mib']}m",
        f"--task-slots={settings['task_slot_count'] or 0}",
        *(
            f"--spill-bandwidth={int(option.split('=')[-1]) >> 10}k"
            for option in settings["extra_options"]
            if SPILL_RATE_KEY in option
        ),
    ]


def simulate_runs(runs: list[Run], candidates: list[Costs], options: list[str]) -> list[list[tuple[Any, ...]]]:
    """Return the results by run, candidate and source run."""
    cost_options = [f"--costs={json.dumps(costs)}" for costs in candidates]

    def simulate_source(run: Run, source: object) -> list[Any]:
        with tempfile.NamedTemporaryFile() as report:
            Path(report.name).write_text(json.dumps(source))
            command = ["bin/willow", "simulate", report.name, *list_cluster_options(run), *options, *cost_options]
            return [json.loads(line) for line in subprocess.check_output(command).splitlines()]

    def simulate_run(run: Run) -> list[tuple[Any, ...]]:
        return list(zip(*(simulate_source(run, source) for source in run["sources"]), strict=True))

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return list(executor.map(simulate_run, runs))


def compute_squared_error(run: Run, results: tuple[Any, ...]) -> float:
    """Include the busy cores, because the makespan alone cannot tell a cost from a wait."""
    makespan_ratio = fmean(result["makespan_seconds"] for result in results) / run["target"]["seconds"]
    busy_fraction = fmean(result["busy_core_fraction"] for result in results)
    busy_ratio = busy_fraction / run["target"]["summary"]["busy_core_fraction"]
    return math.log(makespan_ratio) ** 2 + math.log(busy_ratio) ** 2 / 4


def fit_costs(runs: list[Run], options: list[str]) -> Costs:
    """Use the cross-entropy method, because the makespan of a discrete simulation has no useful gradient."""
    generator = random.Random(1)
    distributions = {name: (math.log(value), 0.7) for name, value in INITIAL_COSTS.items()}
    for _ in range(GENERATION_COUNT):
        candidates = [
            {name: generator.lognormvariate(*distribution) for name, distribution in distributions.items()}
            for _ in range(CANDIDATE_COUNT)
        ]
        results = simulate_runs(runs, candidates, options)
        errors = [
            fmean(map(compute_squared_error, runs, candidate_results))
            + PRIOR_WEIGHT * sum(math.log(costs[name] / value) ** 2 for name, value in INITIAL_COSTS.items())
            for costs, *candidate_results in zip(candidates, *results, strict=True)
        ]
        survivor_indexes = sorted(range(CANDIDATE_COUNT), key=errors.__getitem__)[:SURVIVOR_COUNT]
        for name, (_, sigma) in distributions.items():
            logarithms = [math.log(candidates[index][name]) for index in survivor_indexes]
            distributions[name] = (fmean(logarithms), (sigma + 2 * pstdev(logarithms)) / 3)
    return {name: float(f"{math.exp(mean):.2g}") for name, (mean, _) in distributions.items()}


def print_errors(runs: list[Run], costs: Costs, options: list[str]) -> None:
    errors = []
    for run, (results,) in zip(runs, simulate_runs(runs, [costs], options), strict=True):
        target = run["target"]
        source_errors = [result["makespan_seconds"] / target["seconds"] - 1 for result in results]
        errors.append(fmean(source_errors))
        before, after = run["sources"]
        print(
            run["name"],
            *(option.partition("=")[2] for option in list_cluster_options(run)),
            f"measured {target['seconds']:.1f} s, error {errors[-1]:+.0%}",
            f"({source_errors[0]:+.0%}, {source_errors[1]:+.0%}),",
            f"drift {after['seconds'] / before['seconds'] - 1:+.0%}; measured/simulated",
            f"busy cores {target['summary']['busy_core_fraction']:.0%}/{results[0]['busy_core_fraction']:.0%},",
            f"spilled {target['spilled_bytes'] / 1e9:.1f}/{results[0]['spilled_bytes'] / 1e9:.1f} GB",
        )
    print(
        f"{sum(abs(error) <= MAX_ERROR for error in errors)} of {len(errors)} within {MAX_ERROR:.0%};",
        f"mean error {fmean(errors):+.1%}, mean absolute error {fmean(map(abs, errors)):.1%}",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options, such as bandwidths, go to `simulate`.")
    parser.add_argument("--fit", type=Path, nargs="+", metavar="FILE")
    parser.add_argument("--test", type=Path, nargs="+", metavar="FILE")
    arguments, options = parser.parse_known_args()
    if not arguments.fit and not arguments.test:
        parser.error("--fit or --test is required")
    costs: Costs = {}
    if arguments.fit:
        costs = fit_costs(load_runs(arguments.fit), options)
        print(json.dumps(costs))
    for paths in filter(None, (arguments.fit, arguments.test)):
        print_errors(load_runs(paths), costs, options)


if __name__ == "__main__":
    main()
