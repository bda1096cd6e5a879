"""Input tables of the telemetry workload: six hours of distributed tracing for many tenants."""

from pathlib import Path

from workloads.generation import build_random_macros, write_parquet_tables

HOUR_COUNT = 6
SPANS_PER_HOUR_AT_SCALE_1 = 4_000_000
SPANS_PER_CRASH = 40
GAUGE_COUNT = 30
SERVICE_COUNT = 5_000
HOT_SERVICE_RULE_COUNT = 40

# Tenant 0 has 40% of the rows, service 0 has 30%, and trace 0 has 10%.
MACROS = f"""
    CREATE MACRO get_tenant(i) AS
        CAST(CASE WHEN random_unit(i, 0) < 0.4 THEN 0 ELSE 1 + random_zipf(i, 1, 20000, 3) END AS INTEGER);
    CREATE MACRO get_service(i) AS 'service-'
        || CASE WHEN random_unit(i, 2) < 0.3 THEN 0 ELSE 1 + random_zipf(i, 3, {SERVICE_COUNT}, 10) END;
    CREATE MACRO get_trace(i) AS md5(CAST(CASE WHEN random_unit(i, 4) < 0.1 THEN 0
        ELSE random_bits((i + random_int(i, 5, 50000)) // 6, 6) END AS VARCHAR));
"""

RULES_QUERY = f"""
    SELECT i AS rule_id,
        'service-' || CASE WHEN i < {HOT_SERVICE_RULE_COUNT} THEN 0 ELSE 1 + i % {SERVICE_COUNT} END AS service,
        random_zipf(i, 7, 5000000, 1000) AS threshold_us,
        random_choice(i, 8, ['page', 'ticket', 'log']) AS severity
    FROM row_indexes"""


def build_spans_query(spans_per_hour: int) -> str:
    return f"""
    SELECT i AS span_id, CAST(i // {spans_per_hour} AS INTEGER) AS hour_index,
        TIMESTAMP '2026-03-01' + to_microseconds(i * 3600000000 // {spans_per_hour} + random_int(i, 9, 60000000))
            AS start_time,
        get_tenant(i // 6) AS tenant_id, get_service(i) AS service, get_trace(i) AS trace_id,
        '/api/v2/accounts/' || random_zipf(i, 10, 3000000, 20) || '/'
            || random_choice(i, 11, ['orders', 'invoices', 'settings', 'members']) AS endpoint,
        random_zipf(i, 12, 5000000, 300) AS latency_us, random_unit(i, 13) AS cpu_fraction,
        CAST(random_choice(i, 14, [200, 200, 200, 200, 200, 204, 404, 500]) AS INTEGER) AS status_code
    FROM row_indexes"""


def build_crashes_query(crashes_per_hour: int) -> str:
    gauges = ", ".join(f"random_zipf(i, {20 + index}, 1000000, 10) AS gauge_{index}" for index in range(GAUGE_COUNT))
    return f"""
    SELECT i AS crash_id, CAST(i // {crashes_per_hour} AS INTEGER) AS hour_index,
        i * {SPANS_PER_CRASH} + random_int(i, 15, {SPANS_PER_CRASH}) AS span_id,
        get_tenant(i) AS tenant_id, random_zipf(i, 16, 2000000, 1000) AS signature,
        array_to_string(list_transform(range(10 + random_int(i, 17, 50)), lambda frame:
            'at com.example.platform.Handler' || random_zipf(i * 64 + frame, 18, 3000, 5) || '.process(line '
            || random_int(i * 64 + frame, 19, 900) || ')'), chr(10)) AS stack_trace,
        {gauges}
    FROM row_indexes"""


def write_tables(tables_directory: Path, scale: float, seed: int) -> None:
    crashes_per_hour = max(100, round(SPANS_PER_HOUR_AT_SCALE_1 * scale / SPANS_PER_CRASH))
    spans_per_hour = crashes_per_hour * SPANS_PER_CRASH
    tables = {
        "spans": (build_spans_query(spans_per_hour), HOUR_COUNT, spans_per_hour),
        "crashes": (build_crashes_query(crashes_per_hour), HOUR_COUNT, crashes_per_hour),
        "alert_rules": (RULES_QUERY, 1, 4 * SERVICE_COUNT),
    }
    write_parquet_tables(tables_directory, tables, build_random_macros(seed) + MACROS)
