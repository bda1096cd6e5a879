CREATE TABLE enrich AS
SELECT e.event_id, e.event_time, e.url, e.event_type, s.channel, s.campaign_id, u.tier, p.category FROM events AS e
LEFT JOIN sessions AS s ON e.session_id = s.session_id LEFT JOIN users AS u ON e.user_id = u.user_id
LEFT JOIN pages AS p ON e.page_id = p.page_id WHERE e.event_date <= DATE '2026-03-04';
CREATE TABLE channel_scores AS
SELECT channel, campaign_id, SUM(score) AS total, AVG(score) AS mean, STDDEV_SAMP(duration_ms) AS deviation
FROM events JOIN sessions USING (session_id) GROUP BY channel, campaign_id;
CREATE TABLE channel_reach AS
SELECT channel, COUNT(DISTINCT e.user_id) AS users, COUNT(DISTINCT e.session_id) AS sessions, SUM(bytes_sent) AS bytes
FROM events AS e JOIN sessions AS s ON e.session_id = s.session_id GROUP BY channel;
CREATE TABLE tier_seconds AS
SELECT tier, u.country_id, SUM(duration_ms / 1000) AS seconds, SUM(bytes_sent * 8) AS bits, MAX(event_time) AS last_time
FROM events JOIN users AS u USING (user_id) GROUP BY tier, u.country_id;
CREATE TABLE user_report AS
SELECT u.user_id, email, tier, signup_date, COUNT(*) AS n, COUNT(DISTINCT session_id) AS sessions, AVG(score) AS score
FROM users AS u JOIN events AS e ON u.user_id = e.user_id GROUP BY u.user_id, email, tier, signup_date;
CREATE TABLE category_days AS
SELECT event_date, category, region, COUNT(*) AS n, COUNT(DISTINCT user_id) AS users, AVG(score) AS score
FROM events JOIN pages USING (page_id) JOIN countries USING (country_id) GROUP BY event_date, category, region;
CREATE TABLE last_event AS
SELECT e.* FROM events AS e JOIN (SELECT user_id, MAX(event_time) AS t FROM events GROUP BY user_id) AS m
    ON e.user_id = m.user_id AND e.event_time = m.t;
CREATE TABLE first_event AS
SELECT user_id, event_id, url FROM events AS e WHERE event_id = (SELECT MIN(event_id) FROM events WHERE user_id = e.user_id);
CREATE TABLE heavy_users AS
SELECT event_id, user_id, url, user_agent FROM events
WHERE user_id IN (SELECT user_id FROM orders GROUP BY user_id HAVING SUM(amount) > 3000 AND COUNT(*) < 4);
CREATE TABLE long_sessions AS
SELECT e.event_id, e.url, s.n FROM events AS e
JOIN (SELECT session_id, COUNT(*) AS n FROM events GROUP BY session_id HAVING COUNT(*) BETWEEN 17 AND 100) AS s USING (session_id);
CREATE TABLE deduplicate AS
SELECT event_id, session_id, page_id, event_time, url, bytes_sent FROM (
    SELECT *, ROW_NUMBER() OVER (PARTITION BY session_id, page_id, event_type ORDER BY event_time, event_id) AS r
    FROM events WHERE event_date <= DATE '2026-03-07') AS numbered WHERE r = 1;
CREATE TABLE landing_pages AS
SELECT first_url, COUNT(*) AS n FROM (
    SELECT DISTINCT session_id, FIRST_VALUE(url) OVER (PARTITION BY session_id ORDER BY event_time, event_id) AS first_url
    FROM events WHERE event_date <= DATE '2026-03-07') AS landed GROUP BY first_url;
CREATE TABLE session_ends AS
SELECT session_id, MIN_BY(url, event_id) AS first_url, MAX_BY(url, event_id) AS last_url, COUNT(DISTINCT page_id) AS pages,
    COUNT(*) AS n FROM events GROUP BY session_id;
CREATE TABLE transitions AS
SELECT page_id, next_page_id, COUNT(*) AS n FROM (
    SELECT page_id, LEAD(page_id) OVER (PARTITION BY session_id ORDER BY event_time, event_id) AS next_page_id
    FROM events WHERE session_id IS NOT NULL) AS moves WHERE next_page_id IS NOT NULL GROUP BY page_id, next_page_id HAVING COUNT(*) > 3;
