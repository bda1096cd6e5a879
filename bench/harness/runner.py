"""The command-line options and the summary that all engine runners share."""

import argparse
import math
from pathlib import Path

from harness.monitor import ResourceMonitor
from harness.scheduler import JobResult


def parse_positive_integer(text: str) -> int:
    if not text.isdigit() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_setting(text: str) -> tuple[str, str]:
    key, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"expected KEY=VALUE, got {text!r}")
    return key, value


def parse_output_directory(text: str) -> Path:
    output_directory = Path(text).resolve()
    if output_directory.exists() and any(output_directory.iterdir()):
        raise argparse.ArgumentTypeError(f"{output_directory} is not empty")
    return output_directory


def create_argument_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--workload", type=Path, required=True, metavar="DIR")
    parser.add_argument(
        "--outputs", type=parse_output_directory, required=True, metavar="OUT", help="a new or empty directory"
    )
    parser.add_argument("--concurrency", type=parse_positive_integer, default=8, help="jobs in flight")
    parser.add_argument("--timeout", type=float, default=math.inf, help="seconds for the whole workload")
    return parser


def compute_percentile(values: list[float], percent: int) -> float | None:
    """Return the nearest-rank percentile, or None if `values` is empty."""
    if not values:
        return None
    return round(sorted(values)[math.ceil(len(values) * percent / 100) - 1], 2)


def summarize_run(results: list[JobResult], monitor: ResourceMonitor) -> dict[str, object]:
    """Throughput and latency percentiles count successful jobs only."""
    job_seconds = [result.seconds for result in results if result.error is None]
    return {
        "makespan_s": round(monitor.elapsed_seconds, 1),
        "jobs_per_hour": round(len(job_seconds) * 3600 / monitor.elapsed_seconds),
        "total_jobs": len(results),
        "failed_jobs": len(results) - len(job_seconds),
        "p50_job_s": compute_percentile(job_seconds, 50),
        "p99_job_s": compute_percentile(job_seconds, 99),
        "cpu_seconds": round(monitor.cpu_seconds, 1),
        "peak_rss_bytes": monitor.peak_rss_bytes,
    }
