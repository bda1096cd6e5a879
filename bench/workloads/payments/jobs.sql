-- The night of 2026-02-28. Each statement means the same in Spark SQL and in DuckDB: every window order is total or
-- uses peers, and quotients are computed in DOUBLE.

-- Staging

CREATE TABLE stg_payments AS
SELECT message_id, payment_reference, business_date, authorized_at, card_token, merchant_id, amount, currency,
    channel, status, ip_number, device_id, risk_score
FROM (
    SELECT *, ROW_NUMBER() OVER (PARTITION BY payment_reference ORDER BY ingested_at, message_id) AS delivery_number
    FROM authorizations
    WHERE business_date >= DATE '2026-02-22'
) AS deliveries
WHERE delivery_number = 1;

CREATE TABLE stg_settlements AS
SELECT UPPER(TRIM(bank_reference)) AS payment_reference, CAST(amount_text AS DECIMAL(12, 2)) AS settled_amount,
    currency, CAST(value_date_text AS DATE) AS value_date, CAST(SPLIT_PART(batch_name, '-', 3) AS INT) AS batch_number
FROM settlement_lines;

CREATE TABLE feed_quality AS
SELECT business_date, channel, COUNT(*) AS message_count,
    COUNT(*) - COUNT(DISTINCT payment_reference) AS duplicate_count,
    SUM(CASE WHEN device_id IS NULL THEN 1 ELSE 0 END) AS missing_device_count,
    SUM(CASE WHEN ingested_at > authorized_at + INTERVAL 1 MINUTE THEN 1 ELSE 0 END) AS late_count,
    MIN(amount) AS min_amount, MAX(amount) AS max_amount, MAX(LENGTH(descriptor)) AS max_descriptor_length
FROM authorizations
GROUP BY business_date, channel;

CREATE TABLE descriptor_directory AS
SELECT merchant_id, REGEXP_EXTRACT(descriptor, '#([0-9]+)', 1) AS store_number,
    MIN(TRIM(SPLIT_PART(REGEXP_REPLACE(descriptor, '^(SQ|PP) [*]', ''), '#', 1))) AS trade_name,
    COUNT(*) AS message_count, MAX(authorized_at) AS last_seen_at
FROM authorizations
WHERE business_date >= DATE '2026-02-22' AND channel = 'terminal'
GROUP BY merchant_id, REGEXP_EXTRACT(descriptor, '#([0-9]+)', 1);

-- Customer dimensions

CREATE TABLE dim_customer AS
WITH latest AS (
    SELECT customer_id, MAX_BY(operation, change_id) AS operation,
        MAX_BY(tier, change_id) FILTER (WHERE tier IS NOT NULL) AS tier,
        MAX_BY(address, change_id) FILTER (WHERE address IS NOT NULL) AS address, MAX(changed_at) AS changed_at
    FROM customer_changes
    GROUP BY customer_id
)
SELECT c.customer_id, c.full_name, LOWER(TRIM(c.email)) AS email, c.country, COALESCE(l.address, c.address) AS address,
    COALESCE(l.tier, c.tier) AS tier, c.joined_on, l.changed_at,
    MD5(CONCAT_WS('|', c.full_name, COALESCE(l.address, c.address), COALESCE(l.tier, c.tier))) AS row_hash
FROM customers AS c
LEFT JOIN latest AS l ON c.customer_id = l.customer_id
WHERE l.operation IS NULL OR l.operation <> 'delete';

CREATE TABLE dim_tier_history AS
WITH versions AS (
    SELECT customer_id, tier, changed_at, change_id,
        LAG(tier) OVER (PARTITION BY customer_id ORDER BY change_id) AS previous_tier
    FROM (
        SELECT customer_id, tier, joined_on AS changed_at, -1 AS change_id FROM customers
        UNION ALL
        SELECT customer_id, tier, changed_at, change_id FROM customer_changes WHERE tier IS NOT NULL
    ) AS all_versions
)
SELECT customer_id, tier, changed_at AS valid_from,
    COALESCE(LEAD(changed_at) OVER (PARTITION BY customer_id ORDER BY change_id), DATE '2100-01-01')
        AS valid_to
