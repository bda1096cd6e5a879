-- The multiplier in events.sql is coprime to 5,000,000, so every URL occurs 4 times.
SELECT COUNT(*) = 5000000 AND MIN(event_count) = 4 AND MAX(event_count) = 4 AND SUM(total_bytes) = 9990000000
FROM url_statistics