CREATE TABLE funnel AS
WITH steps AS (SELECT session_id, MIN(CASE WHEN event_type = 'view' THEN event_time END) AS viewed,
    MIN(CASE WHEN event_type = 'click' THEN event_time END) AS clicked,
    MIN(CASE WHEN event_type = 'add_to_cart' THEN event_time END) AS added FROM events GROUP BY session_id)
SELECT channel, COUNT(viewed) AS a, COUNT(CASE WHEN clicked > viewed THEN 1 END) AS b,
    COUNT(CASE WHEN added > clicked AND clicked > viewed THEN 1 END) AS c, COUNT(order_id) AS d
FROM steps JOIN sessions USING (session_id) LEFT JOIN orders USING (session_id) GROUP BY channel;
CREATE TABLE funnel_joins AS
WITH views AS (SELECT user_id, MIN(event_time) AS t FROM events WHERE event_type = 'view' GROUP BY user_id),
clicks AS (SELECT e.user_id, MIN(event_time) AS t FROM events AS e JOIN views AS v ON e.user_id = v.user_id AND event_time > v.t
    WHERE event_type = 'click' GROUP BY e.user_id),
carts AS (SELECT e.user_id, MIN(event_time) AS t FROM events AS e JOIN clicks AS c ON e.user_id = c.user_id AND event_time > c.t
    WHERE event_type = 'add_to_cart' GROUP BY e.user_id)
SELECT (SELECT COUNT(*) FROM views) AS a, (SELECT COUNT(*) FROM clicks) AS b, (SELECT COUNT(*) FROM carts) AS c;
CREATE TABLE daily_change AS
WITH daily AS (SELECT user_id, event_date, COUNT(*) AS n, SUM(bytes_sent) AS bytes FROM events GROUP BY user_id, event_date)
SELECT a.event_date, COUNT(*) AS users, COUNT(b.user_id) AS retained, SUM(a.bytes) AS bytes, SUM(b.n) AS next_n
FROM daily AS a LEFT JOIN daily AS b ON a.user_id = b.user_id AND b.event_date = a.event_date + 1 GROUP BY a.event_date;
CREATE TABLE running_totals AS
SELECT user_id, event_date, SUM(SUM(bytes_sent)) OVER (PARTITION BY user_id ORDER BY event_date) AS total,
    RANK() OVER (PARTITION BY event_date ORDER BY COUNT(*) DESC) AS day_rank FROM events GROUP BY user_id, event_date;
CREATE TABLE favorite_category AS
SELECT user_id, category, n FROM (
    SELECT user_id, category, COUNT(*) AS n, ROW_NUMBER() OVER (PARTITION BY user_id ORDER BY COUNT(*) DESC, category) AS r
    FROM events JOIN pages USING (page_id) GROUP BY user_id, category) AS ranked WHERE r = 1;
CREATE TABLE quality_checks AS
SELECT 'rows' AS name, COUNT(*) AS n FROM events UNION ALL SELECT 'no user', COUNT(*) FROM events WHERE user_id IS NULL
UNION ALL SELECT 'no session', COUNT(*) FROM events WHERE session_id IS NULL AND user_id IS NOT NULL
UNION ALL SELECT 'slow', COUNT(*) FROM events WHERE duration_ms > 30000 AND user_id IS NOT NULL
UNION ALL SELECT 'orphans', COUNT(*) FROM events AS e WHERE NOT EXISTS (SELECT 1 FROM sessions WHERE session_id = e.session_id);
CREATE TABLE two_summaries AS
WITH joined AS (SELECT e.user_id, e.page_id, e.bytes_sent, e.duration_ms, s.channel, s.campaign_id FROM events AS e
    JOIN sessions AS s ON e.session_id = s.session_id AND e.event_time > s.start_time + INTERVAL '1' MINUTE)
