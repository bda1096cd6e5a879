"""Input tables of the payments workload: four weeks of a card payment processor."""

from pathlib import Path

from workloads.generation import build_random_macros, write_parquet_tables

DAY_COUNT = 28
PAYMENTS_PER_DAY_AT_SCALE_1 = 1_500_000
PAYMENTS_PER_CARD = 8
PAYMENTS_PER_MERCHANT = 100
PAYMENTS_PER_DISPUTE = 50
LEDGER_DAY_COUNT = 7
ENTRIES_PER_PAYMENT = 3
CATEGORY_COUNT = 300
FEE_TIER_COUNT = 5
IP_RANGE_COUNT = 100_000
IP_RANGE_WIDTH = 40_000
WATCHLIST_COUNT = 20_000
CURRENCIES = ["USD", "EUR", "GBP", "JPY", "CAD", "AUD", "CHF", "SEK", "PLN", "BRL", "MXN", "INR"]
COUNTRIES = ["US", "DE", "GB", "JP", "CA", "AU", "CH", "SE", "PL", "BR", "MX", "IN"]
SYLLABLES = ["an", "bel", "cor", "da", "el", "fen", "gar", "ha", "is", "jo", "kö", "lu", "mar", "né", "os", "ri"]


def build_macros(payments_per_day: int, card_count: int, customer_count: int, merchant_count: int) -> str:
    """Return macros that derive a payment's attributes from its index `p`, so that all tables agree on them.

    Merchant 0, a marketplace, has 20% of the payments. Card 0, a corporate travel card, has 4%.
    """
    return f"""
    CREATE MACRO get_word(n) AS {SYLLABLES}[1 + n % 16] || {SYLLABLES}[1 + n // 16 % 16]
        || {SYLLABLES}[1 + n // 256 % 16];
    CREATE MACRO capitalize(word) AS upper(word[1]) || word[2:];
    CREATE MACRO get_full_name(c) AS capitalize(get_word(random_zipf(c, 0, 2000, 20))) || ' '
        || capitalize(get_word(random_zipf(c, 1, 4096, 200)));
    CREATE MACRO get_region(i, stream) AS 1 + random_zipf(i, stream, {len(CURRENCIES)}, 1);
    CREATE MACRO get_card_token(c) AS 'tok_' || md5(CAST(random_bits(c, 2) AS VARCHAR))[:20];
    CREATE MACRO get_card(p) AS CASE WHEN random_unit(p, 3) < 0.04 THEN 0
        ELSE random_zipf(p, 4, {card_count}, {max(1, card_count // 20)}) END;
    CREATE MACRO get_merchant(p) AS CAST(CASE WHEN random_unit(p, 5) < 0.2 THEN 0
        ELSE random_zipf(p, 6, {merchant_count}, 50) END AS INTEGER);
    CREATE MACRO get_merchant_name(m) AS capitalize(get_word(random_int(m, 7, 4096))) || ' '
        || random_choice(m, 8, ['Market', 'Coffee', 'Travel', 'Pharmacy', 'Fuel', 'Books', 'Digital', 'Hotel']);
    CREATE MACRO get_cents(p) AS 99 + random_zipf(p, 9, 60000, 1500) * IF(random_unit(p, 10) < 0.01, 25, 1);
    CREATE MACRO to_amount(cents) AS CAST(CAST(cents AS DECIMAL(12, 0)) * 0.01 AS DECIMAL(12, 2));
    CREATE MACRO get_currency(p) AS {CURRENCIES}[get_region(p, 11)];
    CREATE MACRO get_time(p) AS TIMESTAMP '2026-02-01' + to_milliseconds(p * 86400000 // {payments_per_day});
    CREATE MACRO get_reference(p) AS 'PAY-' || upper(lpad(hex(random_bits(p, 12) % 16777216), 6, '0')) || '-'
        || lpad(CAST(p AS VARCHAR), 10, '0');
    CREATE MACRO is_approved(p) AS random_unit(p, 13) < 0.9;
    CREATE MACRO get_customer(i, stream) AS random_int(i, stream, {customer_count});
    """


