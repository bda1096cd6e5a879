-- Every event joins exactly one user, and bytes_sent has a mean of 499.5.
SELECT COUNT(*) = 999984 AND SUM(event_count) = 20000000 AND SUM(total_bytes) = 9990000000
FROM user_traffic
