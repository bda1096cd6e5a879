CREATE OR REPLACE TABLE users AS
SELECT n AS user_id,
    'user' || CAST(n AS VARCHAR) || '@example.com' AS email,
    CASE WHEN n % 10 = 0 THEN 'premium' WHEN n % 10 < 4 THEN 'basic' ELSE 'free' END AS tier
FROM numbers
