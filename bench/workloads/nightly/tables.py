"""Input tables of the nightly workload, as DuckDB queries over row indexes.

Every value is a function of (seed, row index), so files can be written in any order.
"""

from dataclasses import dataclass
from datetime import date
from pathlib import Path

from workloads.generation import ALL_FILES, build_random_macros, write_parquet_tables

FIRST_DATE = date(2026, 3, 1)
DAY_COUNT = 14
EVENTS_AT_SCALE_1 = 100_000_000
EVENTS_PER_SESSION = 8
SESSIONS_PER_ORDER = 4
EVENTS_PER_USER = 20
USER_PARTITION_COUNT = 4
BOT_USER_ID = 1
BOT_EVENT_FRACTION = 0.15
BOT_ORDERS_PER_DAY = 3
PAGE_COUNT = 50_000
COUNTRY_COUNT = 200


@dataclass(frozen=True)
class Cardinalities:
    events_per_day: int
    sessions_per_day: int
    orders_per_day: int
    user_count: int


def compute_cardinalities(scale: float) -> Cardinalities:
    events_per_day = max(1_000, round(EVENTS_AT_SCALE_1 * scale / DAY_COUNT))
    sessions_per_day = events_per_day // EVENTS_PER_SESSION
    return Cardinalities(
        events_per_day=events_per_day,
        sessions_per_day=sessions_per_day,
        orders_per_day=sessions_per_day // SESSIONS_PER_ORDER,
        user_count=events_per_day * DAY_COUNT // EVENTS_PER_USER // USER_PARTITION_COUNT * USER_PARTITION_COUNT,
    )


def build_macros(cardinalities: Cardinalities) -> str:
    """Return the macro definitions. The first session of each day belongs to the bot user."""
    sessions_per_day = cardinalities.sessions_per_day
    return f"""
    CREATE MACRO is_bot_session(s) AS s % {sessions_per_day} = 0;
    CREATE MACRO get_session_user(s) AS CASE
        WHEN is_bot_session(s) THEN {BOT_USER_ID}
        WHEN random_unit(s, 0) < 0.03 THEN NULL
        ELSE {BOT_USER_ID + 1} + random_zipf(s, 1, {cardinalities.user_count - 1}, 100) END;
    CREATE MACRO get_session_date(s) AS DATE '{FIRST_DATE}' + CAST(s // {sessions_per_day} AS INTEGER);
    CREATE MACRO get_session_start(s) AS CAST(get_session_date(s) AS TIMESTAMP)
        + to_milliseconds((s % {sessions_per_day}) * 79200000 // {sessions_per_day});
    CREATE MACRO get_country(i) AS CAST(1 + random_zipf(i, 2, {COUNTRY_COUNT}, 2) AS INTEGER);
    CREATE MACRO get_category(page) AS random_choice(page, 3,
        ['books', 'electronics', 'fashion', 'garden', 'grocery', 'health', 'home', 'music',
         'office', 'outdoor', 'sports', 'toys']);
    """


def build_events_query(cardinalities: Cardinalities) -> str:
    events_per_day, sessions_per_day = cardinalities.events_per_day, cardinalities.sessions_per_day
    return f"""
    WITH positions AS (
        SELECT i, i // {events_per_day} AS day_index, i % {events_per_day} AS day_offset,
            random_unit(i, 4) < {BOT_EVENT_FRACTION} AS is_bot,
            random_zipf(i, 5, {PAGE_COUNT}, 5) + 1 AS page
        FROM row_indexes
    ), assigned AS (
        SELECT *, day_index * {sessions_per_day} + CASE WHEN is_bot THEN 0 ELSE
            1 + (day_offset // {EVENTS_PER_SESSION} + random_int(i, 6, 2000)) % {sessions_per_day - 1} END AS s
        FROM positions
    )
    SELECT i + 1 AS event_id,
        get_session_start(s) + to_milliseconds(CASE WHEN is_bot
            THEN day_offset * 86400000 // {events_per_day}
            ELSE CAST(pow(random_unit(i, 7), 3) * 5400000 AS BIGINT) END) AS event_time,
        get_session_date(s) AS event_date,
        get_session_user(s) AS user_id,
        CASE WHEN random_unit(i, 8) >= 0.01 THEN s + 1 END AS session_id,
        random_choice(i, 9, ['view', 'view', 'view', 'view', 'view', 'click', 'click', 'scroll',
                             'search', 'add_to_cart']) AS event_type,
        CAST(page AS INTEGER) AS page_id,
        'https://shop.example.com/' || get_category(page) || '/item-' || page
            || CASE WHEN is_bot OR random_unit(i, 10) < 0.3
               THEN '?ref=' || lower(hex(random_zipf(i, 11, 100000, 1))) ELSE '' END AS url,
        CASE WHEN is_bot THEN 'Mozilla/5.0 (compatible; ExampleBot/2.1; +https://bot.example.org/about)'
            ELSE 'Mozilla/5.0 (' || random_choice(s, 12, ['Windows NT 10.0; Win64; x64',
                'Macintosh; Intel Mac OS X 14_4', 'X11; Linux x86_64', 'Linux; Android 14; Mobile',
                'iPhone; CPU iPhone OS 17_4; Mobile']) || ') AppleWebKit/537.36 '
                || random_choice(s, 13, ['Chrome/', 'Chrome/', 'Firefox/', 'Safari/'])
                || (130 - random_zipf(s, 14, 40, 1)) || '.0.' || random_int(s, 15, 8) END AS user_agent,
        get_country(coalesce(get_session_user(s), s)) AS country_id,
        CASE WHEN random_unit(i, 16) >= 0.05
            THEN CAST(random_zipf(i, 17, 60000, 50) AS INTEGER) END AS duration_ms,
        200 + random_zipf(i, 18, 2000000, 1000) AS bytes_sent,
        random_int(i, 19, 10000) / 10000 AS score,
        NOT is_bot AND random_int(s, 12, 5) >= 3 AS is_mobile
    FROM assigned"""