FROM versions
WHERE previous_tier IS DISTINCT FROM tier;

CREATE TABLE duplicate_customers AS
SELECT customer_id, surviving_id, email, account_count
FROM (
    SELECT customer_id, email, COUNT(*) OVER (PARTITION BY email, country) AS account_count,
        FIRST_VALUE(customer_id) OVER (PARTITION BY email, country ORDER BY joined_on, customer_id) AS surviving_id
    FROM dim_customer
) AS accounts
WHERE customer_id <> surviving_id;

CREATE TABLE watchlist_matches AS
SELECT c.customer_id, c.full_name, COUNT(*) AS entry_count, MIN(w.entry_id) AS first_entry_id
FROM dim_customer AS c
JOIN watchlist AS w ON UPPER(c.full_name) = w.listed_name AND c.country = w.country
GROUP BY c.customer_id, c.full_name;

-- Billing

CREATE TABLE fact_captures AS
WITH converted AS (
    SELECT p.message_id, p.payment_reference, p.business_date, p.authorized_at, p.merchant_id, m.category_code,
        c.customer_id, c.network, c.funding, p.channel, p.currency, p.amount,
        CAST(ROUND(p.amount * r.usd_rate, 2) AS DECIMAL(12, 2)) AS usd_amount
    FROM stg_payments AS p
    JOIN cards AS c ON p.card_token = c.card_token
    JOIN merchants AS m ON p.merchant_id = m.merchant_id
    JOIN exchange_rates AS r ON p.currency = r.currency AND p.business_date = r.rate_date
    WHERE p.status = 'approved'
)
SELECT v.*, CAST(ROUND(v.usd_amount * f.fee_fraction, 2) + f.fixed_fee AS DECIMAL(12, 2)) AS usd_fee
FROM converted AS v
JOIN fee_tiers AS f ON v.category_code = f.category_code AND v.usd_amount >= f.min_amount
    AND v.usd_amount < f.max_amount;

CREATE TABLE merchant_payouts AS
SELECT f.merchant_id, f.business_date, COUNT(*) AS capture_count, SUM(f.usd_amount) AS gross_amount,
    SUM(f.usd_fee) AS fee_amount, ROUND(SUM(f.usd_amount * m.reserve_fraction), 2) AS reserve_amount,
    SUM(f.usd_amount - f.usd_fee) - ROUND(SUM(f.usd_amount * m.reserve_fraction), 2) AS payout_amount
FROM fact_captures AS f
JOIN merchants AS m ON f.merchant_id = m.merchant_id
GROUP BY f.merchant_id, f.business_date;

CREATE TABLE merchant_statements AS
SELECT merchant_id, authorized_at, message_id, payment_reference, network, currency, amount, usd_amount, usd_fee,
    SUM(usd_amount - usd_fee) OVER (PARTITION BY merchant_id ORDER BY authorized_at, message_id
        ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW) AS running_balance
FROM fact_captures
ORDER BY merchant_id, authorized_at, message_id;

CREATE TABLE partner_commissions AS
SELECT m.partner_id, COUNT(DISTINCT p.merchant_id) AS merchant_count, SUM(p.fee_amount) AS fee_amount,
    ROUND(SUM(p.fee_amount * CASE WHEN p.gross_amount > 10000 THEN 0.15 ELSE 0.25 END), 2) AS commission
FROM merchant_payouts AS p
JOIN merchants AS m ON p.merchant_id = m.merchant_id
WHERE m.partner_id IS NOT NULL
GROUP BY m.partner_id;

CREATE TABLE revenue_cube AS
SELECT business_date, network, channel, category_code,
    GROUPING(business_date) + GROUPING(network) + GROUPING(channel) + GROUPING(category_code) AS total_level,
    COUNT(*) AS capture_count, SUM(usd_amount) AS gross_amount, SUM(usd_fee) AS fee_amount
