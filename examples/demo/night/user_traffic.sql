-- A join with a hot key.
CREATE OR REPLACE TABLE user_traffic AS
SELECT u.email, u.tier, COUNT(*) AS event_count, SUM(e.bytes_sent) AS total_bytes
FROM events AS e
JOIN users AS u ON e.user_id = u.user_id
GROUP BY u.email, u.tier
