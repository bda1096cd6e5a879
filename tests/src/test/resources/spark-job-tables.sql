CREATE TABLE job_events AS SELECT CAST(event_id AS BIGINT) AS event_id, CAST(user_id AS BIGINT) AS user_id, CAST(ts AS TIMESTAMP) AS ts, dt, event_type, url, CAST(amount AS DECIMAL(12, 2)) AS amount, CAST(latency AS DOUBLE) AS latency, payload, tags, props, device FROM VALUES
(1, 1, '2026-03-01 08:00:00', '2026-03-01', 'view', 'https://shop.example.com/p/12?utm_source=mail&q=a%20b', NULL, 12.5, '{"sku":"A-1","qty":2,"geo":{"city":"Oslo"},"items":[{"id":1,"price":1.5},{"id":2,"price":3}]}', array('new', 'sale'), map('ab', 'x', 'lang', 'en'), named_struct('os', 'ios', 'version', 17)),
(2, 1, '2026-03-01 08:10:30.25', '2026-03-01', 'purchase', 'https://shop.example.com/cart', 19.99, 250, '{"sku":"B-22","qty":"3","items":[]}', array('sale'), map('ab', 'y'), named_struct('os', 'ios', 'version', 17)),
(3, 1, '2026-03-01 23:59:59', '2026-03-01', 'view', 'http://m.example.com/', NULL, 8, 'not json', NULL, NULL, NULL),
(4, 2, '2026-03-02 00:00:00', '2026-03-02', 'click', NULL, NULL, NULL, NULL, array('x', NULL, 'x'), map('lang', 'de'), named_struct('os', 'android', 'version', 14)),
(5, 2, '2026-03-08 09:30:00', '2026-03-08', 'purchase', 'https://shop.example.com/p/7#top', 100.5, 1024.25, '{"sku":null,"qty":1,"at":"2026-03-08T09:30:00Z"}', slice(array('x'), 1, 0), map('ab', 'x'), named_struct('os', 'android', 'version', 15)),
(6, NULL, '2026-02-28 12:00:00', '2026-02-28', 'View', 'https://example.org/a/b.html', -5, 0, '{}', array('b', 'a'), map('k', NULL), named_struct('os', CAST(NULL AS STRING), 'version', 0))
AS v(event_id, user_id, ts, dt, event_type, url, amount, latency, payload, tags, props, device);
CREATE TABLE job_users AS SELECT CAST(user_id AS BIGINT) AS user_id, name, country, CAST(signup AS DATE) AS signup, active, age, zip FROM VALUES
(1, 'Ann Lee', 'NO', '2025-12-31', true, 34, '0150'), (2, ' bo ', 'DE', '2026-01-31', false, 19, '10115'), (3, 'Çelik', 'DE', '2024-02-29', NULL, NULL, NULL), (4, NULL, NULL, NULL, true, 61, '7')
AS v(user_id, name, country, signup, active, age, zip);
CREATE TABLE op_visits AS SELECT pmod(xxhash64(id, 1), 150000) AS user_id, pmod(xxhash64(id, 2), 150000) AS referrer_id FROM range(600000);
CREATE TABLE op_items AS SELECT * FROM VALUES (1, 10, 'a'), (1, 20, 'b'), (2, 5, NULL), (3, 7, 'e'), (4, 40, 'a'), (4, 41, 'a') v(k, x, s);
CREATE TABLE op_details AS SELECT * FROM VALUES (1, 1, 'a'), (2, 2, 'b'), (2, 30, 'z'), (5, NULL, 'c'), (NULL, 7, 'e') v(k, y, z);
CREATE TABLE op_ties AS SELECT id % 10 AS k, id % 3 AS g, xxhash64(id, 2) AS v, id FROM range(1000);
CREATE TABLE op_large_ties AS SELECT id % 3 AS g, xxhash64(id, 2) AS v, id FROM range(400000);
CREATE TABLE op_bands AS SELECT id * 5 AS low, id * 5 + 4 AS high FROM range(200);
CREATE TABLE op_events AS SELECT id, timestamp_seconds(1709164800 + id * 1200) AS ts, named_struct('os', 'os' || id % 2, 'model', 'm' || id % 2) AS device FROM range(2400);
CREATE TABLE op_rates AS SELECT CAST(rate AS DECIMAL(4, 2)) AS rate FROM VALUES (97.0), (98.5), (99.2), (99.9) v(rate);
CREATE TABLE op_readings PARTITIONED BY (day) AS SELECT * FROM VALUES (1, 0, 'n/a', 1), (2, 2, '20260302', 2), (3, 4, '20260304', 2) v(id, qty, v, day);
