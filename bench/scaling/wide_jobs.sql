-- Each job returns the rows of one nightly template for the last day of all tenants, so its digest is the sum of theirs.

CREATE TABLE wide_user_profile AS
SELECT user_id, COUNT(*) AS event_count, COUNT(duration_ms) AS timed_event_count,
    SUM(CASE WHEN event_type = 'add_to_cart' THEN 1 ELSE 0 END) AS cart_count,
    SUM(bytes_sent) AS total_bytes, AVG(score) AS mean_score,
    MIN(event_time) AS first_event_time, MAX(event_time) AS last_event_time
FROM all_events
GROUP BY tenant_index, user_id;

CREATE TABLE wide_order_attribution AS
SELECT o.order_id, s.channel, o.amount, COUNT(*) AS event_count,
    SUM(CASE WHEN e.event_time <= o.order_time THEN 1 ELSE 0 END) AS prior_event_count,
    MAX(e.url) AS max_url
FROM all_events AS e
JOIN all_sessions AS s ON e.tenant_index = s.tenant_index AND e.session_id = s.session_id
JOIN all_orders AS o ON s.tenant_index = o.tenant_index AND s.session_id = o.session_id
GROUP BY o.tenant_index, o.order_id, s.channel, o.amount;

CREATE TABLE wide_latest_page_view AS
SELECT user_id, page_id, event_id, event_time, url, user_agent
FROM (
    SELECT user_id, page_id, event_id, event_time, url, user_agent,
        ROW_NUMBER() OVER (
            PARTITION BY tenant_index, user_id, page_id ORDER BY event_time DESC, event_id DESC) AS row_index
    FROM all_events
    WHERE event_type = 'view'
) AS numbered
WHERE row_index = 1;

CREATE TABLE wide_user_visits AS
WITH lagged AS (
    SELECT tenant_index, user_id, event_id, event_time, bytes_sent,
        LAG(event_time) OVER (PARTITION BY tenant_index, user_id ORDER BY event_time, event_id) AS previous_time
    FROM all_events
    WHERE user_id IS NOT NULL
), numbered AS (
    SELECT tenant_index, user_id, event_time, bytes_sent,
        SUM(CASE WHEN previous_time IS NULL OR event_time > previous_time + INTERVAL '30' MINUTE THEN 1 ELSE 0 END)
            OVER (PARTITION BY tenant_index, user_id ORDER BY event_time, event_id
                ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW) AS visit_number
    FROM lagged
)
SELECT user_id, visit_number, MIN(event_time) AS start_time, MAX(event_time) AS end_time,
    COUNT(*) AS event_count, SUM(bytes_sent) AS total_bytes
FROM numbered
GROUP BY tenant_index, user_id, visit_number;

CREATE TABLE wide_sorted_export AS
SELECT user_id, event_time, event_id, event_type, url, user_agent, duration_ms
FROM all_events
ORDER BY tenant_index, user_id NULLS LAST, event_time, event_id;
