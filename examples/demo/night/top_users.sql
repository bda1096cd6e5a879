-- Reads user_traffic, so it starts after that job has committed.
CREATE OR REPLACE TABLE top_users AS
SELECT email, event_count
FROM user_traffic
ORDER BY event_count DESC, email
LIMIT 100
