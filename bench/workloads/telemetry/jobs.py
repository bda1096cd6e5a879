"""Jobs of the telemetry workload: each template for the last hour, two hours and all hours."""

from pathlib import Path

TEMPLATES_DIRECTORY = Path(__file__).parent / "templates"
HOUR_RANGES = [(5, 5), (3, 4), (0, 5)]


def write_jobs(jobs_directory: Path) -> None:
    jobs_directory.mkdir(parents=True)
    for template in sorted(TEMPLATES_DIRECTORY.glob("*.sql")):
        for first_hour, last_hour in HOUR_RANGES:
            suffix = f"h{first_hour}_{last_hour}"
            name = f"{template.stem}_{suffix}"
            query = template.read_text().format(hours=f"BETWEEN {first_hour} AND {last_hour}", suffix=suffix)
            (jobs_directory / f"{name}.sql").write_text(f"CREATE TABLE {name} AS\n{query}")
