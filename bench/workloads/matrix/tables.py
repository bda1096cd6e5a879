"""Tables with one key column for each key type and distribution, and tables in the style of public benchmarks."""

from pathlib import Path

from workloads.generation import build_random_macros, write_parquet_tables

FACT_ROW_COUNT = 10_000_000

# Each maps the rank `{0}` of a key to its value, injectively.
KEY_TYPES = {
    "dense": "{0}",
    "sparse": "CAST(hash({0}) >> 1 AS BIGINT)",
    "short": "'k' || {0}",
    "long": "'https://www.example.com/catalog/' || {0} % 97 || '/' || hash({0}) || '?item=' || {0}",
    "double": "CAST({0} AS DOUBLE) / 8",
}
DISTRIBUTIONS = ["low", "medium", "high", "skewed"]


def count_keys(row_count: int) -> dict[str, int]:
    return {"low": 100, "medium": row_count // 100, "high": row_count // 2, "skewed": row_count // 10}


def build_facts_query(row_count: int) -> str:
    key_counts = count_keys(row_count)
    ranks = {name: f"random_int(i, {stream}, {key_counts[name]})" for stream, name in enumerate(DISTRIBUTIONS)}
    ranks["skewed"] = f"IF(random_unit(i, 5) < 0.2, 0, random_zipf(i, 6, {key_counts['skewed']}, 10))"
    keys = [f"{value.format(name)} AS {key_type}_{name}" for key_type, value in KEY_TYPES.items() for name in ranks]
    return f"""
        SELECT i AS id, {", ".join(keys)},
            CAST(random_int(i, 10, 1000) AS INT) AS quantity, random_unit(i, 11) * 100 AS score,
            CAST(random_int(i, 12, 10000000) / 100 AS DECIMAL(12, 2)) AS amount,
            TIMESTAMP '2026-01-01' + to_seconds(random_int(i, 13, 30 * 86400)) AS event_time,
            IF(random_unit(i, 14) < 0.1, NULL, md5(CAST(random_int(i, 15, {row_count}) AS VARCHAR))) AS note
        FROM (SELECT i, {", ".join(f"{rank} AS {name}" for name, rank in ranks.items())} FROM row_indexes)"""


def build_dimension_query() -> str:
    keys = ", ".join(f"{value.format('i')} AS {key_type}_key" for key_type, value in KEY_TYPES.items())
    return f"""
        SELECT {keys}, CAST(random_int(i, 20, 50) AS INT) AS category, random_int(i, 21, 1000) AS weight,
            'name ' || md5(CAST(i AS VARCHAR)) AS name
        FROM row_indexes"""


def build_measurements_query(row_count: int) -> str:
    """The layout of the H2O group-by benchmark."""
    large_count = row_count // 100
    return f"""
        SELECT printf('id%03d', random_int(i, 0, 100)) AS id1, printf('id%03d', random_int(i, 1, 100)) AS id2,
            printf('id%010d', random_int(i, 2, {large_count})) AS id3, CAST(random_int(i, 3, 100) AS INT) AS id4,
            CAST(random_int(i, 4, 100) AS INT) AS id5, CAST(random_int(i, 5, {large_count}) AS INT) AS id6,
            CAST(1 + random_int(i, 6, 5) AS INT) AS v1, CAST(1 + random_int(i, 7, 15) AS INT) AS v2,
            round(random_unit(i, 8) * 100, 6) AS v3
        FROM row_indexes"""


def build_hits_query(row_count: int) -> str:
    """A web log for queries in the style of ClickBench."""
    return f"""
        SELECT CAST(hash(i) >> 1 AS BIGINT) AS hit_id,
            CAST(hash(random_zipf(i // 4, 0, {row_count // 5}, 1000)) >> 1 AS BIGINT) AS user_id,
            CAST(i * 500 // {row_count} AS INT) AS site_id, CAST(random_zipf(i // 4, 1, 5000, 2) AS INT) AS region_id,
            CAST(hash(i // 6) % 2000000000 AS INT) AS client_ip,
            DATE '2026-07-01' + CAST(random_int(i // 4, 2, 30) AS INT) AS hit_date,
            hit_date + to_seconds(random_int(i, 3, 86400)) AS hit_time,
            CAST(IF(random_unit(i, 4) < 0.99, 0, random_int(i, 5, 20)) AS SMALLINT) AS engine_id,
            CAST(random_choice(i // 4, 6, [1024, 1280, 1368, 1638, 1920]) AS SMALLINT) AS width,
            IF(random_unit(i, 7) < 0.87, '', 'search ' || hash(random_zipf(i, 8, {row_count // 10}, 500))) AS phrase,
            IF(random_unit(i // 4, 9) < 0.94, '', 'model ' || random_zipf(i // 4, 10, 160, 1)) AS phone_model,
            'http://' || random_choice(i, 11, ['www.', '', 'm.']) || 'site' || random_zipf(i, 12, 20000, 3)
                || '.example/' || random_choice(i, 13, ['news', 'video', 'market/item', 'forum/topic'])
                || '/' || random_zipf(i, 14, 100000, 1) AS url,
            'Title of page ' || md5(CAST(random_zipf(i, 15, {row_count // 10}, 20) AS VARCHAR)) AS title
        FROM row_indexes"""


def write_tables(tables_directory: Path, scale: float, seed: int) -> None:
    row_count = max(1000, int(FACT_ROW_COUNT * scale))
    tables = {
        "facts": (build_facts_query(row_count), 1, row_count),
        "measurements": (build_measurements_query(row_count), 1, row_count),
        "hits": (build_hits_query(2 * row_count), 1, 2 * row_count),
    }
    for name, key_count in count_keys(row_count).items():
        tables[f"dimension_{name}"] = (build_dimension_query(), 1, key_count)
    write_parquet_tables(tables_directory, tables, build_random_macros(seed))
