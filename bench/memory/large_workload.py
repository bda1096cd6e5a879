"""Write the tables and jobs of `scaling.large_jobs` as a workload, for the scripts that run on one machine."""

import argparse
import tempfile
from pathlib import Path

from engines.willow_cluster import ClusterSettings, WillowCluster
from harness.runner import parse_positive_integer
from harness.workload import write_job_files
from scaling.large_jobs import JOBS, SAMPLE_ROW_COUNT, build_table_statements, write_seeds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="a new directory")
    parser.add_argument("--rows", type=parse_positive_integer, default=40_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--launcher", type=Path, default=Path("bin/willow"))
    arguments = parser.parse_args()
    (arguments.out / "tables").mkdir(parents=True)
    with tempfile.TemporaryDirectory(prefix="willow-") as name:
        directory = Path(name)
        write_seeds(directory, arguments.rows)
        settings = ClusterSettings(1, 4096, 8, coordinator_count=1)
        with WillowCluster(arguments.launcher, directory / "cluster", settings, [directory, arguments.out]) as cluster:
            cluster.run_command("table", "attach", "seeds", directory / "seeds")
            for statement in build_table_statements(arguments.rows, arguments.seed):
                cluster.run_command("sql", statement)
            for table in ("events", "users"):
                cluster.export_table(table, arguments.out / "tables" / table)
    sample_modulus = max(2, arguments.rows // SAMPLE_ROW_COUNT)
    write_job_files(
        arguments.out / "jobs", {name: job.query.format(sample_modulus=sample_modulus) for name, job in JOBS.items()}
    )


if __name__ == "__main__":
    main()