SELECT channel AS name, SUM(bytes_sent) AS n FROM joined GROUP BY channel
UNION ALL SELECT CAST(campaign_id AS STRING), SUM(duration_ms) FROM joined GROUP BY campaign_id;
CREATE TABLE rollup_scores AS
SELECT event_date, event_type, country_id, AVG(score) AS score, STDDEV_POP(score) AS deviation, COUNT(*) AS n
FROM events GROUP BY ROLLUP (event_date, event_type, country_id);
CREATE TABLE last_touch AS
SELECT order_id, url FROM (
    SELECT order_id, url, ROW_NUMBER() OVER (PARTITION BY order_id ORDER BY event_time DESC, event_id) AS r FROM orders AS o
    JOIN events AS e ON o.session_id = e.session_id AND e.event_time <= o.order_time AND event_type = 'click') AS touches WHERE r = 1;
CREATE TABLE user_features AS
SELECT u.user_id, tier, e.n, e.pages, s.sessions, o.revenue FROM users AS u
LEFT JOIN (SELECT user_id, COUNT(*) AS n, COUNT(DISTINCT page_id) AS pages FROM events GROUP BY user_id) AS e USING (user_id)
LEFT JOIN (SELECT user_id, COUNT(*) AS sessions FROM sessions GROUP BY user_id) AS s USING (user_id)
LEFT JOIN (SELECT user_id, SUM(amount) AS revenue FROM orders GROUP BY user_id) AS o USING (user_id);
CREATE TABLE latency_percentiles AS
SELECT event_date, event_type, MEDIAN(duration_ms) AS p50, PERCENTILE_CONT(0.99) WITHIN GROUP (ORDER BY bytes_sent) AS p99,
    AVG(score) AS score FROM events GROUP BY event_date, event_type;
CREATE TABLE outliers AS
SELECT event_id, page_id, score FROM (
    SELECT *, AVG(bytes_sent) OVER (PARTITION BY page_id) AS mean, STDDEV_POP(bytes_sent) OVER (PARTITION BY page_id) AS deviation
    FROM events) AS scored WHERE bytes_sent > mean + 4 * deviation;
CREATE TABLE share_of_user AS
SELECT event_id, bytes_sent / SUM(bytes_sent) OVER (PARTITION BY user_id) AS share, COUNT(*) OVER (PARTITION BY user_id) AS n,
    ROW_NUMBER() OVER (PARTITION BY session_id ORDER BY event_id) AS step FROM events WHERE event_date <= DATE '2026-03-07';
CREATE TABLE new_visitors AS
SELECT user_id, page_id FROM events WHERE event_date = DATE '2026-03-14'
EXCEPT SELECT user_id, page_id FROM events WHERE event_date < DATE '2026-03-14';
CREATE TABLE unused_join AS
SELECT event_type, COUNT(*) AS n FROM events LEFT JOIN (SELECT user_id, SUM(amount) AS revenue FROM orders GROUP BY user_id) AS r
    USING (user_id) GROUP BY event_type;
CREATE TABLE page_pairs AS
WITH carts AS (SELECT DISTINCT session_id, page_id FROM events WHERE event_type = 'add_to_cart' AND user_id <> 1)
SELECT a.page_id, b.page_id AS other_page_id, COUNT(*) AS n FROM carts AS a JOIN carts AS b
    ON a.session_id = b.session_id AND a.page_id < b.page_id GROUP BY a.page_id, b.page_id HAVING COUNT(*) > 1;
CREATE TABLE cohorts AS
SELECT DATE_TRUNC('month', signup_date) AS cohort, event_date, COUNT(DISTINCT e.user_id) AS users, COUNT(*) AS n
FROM events AS e JOIN users AS u ON e.user_id = u.user_id GROUP BY 1, 2;
CREATE TABLE conversion AS
SELECT event_date, COUNT(DISTINCT session_id) AS sessions, COUNT(DISTINCT CASE WHEN event_type = 'click' THEN session_id END) AS clicks,
    COUNT(DISTINCT CASE WHEN event_type = 'add_to_cart' THEN user_id END) AS carts, COUNT(DISTINCT user_id) AS users,
    AVG(duration_ms) AS duration FROM events GROUP BY event_date;