def build_orders_query(cardinalities: Cardinalities) -> str:
    orders_per_day, sessions_per_day = cardinalities.orders_per_day, cardinalities.sessions_per_day
    return f"""
    WITH assigned AS (
        SELECT i, (i // {orders_per_day}) * {sessions_per_day}
            + CASE WHEN i % {orders_per_day} < {BOT_ORDERS_PER_DAY} THEN 0
              ELSE 1 + random_int(i, 20, {sessions_per_day - 1}) END AS s
        FROM row_indexes
    )
    SELECT i + 1 AS order_id, get_session_user(s) AS user_id, s + 1 AS session_id,
        get_session_date(s) AS order_date,
        get_session_start(s) + to_milliseconds(random_int(i, 21, 3600000)) AS order_time,
        CAST((199 + random_zipf(i, 22, 200000, 1000)) * 0.01 AS DECIMAL(12, 2)) AS amount,
        CAST(1 + random_zipf(i, 23, 10, 1) AS INTEGER) AS quantity,
        random_choice(i, 24, ['paid', 'paid', 'paid', 'shipped', 'shipped', 'refunded',
                              'cancelled']) AS order_status
    FROM assigned"""


SESSIONS_QUERY = """
    SELECT i + 1 AS session_id, get_session_user(i) AS user_id,
        get_session_date(i) AS session_date, get_session_start(i) AS start_time,
        random_choice(i, 25, ['direct', 'organic', 'organic', 'paid', 'email', 'social']) AS channel,
        CASE WHEN random_unit(i, 26) < 0.6
            THEN CAST(1 + random_zipf(i, 27, 2000, 5) AS INTEGER) END AS campaign_id
    FROM row_indexes"""

USERS_QUERY = f"""
    SELECT i + 1 AS user_id,
        lower(hex(random_int(i, 28, 4294967296))) || '@mail' || random_zipf(i, 29, 500, 1)
            || '.example.com' AS email,
        DATE '{FIRST_DATE}' - CAST(random_int(i, 30, 2000) AS INTEGER) AS signup_date,
        get_country(i + 1) AS country_id,
        random_choice(i, 31, ['free', 'free', 'free', 'basic', 'basic', 'premium']) AS tier,
        random_unit(i, 32) < 0.8 AS is_verified
    FROM row_indexes"""

PAGES_QUERY = """
    SELECT CAST(i + 1 AS INTEGER) AS page_id, get_category(i + 1) AS category,
        CAST((99 + random_zipf(i, 33, 100000, 500)) * 0.01 AS DECIMAL(10, 2)) AS list_price
    FROM row_indexes"""

COUNTRIES_QUERY = """
    SELECT CAST(i + 1 AS INTEGER) AS country_id,
        chr(CAST(65 + i // 26 AS INTEGER)) || chr(CAST(65 + i % 26 AS INTEGER)) AS country_code,
        random_choice(i, 34, ['africa', 'americas', 'asia', 'europe', 'oceania']) AS region
    FROM row_indexes"""


def write_tables(tables_directory: Path, scale: float, seed: int, shard: slice = ALL_FILES) -> None:
    cardinalities = compute_cardinalities(scale)
    tables = {
        "events": (build_events_query(cardinalities), DAY_COUNT, cardinalities.events_per_day),
        "sessions": (SESSIONS_QUERY, DAY_COUNT, cardinalities.sessions_per_day),
        "orders": (build_orders_query(cardinalities), DAY_COUNT, cardinalities.orders_per_day),
        "users": (USERS_QUERY, USER_PARTITION_COUNT, cardinalities.user_count // USER_PARTITION_COUNT),
        "pages": (PAGES_QUERY, 1, PAGE_COUNT),
        "countries": (COUNTRIES_QUERY, 1, COUNTRY_COUNT),
    }
    write_parquet_tables(tables_directory, tables, build_random_macros(seed) + build_macros(cardinalities), shard)
