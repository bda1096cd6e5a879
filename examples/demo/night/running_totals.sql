-- A window whose largest partition, the bot's, exceeds a worker's whole memory.
CREATE OR REPLACE TABLE running_totals AS
SELECT user_id, event_id, url,
    ROW_NUMBER() OVER (PARTITION BY user_id ORDER BY second_of_day, event_id) AS event_number,
    SUM(bytes_sent) OVER (PARTITION BY user_id ORDER BY second_of_day, event_id) AS running_bytes
FROM events