# The feed delivers at least once: 2% of its rows repeat a recent payment.
AUTHORIZATIONS_QUERY = """
    SELECT i AS message_id, get_reference(p) AS payment_reference, CAST(get_time(p) AS DATE) AS business_date,
        get_time(p) AS authorized_at, get_time(i) + to_milliseconds(random_int(i, 14, 5000)) AS ingested_at,
        get_card_token(card) AS card_token, merchant_id, to_amount(get_cents(p)) AS amount, get_currency(p) AS currency,
        channel, IF(is_approved(p), 'approved', 'declined') AS status,
        IF(is_approved(p), NULL, random_choice(p, 15,
            ['insufficient_funds', 'insufficient_funds', 'do_not_honor', 'expired_card', 'suspected_fraud']))
            AS decline_reason,
        random_choice(p, 16, ['', '', '', 'SQ *', 'PP *']) || upper(get_merchant_name(merchant_id)) || ' #'
            || random_zipf(p, 17, 9000, 2) || '  ' || upper(get_word(random_zipf(p, 18, 4096, 10))) AS descriptor,
        IF(channel = 'terminal', NULL, random_int(card * 4 + random_zipf(p, 19, 4, 1), 20, 4200000000)) AS ip_number,
        IF(channel = 'terminal', NULL, 'dev-' || hex(IF(random_unit(p, 21) < 0.08, 0,
            random_bits(card // 2 + random_zipf(p, 22, 3, 1), 23)))) AS device_id,
        random_unit(p, 24) * random_unit(p, 25) AS risk_score
    FROM (
        SELECT i, p, get_card(p) AS card, get_merchant(p) AS merchant_id,
            random_choice(p, 26, ['terminal', 'terminal', 'web', 'web', 'app', 'recurring']) AS channel
        FROM (SELECT i, IF(random_unit(i, 27) < 0.02, greatest(0, i - random_int(i, 28, 20000)), i) AS p
            FROM row_indexes))"""

CARDS_QUERY = """
    SELECT get_card_token(i) AS card_token, get_customer(i, 29) AS customer_id,
        CAST(400000 + random_zipf(i, 30, 9000, 5) AS VARCHAR) AS issuer_number,
        random_choice(i, 31, ['visa', 'visa', 'mastercard', 'mastercard', 'amex']) AS network,
        random_choice(i, 32, ['debit', 'debit', 'credit', 'prepaid']) AS funding,
        DATE '2026-01-01' + CAST(random_int(i, 33, 1400) AS INTEGER) AS expires_on
    FROM row_indexes"""

CUSTOMERS_QUERY = f"""
    SELECT i AS customer_id, get_full_name(i) AS full_name,
        random_choice(i, 34, ['', '', '', ' ']) || replace(get_full_name(i), ' ', '.') || random_int(i, 35, 30) || '@'
            || random_choice(i, 36, ['mail', 'Mail', 'post', 'inbox', 'work']) || '.example' AS email,
        {COUNTRIES}[get_region(i, 37)] AS country,
        (1 + random_int(i, 38, 300)) || ' ' || capitalize(get_word(random_int(i, 39, 4096))) || ' Street, '
            || capitalize(get_word(random_zipf(i, 40, 4096, 10))) AS address,
        random_choice(i, 41, ['basic', 'basic', 'basic', 'plus', 'premium']) AS tier,
        DATE '2021-01-01' + CAST(random_int(i, 42, 1850) AS INTEGER) AS joined_on
    FROM row_indexes"""

MERCHANTS_QUERY = f"""
    SELECT CAST(i AS INTEGER) AS merchant_id, get_merchant_name(i) AS merchant_name,
        CAST(5000 + random_zipf(i, 43, {CATEGORY_COUNT}, 5) AS INTEGER) AS category_code,
        {COUNTRIES}[get_region(i, 44)] AS country,
        IF(random_unit(i, 45) < 0.6, NULL, CAST(random_zipf(i, 46, 3000, 3) AS INTEGER)) AS partner_id,
        CAST(random_int(i, 47, 11) * 0.01 AS DECIMAL(4, 2)) AS reserve_fraction
    FROM row_indexes"""