FROM fact_captures
GROUP BY GROUPING SETS ((business_date, network, channel, category_code), (business_date, network),
    (category_code, channel), (business_date), ());

CREATE TABLE loyalty_points AS
SELECT f.customer_id, h.tier, COUNT(*) AS capture_count,
    SUM(CAST(FLOOR(f.usd_amount) AS BIGINT) * CASE h.tier WHEN 'premium' THEN 3 WHEN 'plus' THEN 2 ELSE 1 END) AS points
FROM fact_captures AS f
JOIN dim_tier_history AS h ON f.customer_id = h.customer_id AND f.authorized_at >= h.valid_from
    AND f.authorized_at < h.valid_to
GROUP BY f.customer_id, h.tier;

-- Accounting

CREATE TABLE settlement_breaks AS
SELECT COALESCE(f.payment_reference, s.payment_reference) AS payment_reference, f.merchant_id, f.amount,
    s.settled_amount, s.value_date,
    CASE WHEN s.payment_reference IS NULL THEN 'not_settled' WHEN f.payment_reference IS NULL THEN 'not_captured'
        ELSE 'amount_differs' END AS break_type
FROM fact_captures AS f
FULL JOIN stg_settlements AS s ON f.payment_reference = s.payment_reference
WHERE f.amount IS DISTINCT FROM s.settled_amount;

CREATE TABLE break_summary AS
SELECT b.break_type, COALESCE(m.country, 'unknown') AS country, COUNT(*) AS break_count,
    SUM(ABS(COALESCE(b.amount, 0) - COALESCE(b.settled_amount, 0))) AS difference
FROM settlement_breaks AS b
LEFT JOIN merchants AS m ON b.merchant_id = m.merchant_id
GROUP BY b.break_type, COALESCE(m.country, 'unknown');

CREATE TABLE unbalanced_journals AS
SELECT journal_id, MIN(memo) AS memo, SUM(CASE WHEN side = 'D' THEN amount ELSE -amount END) AS imbalance
FROM ledger_entries
GROUP BY journal_id
HAVING SUM(CASE WHEN side = 'D' THEN amount ELSE -amount END) <> 0;

CREATE TABLE trial_balance AS
SELECT currency, account_class, account, SUM(CASE WHEN side = 'D' THEN amount END) AS debits,
    SUM(CASE WHEN side = 'C' THEN amount END) AS credits, COUNT(*) AS entry_count
FROM (SELECT *, SPLIT_PART(account, ':', 1) AS account_class FROM ledger_entries) AS classified
GROUP BY ROLLUP (currency, account_class, account);

CREATE TABLE intraday_balances AS
SELECT account, currency, CAST(posted_at AS DATE) AS posted_on, MIN(balance) AS min_balance,
    MAX(balance) AS max_balance, COUNT(*) AS entry_count
FROM (
    SELECT account, currency, posted_at, SUM(CASE WHEN side = 'D' THEN amount ELSE -amount END) OVER (
        PARTITION BY account, currency ORDER BY posted_at, entry_id) AS balance
    FROM ledger_entries
    WHERE posted_at >= DATE '2026-02-26'
) AS balances
GROUP BY account, currency, CAST(posted_at AS DATE);

-- Risk

CREATE TABLE velocity_alerts AS
SELECT card_token, payment_reference, authorized_at, hour_count, hour_amount
FROM (
    SELECT card_token, payment_reference, authorized_at, risk_score, COUNT(*) OVER last_hour AS hour_count,
        SUM(amount) OVER last_hour AS hour_amount
    FROM stg_payments
    WINDOW last_hour AS (PARTITION BY card_token ORDER BY authorized_at
        RANGE BETWEEN INTERVAL 1 HOUR PRECEDING AND CURRENT ROW)
) AS counted
WHERE hour_count >= 2 AND hour_amount > 300 AND risk_score > 0.3;

