-- 20 million events. User 0 is a bot that produces 30% of them.
CREATE OR REPLACE TABLE events AS
WITH ids AS (
    SELECT 20 * a.n + b.n AS event_id
    FROM numbers AS a, (SELECT n FROM numbers WHERE n < 20) AS b
)
SELECT event_id,
    CASE WHEN event_id % 10 < 3 THEN 0 ELSE 1 + event_id * 7919 % 999983 END AS user_id,
    event_id * 104729 % 86400 AS second_of_day,
    'https://shop.example.com/catalog/item-' || CAST(event_id * 15485863 % 5000000 AS VARCHAR) AS url,
    event_id % 1000 AS bytes_sent
FROM ids