EXCHANGE_RATES_QUERY = f"""
    SELECT DATE '2026-02-01' + CAST(i // {len(CURRENCIES)} AS INTEGER) AS rate_date,
        {CURRENCIES}[1 + i % {len(CURRENCIES)}] AS currency,
        CAST(IF(i % {len(CURRENCIES)} = 0, 1, 1.3 / (i % {len(CURRENCIES)}) + random_unit(i, 48) / 100)
            AS DECIMAL(12, 6)) AS usd_rate
    FROM row_indexes"""

FEE_TIERS_QUERY = f"""
    SELECT CAST(5000 + i // {FEE_TIER_COUNT} AS INTEGER) AS category_code,
        to_amount([0, 1000, 5000, 20000, 100000][1 + i % {FEE_TIER_COUNT}]) AS min_amount,
        to_amount([1000, 5000, 20000, 100000, 1000000000][1 + i % {FEE_TIER_COUNT}]) AS max_amount,
        CAST((100 + random_int(i, 49, 200)) * 0.0001 AS DECIMAL(6, 4)) AS fee_fraction,
        to_amount(5 + random_int(i, 50, 25)) AS fixed_fee
    FROM row_indexes"""

IP_RANGES_QUERY = f"""
    SELECT i * {IP_RANGE_WIDTH} AS first_ip, i * {IP_RANGE_WIDTH} + {IP_RANGE_WIDTH // 2}
            + random_int(i, 51, {IP_RANGE_WIDTH // 2}) AS last_ip,
        {COUNTRIES}[get_region(i, 52)] AS country, random_unit(i, 53) < 0.03 AS is_proxy
    FROM row_indexes"""

WATCHLIST_QUERY = f"""
    SELECT i AS entry_id, upper(get_full_name(i + 1000000000)) AS listed_name,
        {COUNTRIES}[1 + random_int(i, 54, {len(COUNTRIES)})] AS country
    FROM row_indexes"""


def build_changes_query(change_count: int) -> str:
    return f"""
    SELECT i AS change_id, IF(random_unit(i, 55) < 0.05, 7, get_customer(i, 56)) AS customer_id,
        TIMESTAMP '2026-02-01' + to_seconds(i * {DAY_COUNT * 86400} // {change_count}) AS changed_at,
        IF(random_unit(i, 57) < 0.02, 'delete', 'update') AS operation,
        random_choice(i, 58, ['basic', 'plus', 'premium', NULL]) AS tier,
        IF(random_unit(i, 59) < 0.5, NULL, (1 + random_int(i, 60, 300)) || ' '
            || capitalize(get_word(random_int(i, 61, 4096))) || ' Road') AS address
    FROM row_indexes"""


def build_ledger_query(first_payment: int) -> str:
    """Each payment has a debit on the one clearing account, and credits for the merchant and the fee."""
    return f"""
    SELECT i AS entry_id, p AS journal_id, get_time(p) + to_seconds(random_int(p, 14, 600)) AS posted_at,
        CASE leg WHEN 0 THEN 'assets:clearing' WHEN 1 THEN 'liabilities:merchant:' || get_merchant(p)
            ELSE 'revenue:fees:' || lower(get_currency(p)) END AS account,
        IF(leg = 0, 'D', 'C') AS side, get_currency(p) AS currency,
        to_amount(CASE leg WHEN 0 THEN cents WHEN 1 THEN cents - cents // 40
            ELSE cents // 40 + CAST(random_unit(p, 62) < 0.0005 AS INTEGER) END) AS amount,
        'Capture of ' || get_reference(p) AS memo
    FROM (SELECT i, i % {ENTRIES_PER_PAYMENT} AS leg, {first_payment} + i // {ENTRIES_PER_PAYMENT} AS p,
        get_cents(p) AS cents FROM row_indexes)"""