CREATE TABLE distinct_rollup AS
SELECT event_date, event_type, COUNT(DISTINCT user_id) AS users, SUM(bytes_sent) AS bytes FROM events GROUP BY ROLLUP (event_date, event_type);
CREATE TABLE fan_out AS
SELECT s.channel, COUNT(DISTINCT o.order_id) AS orders, COUNT(DISTINCT e.page_id) AS pages, SUM(e.bytes_sent) AS bytes
FROM sessions AS s LEFT JOIN events AS e ON s.session_id = e.session_id LEFT JOIN orders AS o ON s.session_id = o.session_id GROUP BY s.channel;
CREATE TABLE mixed_measures AS
SELECT u.tier, COUNT(*) AS n, SUM(e.bytes_sent) AS bytes, MAX(u.signup_date) AS signup, SUM(CASE WHEN u.is_verified THEN e.duration_ms ELSE 0 END) AS verified
FROM events AS e JOIN sessions AS s ON e.session_id = s.session_id JOIN users AS u ON s.user_id = u.user_id GROUP BY u.tier;
CREATE TABLE exists_chain AS
SELECT session_id, channel FROM sessions AS s
WHERE EXISTS (SELECT 1 FROM events AS e WHERE e.session_id = s.session_id AND event_type = 'add_to_cart')
    AND NOT EXISTS (SELECT 1 FROM orders AS o WHERE o.session_id = s.session_id)
    AND (SELECT COUNT(*) FROM events AS e WHERE e.session_id = s.session_id) > 10;
CREATE TABLE next_order AS
SELECT a.order_id, MIN(b.order_time) AS next_time FROM orders AS a LEFT JOIN orders AS b
    ON a.user_id = b.user_id AND b.order_time > a.order_time GROUP BY a.order_id;
CREATE TABLE prior_week AS
SELECT o.order_id, COUNT(e.event_id) AS n, SUM(e.bytes_sent) AS bytes FROM orders AS o LEFT JOIN events AS e
    ON o.user_id = e.user_id AND e.event_time BETWEEN o.order_time - INTERVAL '1' HOUR AND o.order_time GROUP BY o.order_id;
CREATE TABLE activity_union AS
SELECT user_id, kind, COUNT(*) AS n, MAX(t) AS t FROM (
    SELECT user_id, event_type AS kind, event_time AS t FROM events UNION ALL SELECT user_id, order_status, order_time FROM orders
    UNION ALL SELECT user_id, channel, start_time FROM sessions) AS activity
JOIN users USING (user_id) WHERE tier = 'premium' GROUP BY user_id, kind;
CREATE TABLE union_chain AS
SELECT user_id, page_id FROM events WHERE event_type = 'click' UNION SELECT user_id, page_id FROM events WHERE event_type = 'search'
UNION SELECT user_id, page_id FROM events WHERE event_type = 'scroll' UNION SELECT user_id, page_id FROM events WHERE event_type = 'add_to_cart';
CREATE TABLE streaks AS
SELECT user_id, MAX(length) AS longest FROM (
    SELECT user_id, COUNT(*) AS length FROM (
        SELECT user_id, event_date - CAST(ROW_NUMBER() OVER (PARTITION BY user_id ORDER BY event_date) AS INT) AS island
        FROM (SELECT DISTINCT user_id, event_date FROM events) AS days) AS numbered GROUP BY user_id, island) AS islands GROUP BY user_id;
CREATE TABLE first_and_last AS
SELECT session_id, MAX(CASE WHEN a = 1 THEN page_id END) AS first_page, MAX(CASE WHEN b = 1 THEN page_id END) AS last_page FROM (
    SELECT session_id, page_id, ROW_NUMBER() OVER (PARTITION BY session_id ORDER BY event_id) AS a,
        ROW_NUMBER() OVER (PARTITION BY session_id ORDER BY event_id DESC) AS b FROM events) AS numbered GROUP BY session_id;
CREATE TABLE ranked_then_joined AS
SELECT tier, COUNT(*) AS n, AVG(bytes_sent) AS bytes FROM (
    SELECT e.user_id, bytes_sent, tier, DENSE_RANK() OVER (PARTITION BY e.user_id ORDER BY event_date) AS r
    FROM events AS e JOIN users AS u ON e.user_id = u.user_id) AS ranked WHERE r <= 2 GROUP BY tier;