CREATE TABLE card_features AS
SELECT card_token, COUNT(*) AS attempt_count, COUNT(DISTINCT merchant_id) AS merchant_count,
    COUNT(DISTINCT currency) AS currency_count, SUM(amount) AS total_amount, MAX(amount) AS max_amount,
    SUM(CASE WHEN business_date >= DATE '2026-02-22' THEN amount ELSE 0 END) AS week_amount,
    SUM(CASE WHEN status = 'declined' THEN 1 ELSE 0 END) AS decline_count, AVG(risk_score) AS mean_risk_score,
    MIN(authorized_at) AS first_seen_at, MAX(authorized_at) AS last_seen_at
FROM authorizations
GROUP BY card_token;

CREATE TABLE shared_devices AS
SELECT device_id, COUNT(DISTINCT card_token) AS card_count, COUNT(DISTINCT ip_number) AS address_count,
    MAX(risk_score) AS max_risk_score
FROM authorizations
WHERE device_id IS NOT NULL AND business_date >= DATE '2026-02-15'
GROUP BY device_id
HAVING COUNT(DISTINCT card_token) >= 4;

CREATE TABLE cross_border_traffic AS
SELECT COALESCE(r.country, 'unknown') AS ip_country, m.country AS merchant_country, COUNT(*) AS payment_count,
    SUM(CASE WHEN r.is_proxy THEN 1 ELSE 0 END) AS proxy_count, AVG(p.risk_score) AS mean_risk_score
FROM stg_payments AS p
JOIN merchants AS m ON p.merchant_id = m.merchant_id
LEFT JOIN ip_ranges AS r ON p.ip_number BETWEEN r.first_ip AND r.last_ip
WHERE p.ip_number IS NOT NULL AND p.business_date = DATE '2026-02-28'
GROUP BY COALESCE(r.country, 'unknown'), m.country;

CREATE TABLE recovered_declines AS
SELECT d.merchant_id, COUNT(*) AS recovered_count, SUM(d.amount) AS recovered_amount
FROM stg_payments AS d
WHERE d.status = 'declined' AND EXISTS (
    SELECT 1 FROM stg_payments AS a
    WHERE a.status = 'approved' AND a.card_token = d.card_token AND a.merchant_id = d.merchant_id
        AND a.business_date = d.business_date AND a.authorized_at > d.authorized_at)
GROUP BY d.merchant_id;

CREATE TABLE amount_outliers AS
WITH norms AS (
    SELECT merchant_id, currency, MEDIAN(CAST(amount AS DOUBLE)) AS median_amount, COUNT(*) AS sample_count
    FROM authorizations
    WHERE status = 'approved' AND business_date BETWEEN DATE '2026-02-14' AND DATE '2026-02-27'
    GROUP BY merchant_id, currency
)
SELECT p.payment_reference, p.merchant_id, p.amount, n.median_amount
FROM stg_payments AS p
JOIN norms AS n ON p.merchant_id = n.merchant_id AND p.currency = n.currency
WHERE p.business_date = DATE '2026-02-28' AND n.sample_count >= 20 AND p.amount > 20 * n.median_amount + 0.001;

CREATE TABLE issuer_declines AS
SELECT c.issuer_number, c.network, COUNT(*) AS attempt_count,
    COUNT(*) FILTER (WHERE a.decline_reason = 'insufficient_funds') AS insufficient_funds_count,
    COUNT(*) FILTER (WHERE a.decline_reason IN ('do_not_honor', 'suspected_fraud')) AS refusal_count,
    COUNT(*) FILTER (WHERE a.status = 'approved' AND c.expires_on < a.business_date) AS expired_approval_count,
    AVG(CAST(CASE WHEN a.status = 'approved' THEN 1 ELSE 0 END AS DOUBLE)) AS approval_fraction
FROM authorizations AS a
JOIN cards AS c ON a.card_token = c.card_token
GROUP BY c.issuer_number, c.network;

