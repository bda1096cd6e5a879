"""Jobs of the nightly workload: each template in templates/ instantiated for day ranges."""

import random
from datetime import timedelta
from pathlib import Path

from workloads.nightly.tables import DAY_COUNT, FIRST_DATE

TEMPLATES_DIRECTORY = Path(__file__).parent / "templates"

# Inclusive 1-based (first_day, last_day) ranges. Most jobs read one or two days, a few read all.
DAY_RANGES: dict[str, list[tuple[int, int]]] = {
    "traffic_rollup": [(12, 12), (13, 13), (14, 14), (8, 14), (1, 14)],
    "revenue_rollup": [(12, 12), (13, 13), (14, 14), (1, 14)],
    "url_statistics": [(13, 13), (14, 14), (11, 12), (1, 14)],
    "user_profile": [(12, 12), (13, 13), (14, 14), (12, 14), (1, 14)],
    "distinct_audience": [(13, 13), (14, 14), (11, 12), (8, 14)],
    "segment_traffic": [(12, 12), (13, 13), (14, 14), (8, 14)],
    "order_attribution": [(13, 13), (14, 14), (11, 12), (8, 14)],
    "campaign_engagement": [(13, 13), (14, 14), (10, 12), (1, 14)],
    "inactive_users": [(13, 13), (14, 14), (12, 14), (1, 14)],
    "latest_page_view": [(13, 13), (14, 14), (11, 12), (8, 14)],
    "user_visits": [(13, 13), (14, 14), (10, 12), (1, 14)],
    "top_urls": [(13, 13), (14, 14), (11, 12), (8, 14)],
    "sorted_export": [(13, 13), (14, 14), (11, 12), (4, 10)],
    # These templates read the output of another job with the same day range.
    "visit_summary": [(14, 14), (1, 14)],
    "customer_value": [(14, 14), (1, 14)],
    "top_customers": [(14, 14), (1, 14)],
}


def format_date_literal(day: int) -> str:
    return f"DATE '{FIRST_DATE + timedelta(days=day - 1)}'"


def choose_day_range(day_range: tuple[int, int], night_index: int) -> tuple[int, int]:
    """Move `day_range` to a random position in later nights. Equal ranges stay equal, as dependencies need."""
    if night_index == 0:
        return day_range
    extra_day_count = day_range[1] - day_range[0]
    first_day = random.Random(f"{night_index} {day_range}").randint(1, DAY_COUNT - extra_day_count)
    return first_day, first_day + extra_day_count


def write_jobs(jobs_directory: Path, night_index: int = 0) -> None:
    jobs_directory.mkdir(parents=True, exist_ok=True)
    for template_name, day_ranges in DAY_RANGES.items():
        template = (TEMPLATES_DIRECTORY / f"{template_name}.sql").read_text()
        for day_range in day_ranges:
            first_day, last_day = choose_day_range(day_range, night_index)
            suffix = f"d{day_range[0]:02d}_{day_range[1]:02d}" + (f"_shift{night_index}" if night_index else "")
            job_name = f"{template_name}_{suffix}"
            query = template.format(
                first_date=format_date_literal(first_day), last_date=format_date_literal(last_day), suffix=suffix
            )
            (jobs_directory / f"{job_name}.sql").write_text(f"CREATE TABLE {job_name} AS\n{query}")