CREATE TABLE duplicate_rows AS
SELECT event_id, session_id, page_id FROM (
    SELECT *, COUNT(*) OVER (PARTITION BY session_id, page_id) AS n FROM events WHERE user_id <> 1) AS counted WHERE n > 2;
CREATE TABLE agent_families AS
SELECT SPLIT_PART(user_agent, ' ', 2) AS platform, LOWER(REGEXP_EXTRACT(user_agent, '(Chrome|Firefox|Safari)/', 1)) AS browser,
    COUNT(*) AS n, COUNT(DISTINCT country_id) AS countries FROM events GROUP BY 1, 2;
CREATE TABLE top_left_join AS
SELECT event_id, url, email, channel FROM events AS e LEFT JOIN users AS u ON e.user_id = u.user_id
LEFT JOIN sessions AS s ON e.session_id = s.session_id ORDER BY bytes_sent DESC, event_id LIMIT 100;
CREATE TABLE period_change AS
WITH totals AS (SELECT url, event_date > DATE '2026-03-07' AS is_late, COUNT(*) AS n FROM events GROUP BY 1, 2)
SELECT COALESCE(a.url, b.url) AS url, COALESCE(b.n, 0) - COALESCE(a.n, 0) AS change
FROM (SELECT * FROM totals WHERE NOT is_late) AS a FULL JOIN (SELECT * FROM totals WHERE is_late) AS b ON a.url = b.url;
CREATE TABLE user_deciles AS
SELECT decile, COUNT(*) AS users, SUM(bytes) AS bytes FROM (
    SELECT bytes, NTILE(10) OVER (ORDER BY bytes, user_id) AS decile
    FROM (SELECT user_id, SUM(bytes_sent) AS bytes FROM events GROUP BY user_id) AS totals) AS ranked GROUP BY decile;
CREATE TABLE either_key AS
SELECT COUNT(*) AS n FROM events WHERE user_id IN (SELECT user_id FROM users WHERE tier = 'premium' AND NOT is_verified)
    OR session_id IN (SELECT session_id FROM orders WHERE order_status = 'refunded');
CREATE TABLE distinct_join AS
SELECT DISTINCT u.user_id, u.email, s.channel FROM users AS u JOIN sessions AS s ON u.user_id = s.user_id
JOIN events AS e ON e.session_id = s.session_id WHERE e.duration_ms > 1000;
CREATE TABLE coalesced_key AS
SELECT COALESCE(CAST(user_id AS STRING), 's' || CAST(session_id AS STRING)) AS visitor, COUNT(*) AS n,
    COUNT(DISTINCT event_date) AS days, MAX(user_agent) AS agent FROM events GROUP BY 1;
CREATE TABLE page_prices AS
SELECT category, SUM(list_price * CASE WHEN event_type = 'add_to_cart' THEN 1 ELSE 0 END) AS carted, MAX(list_price) AS price,
    COUNT(DISTINCT p.page_id) AS pages FROM events AS e JOIN pages AS p ON e.page_id = p.page_id GROUP BY category;
CREATE TABLE sorted_urls AS
SELECT url, COUNT(*) AS n, SUM(bytes_sent) AS bytes, MAX(event_time) AS last_time FROM events GROUP BY url ORDER BY url;
CREATE TABLE sorted_latest AS
SELECT user_id, page_id, event_time, url FROM (
    SELECT *, ROW_NUMBER() OVER (PARTITION BY user_id, page_id ORDER BY event_time DESC, event_id) AS r
    FROM events WHERE event_date <= DATE '2026-03-07') AS numbered WHERE r = 1 ORDER BY user_id NULLS LAST, page_id;
CREATE TABLE hot_user_export AS SELECT event_id, url, event_time FROM events WHERE user_id = 1 ORDER BY url, event_id;
CREATE TABLE pattern_export AS
SELECT event_id, url FROM events WHERE url LIKE '%item%' AND user_agent LIKE '%Mozilla%' AND event_type = 'view' ORDER BY url, event_id;
CREATE TABLE single_visits AS
SELECT e.event_id, e.url FROM events AS e JOIN (SELECT session_id, page_id FROM events GROUP BY 1, 2 HAVING COUNT(*) = 1) AS o
    ON e.session_id = o.session_id AND e.page_id = o.page_id WHERE e.event_type = 'click';
