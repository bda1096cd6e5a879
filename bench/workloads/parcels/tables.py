"""Input tables of the parcels workload: one week of a carrier, with string keys and long string payloads."""

from pathlib import Path

from workloads.generation import build_random_macros, write_parquet_tables

DAY_COUNT = 7
PARCELS_PER_DAY_AT_SCALE_1 = 800_000
SCANS_PER_PARCEL = 6
PARCELS_PER_RECIPIENT = 3


def build_macros(recipient_count: int) -> str:
    """One shipper has 30% of the parcels. One courier has 10% of the rows, and 15% have none."""
    return f"""
    CREATE MACRO get_tracking_code(i) AS 'PK' || upper(substr(md5(CAST(random_bits(i, 0) AS VARCHAR)), 1, 20));
    CREATE MACRO get_shipper(i) AS 'shipper-account-'
        || CASE WHEN random_unit(i, 1) < 0.3 THEN 0 ELSE 1 + random_zipf(i, 2, 200000, 20) END;
    CREATE MACRO get_courier(i) AS CASE WHEN random_unit(i, 3) < 0.15 THEN NULL
        ELSE 'courier-' || CASE WHEN random_unit(i, 3) < 0.25 THEN 0 ELSE 1 + random_zipf(i, 4, 60000, 200) END END;
    CREATE MACRO get_depot(i) AS 'regional-depot-' || random_zipf(i, 5, 12, 1);
    CREATE MACRO get_email(r) AS 'customer.' || substr(md5(CAST(random_bits(r, 6) AS VARCHAR)), 1, 14) || '@mail'
        || r % 40 || '.example';
    CREATE MACRO get_recipient(i) AS get_email(random_zipf(i, 7, {recipient_count}, {recipient_count // 10}));
    CREATE MACRO get_words(i, word_count) AS array_to_string(list_transform(range(word_count), lambda word:
        random_choice(i * 128 + word, 8, ['box', 'fragile', 'delivery', 'neighbor', 'entrance', 'refund', 'the'])
        || random_zipf(i * 128 + word, 9, 20000, 2)), ' ');
    """


def build_parcels_query(parcels_per_day: int) -> str:
    return f"""
    SELECT get_tracking_code(i) AS tracking_code, CAST(i // {parcels_per_day} AS INTEGER) AS day_index,
        TIMESTAMP '2026-03-01' + to_seconds(i * 86400 // {parcels_per_day}) AS created_time,
        get_shipper(i) AS shipper, get_depot(i) AS depot, get_courier(i) AS courier,
        random_choice(i, 10, ['standard', 'standard', 'standard', 'express', 'freight']) AS service_level,
        get_recipient(i) AS recipient_email,
        'https://shop' || random_zipf(i, 11, 5000, 3) || '.example/orders/' || random_bits(i, 12)
            || '?campaign=' || random_zipf(i, 13, 300, 2) AS order_url,
        get_words(i, 10 + random_int(i, 14, 40)) AS contents,
        CAST(50 * (1 + random_zipf(i, 15, 600, 4)) AS INTEGER) AS weight_grams,
        CAST(random_zipf(i, 16, 500000, 900) * 0.01 AS DECIMAL(12, 2)) AS declared_value
    FROM row_indexes"""


def build_scans_query(scans_per_day: int) -> str:
    parcel_index = f"greatest(0, i // {SCANS_PER_PARCEL} - random_int(i, 17, 100000))"
    return f"""
    SELECT i AS scan_id, get_tracking_code({parcel_index}) AS tracking_code,
        CAST(i // {scans_per_day} AS INTEGER) AS day_index,
        CAST(i * 1440 // {scans_per_day} AS INTEGER) AS minute_index,
        random_choice(i, 18, ['sorted', 'sorted', 'in_transit', 'in_transit', 'loaded', 'delivered', 'failed'])
            AS status,
        get_depot(i // 50) AS depot, get_courier(i) AS courier, random_zipf(i, 19, 400000, 500) AS device_id,
        CAST(random_zipf(i, 20, 240, 1) AS INTEGER) AS delay_minutes,
        'zone-' || random_zipf(i, 21, 9000, 30) || '/route-' || random_int(i, 22, 700) || '/stop-'
            || random_int(i, 23, 120) AS route_stop
    FROM row_indexes"""


def build_messages_query(parcels_per_day: int) -> str:
    """DuckDB writes the column `body` of a row group as one page of about 70 MB."""
    return f"""
    SELECT i AS message_id, get_tracking_code(i + random_int(i, 24, 1000)) AS tracking_code,
        CAST(i // {parcels_per_day} AS INTEGER) AS day_index,
        random_choice(i, 25, ['email', 'email', 'chat', 'phone']) AS channel,
        get_words(i + 1000000007, 30 + random_int(i, 26, 60)) AS body
    FROM row_indexes"""


def build_invoices_query(parcels_per_day: int) -> str:
    """A twentieth of the invoices names an unknown parcel."""
    return f"""
    SELECT 'INV-2026-' || lpad(CAST(i AS VARCHAR), 10, '0') AS invoice_number,
        get_tracking_code(CASE WHEN random_unit(i, 27) < 0.05 THEN i + 10000000000 ELSE i END) AS tracking_code,
        CAST(i // {parcels_per_day} AS INTEGER) AS day_index, get_shipper(i) AS shipper,
        get_words(i + 2000000011, 4) AS billing_reference,
        CAST(3 + random_zipf(i, 28, 20000, 300) * 0.01 AS DECIMAL(12, 2)) AS amount
    FROM row_indexes"""


RECIPIENTS_QUERY = """
    SELECT get_email(i) AS email, 'City of ' || random_zipf(i, 29, 8000, 5) AS city,
        random_int(i, 30, 900) || ' ' || get_words(i + 3000000019, 5) AS street_address,
        random_choice(i, 31, ['private', 'private', 'business', 'locker']) AS address_kind
    FROM row_indexes"""


def write_tables(tables_directory: Path, scale: float, seed: int) -> None:
    parcels_per_day = max(100, round(PARCELS_PER_DAY_AT_SCALE_1 * scale))
    scans_per_day = parcels_per_day * SCANS_PER_PARCEL
    recipients_per_file = parcels_per_day // PARCELS_PER_RECIPIENT
    tables = {
        "parcels": (build_parcels_query(parcels_per_day), DAY_COUNT, parcels_per_day),
        "scans": (build_scans_query(scans_per_day), DAY_COUNT, scans_per_day),
        "messages": (build_messages_query(parcels_per_day), DAY_COUNT, parcels_per_day),
        "invoices": (build_invoices_query(parcels_per_day), DAY_COUNT, parcels_per_day),
        "recipients": (RECIPIENTS_QUERY, DAY_COUNT, recipients_per_file),
    }
    macros = build_random_macros(seed) + build_macros(DAY_COUNT * recipients_per_file)
    write_parquet_tables(tables_directory, tables, macros)