CREATE TABLE dispute_cases AS
SELECT DISTINCT d.dispute_id, d.opened_on, d.reason, d.outcome, a.merchant_id, a.card_token, a.amount, a.currency,
    a.descriptor, CAST(REGEXP_EXTRACT(d.notes, '^Ticket ([0-9]+)', 1) AS BIGINT) AS ticket_number,
    CASE WHEN d.notes LIKE '%card was stolen%' OR d.notes LIKE '%not recognized%' THEN 'unauthorized'
        WHEN d.notes LIKE '%charged twice%' THEN 'processing' WHEN d.notes LIKE '%never%arrived%' THEN 'delivery'
        ELSE 'other' END AS topic, d.notes
FROM disputes AS d
JOIN authorizations AS a ON d.payment_reference = a.payment_reference
WHERE a.status = 'approved';

CREATE TABLE dispute_ratios AS
WITH volumes AS (
    SELECT merchant_id, COUNT(*) AS payment_count FROM authorizations WHERE status = 'approved' GROUP BY merchant_id
), cases AS (
    SELECT merchant_id, COUNT(*) AS case_count, SUM(CASE WHEN outcome = 'lost' THEN amount ELSE 0 END) AS lost_amount
    FROM dispute_cases
    GROUP BY merchant_id
)
SELECT m.merchant_id, m.merchant_name, v.payment_count, COALESCE(c.case_count, 0) AS case_count, c.lost_amount,
    CAST(COALESCE(c.case_count, 0) AS DOUBLE) / v.payment_count AS dispute_fraction,
    RANK() OVER (PARTITION BY m.category_code ORDER BY COALESCE(c.case_count, 0) DESC) AS category_rank
FROM volumes AS v
JOIN merchants AS m ON v.merchant_id = m.merchant_id
LEFT JOIN cases AS c ON v.merchant_id = c.merchant_id;

CREATE TABLE review_queue AS
SELECT v.payment_reference, v.authorized_at, v.hour_amount, u.full_name, u.email, f.decline_count, f.merchant_count,
    w.customer_id IS NOT NULL AS is_listed
FROM velocity_alerts AS v
JOIN card_features AS f ON v.card_token = f.card_token
JOIN cards AS c ON v.card_token = c.card_token
JOIN dim_customer AS u ON c.customer_id = u.customer_id
LEFT JOIN watchlist_matches AS w ON u.customer_id = w.customer_id
ORDER BY hour_amount DESC, payment_reference
LIMIT 50000;

-- Marketing and reporting

CREATE TABLE customer_segments AS
WITH activity AS (
    SELECT c.customer_id, MAX(f.last_seen_at) AS last_seen_at, SUM(f.attempt_count) AS attempt_count,
        SUM(f.total_amount) AS total_amount
    FROM card_features AS f
    JOIN cards AS c ON f.card_token = c.card_token
    GROUP BY c.customer_id
)
SELECT u.customer_id, u.country, u.tier, a.attempt_count, a.total_amount,
    NTILE(5) OVER (PARTITION BY u.country ORDER BY a.last_seen_at, u.customer_id) AS recency_quintile,
    NTILE(10) OVER (ORDER BY a.total_amount, u.customer_id) AS spend_decile
FROM activity AS a
JOIN dim_customer AS u ON a.customer_id = u.customer_id;

CREATE TABLE cohort_activity AS
SELECT YEAR(u.joined_on) AS joined_year, MONTH(u.joined_on) AS joined_month, f.business_date,
    COUNT(DISTINCT f.customer_id) AS active_count, SUM(f.usd_amount) AS gross_amount
FROM fact_captures AS f
JOIN customers AS u ON f.customer_id = u.customer_id
GROUP BY YEAR(u.joined_on), MONTH(u.joined_on), f.business_date;

