"""Jobs of the parcels workload: each statement of jobs.sql, once for each value of its parameter."""

from pathlib import Path

from harness.workload import read_named_queries, write_job_files

PARAMETER_VALUES = {
    "{days}": ["BETWEEN 6 AND 6", "BETWEEN 2 AND 6"],
    "{term}": ["refund1", "fragile7", "neighbor23", "entrance101"],
    "{condition}": [
        "p.service_level = 'express'",
        "p.weight_grams > 5000",
        "p.depot <> 'regional-depot-0' AND s.status = 'failed'",
        "s.delay_minutes > 30",
        "p.declared_value > 100 AND s.status <> 'sorted'",
        "p.shipper = 'shipper-account-0'",
    ],
}


def write_jobs(jobs_directory: Path) -> None:
    templates = read_named_queries(Path(__file__).with_name("jobs.sql"))
    write_job_files(
        jobs_directory,
        {
            f"{name}_{index}": template.replace(parameter, value)
            for name, template in templates.items()
            for parameter, values in PARAMETER_VALUES.items()
            if parameter in template
            for index, value in enumerate(values)
        },
    )
