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