def build_settlements_query(first_payment: int) -> str:
    """The bank's file is all text. It lacks 1% of the approved payments and has a few wrong amounts."""
    return f"""
    SELECT 'BATCH-' || strftime(get_time(p), '%Y%m%d') || '-' || random_int(p, 55, 40) AS batch_name,
        lower(get_reference(p)) || '   ' AS bank_reference,
        CAST(to_amount(get_cents(p) + IF(random_unit(p, 56) < 0.002, 100, 0)) AS VARCHAR) AS amount_text,
        get_currency(p) AS currency, strftime(get_time(p) + INTERVAL 2 DAY, '%Y-%m-%d') AS value_date_text
    FROM (SELECT {first_payment} + i AS p FROM row_indexes)
    WHERE is_approved(p) AND random_unit(p, 57) < 0.99"""


DISPUTES_QUERY = f"""
    SELECT i AS dispute_id, get_reference(p) AS payment_reference,
        CAST(get_time(p) AS DATE) + CAST(random_int(i, 58, 20) AS INTEGER) AS opened_on,
        random_choice(i, 59, ['fraud', 'fraud', 'not_received', 'duplicate', 'not_as_described']) AS reason,
        random_choice(i, 60, ['open', 'won', 'lost', 'lost']) AS outcome,
        'Ticket ' || random_int(i, 61, 1000000) || ': ' || array_to_string(list_transform(
            range(8 + random_int(i, 62, 40)), lambda word: random_choice(i * 64 + word, 63, ['the', 'customer', 'says',
                'order', 'never', 'arrived', 'charged', 'twice', 'card', 'was', 'stolen', 'refund', 'promised', 'by',
                'merchant', 'on', 'phone', 'and', 'not', 'recognized'])), ' ') AS notes
    FROM (SELECT i, i * {PAYMENTS_PER_DISPUTE} + random_int(i, 57, {PAYMENTS_PER_DISPUTE}) AS p FROM row_indexes)"""


def write_tables(tables_directory: Path, scale: float, seed: int) -> None:
    payments_per_day = max(1000, round(PAYMENTS_PER_DAY_AT_SCALE_1 * scale))
    payment_count = payments_per_day * DAY_COUNT
    card_count = payment_count // PAYMENTS_PER_CARD
    customer_count = card_count * 2 // 3
    merchant_count = payment_count // PAYMENTS_PER_MERCHANT
    first_recent_payment = payment_count - LEDGER_DAY_COUNT * payments_per_day
    tables = {
        "authorizations": (AUTHORIZATIONS_QUERY, DAY_COUNT, payments_per_day),
        "ledger_entries": (
            build_ledger_query(first_recent_payment),
            LEDGER_DAY_COUNT,
            payments_per_day * ENTRIES_PER_PAYMENT,
        ),
        "settlement_lines": (build_settlements_query(first_recent_payment), LEDGER_DAY_COUNT, payments_per_day),
        "disputes": (DISPUTES_QUERY, 1, payment_count // PAYMENTS_PER_DISPUTE),
        "cards": (CARDS_QUERY, 1, card_count),
        "customers": (CUSTOMERS_QUERY, 1, customer_count),
        "customer_changes": (build_changes_query(customer_count), 1, customer_count),
        "merchants": (MERCHANTS_QUERY, 1, merchant_count),
        "exchange_rates": (EXCHANGE_RATES_QUERY, 1, DAY_COUNT * len(CURRENCIES)),
        "fee_tiers": (FEE_TIERS_QUERY, 1, CATEGORY_COUNT * FEE_TIER_COUNT),
        "ip_ranges": (IP_RANGES_QUERY, 1, IP_RANGE_COUNT),
        "watchlist": (WATCHLIST_QUERY, 1, WATCHLIST_COUNT),
    }
    macros = build_random_macros(seed) + build_macros(payments_per_day, card_count, customer_count, merchant_count)
    write_parquet_tables(tables_directory, tables, macros)