CREATE TABLE lapsed_subscriptions AS
SELECT merchant_id, COUNT(*) AS lapsed_count
FROM (
    SELECT merchant_id, card_token FROM authorizations
    WHERE channel = 'recurring' AND status = 'approved' AND business_date < DATE '2026-02-15'
    EXCEPT
    SELECT merchant_id, card_token FROM authorizations
    WHERE channel = 'recurring' AND business_date >= DATE '2026-02-15'
) AS lapsed
GROUP BY merchant_id;

CREATE TABLE dormant_cards AS
SELECT c.card_token, c.expires_on, u.full_name, u.email, u.address
FROM cards AS c
JOIN dim_customer AS u ON c.customer_id = u.customer_id
WHERE c.expires_on >= DATE '2026-03-01' AND NOT EXISTS (
    SELECT 1 FROM authorizations AS a
    WHERE a.card_token = c.card_token AND a.status = 'approved' AND a.business_date >= DATE '2026-02-08');

CREATE TABLE category_affinity AS
WITH purchases AS (SELECT DISTINCT customer_id, category_code FROM fact_captures)
SELECT a.category_code AS first_category_code, b.category_code AS second_category_code, COUNT(*) AS customer_count
FROM purchases AS a
JOIN purchases AS b ON a.customer_id = b.customer_id AND a.category_code < b.category_code
GROUP BY a.category_code, b.category_code;

CREATE TABLE top_spenders AS
SELECT merchant_id, spend_rank, customer_id, spend, CAST(spend AS DOUBLE) / CAST(merchant_spend AS DOUBLE) AS share
FROM (
    SELECT merchant_id, customer_id, SUM(usd_amount) AS spend,
        SUM(SUM(usd_amount)) OVER (PARTITION BY merchant_id) AS merchant_spend,
        ROW_NUMBER() OVER (PARTITION BY merchant_id ORDER BY SUM(usd_amount) DESC, customer_id) AS spend_rank
    FROM fact_captures
    GROUP BY merchant_id, customer_id
) AS ranked
WHERE spend_rank <= 3;

CREATE TABLE merchant_trends AS
WITH daily AS (
    SELECT merchant_id, business_date, COUNT(*) AS payment_count, SUM(a.amount * r.usd_rate) AS usd_amount
    FROM authorizations AS a
    JOIN exchange_rates AS r ON a.currency = r.currency AND a.business_date = r.rate_date
    WHERE a.status = 'approved'
    GROUP BY merchant_id, business_date
)
SELECT * FROM (
    SELECT merchant_id, business_date, payment_count, ROUND(usd_amount, 2) AS rounded_amount,
        LAG(payment_count) OVER (PARTITION BY merchant_id ORDER BY business_date) AS previous_count,
        AVG(payment_count) OVER (PARTITION BY merchant_id ORDER BY business_date
            ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS moving_mean_count
    FROM daily
) AS trends
WHERE business_date >= DATE '2026-02-22';

CREATE TABLE hourly_load AS
SELECT DATE_TRUNC('hour', authorized_at) AS hour_start, channel, COUNT(*) AS message_count,
    COUNT(DISTINCT merchant_id) AS merchant_count, STDDEV_SAMP(risk_score) AS risk_deviation
FROM authorizations
WHERE business_date >= DATE '2026-02-22'
GROUP BY DATE_TRUNC('hour', authorized_at), channel;

CREATE TABLE regulatory_extract AS
SELECT u.country, f.business_date, f.payment_reference,
    CONCAT_WS('|', LPAD(CAST(f.customer_id AS STRING), 12, '0'), UPPER(u.full_name), REPLACE(u.address, ',', ''),
        m.merchant_name, CAST(f.business_date AS STRING), CAST(f.usd_amount AS STRING), f.currency) AS record_line
FROM fact_captures AS f
JOIN dim_customer AS u ON f.customer_id = u.customer_id
JOIN merchants AS m ON f.merchant_id = m.merchant_id
WHERE u.country <> m.country AND f.usd_amount >= 100
ORDER BY country, business_date, payment_reference;
