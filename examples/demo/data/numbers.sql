-- The integers from 0 to 999,999.
CREATE OR REPLACE TABLE numbers AS
WITH digits(digit) AS (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)),
thousand AS (SELECT 100 * a.digit + 10 * b.digit + c.digit AS n FROM digits AS a, digits AS b, digits AS c)
SELECT CAST(1000 * a.n + b.n AS BIGINT) AS n
FROM thousand AS a, thousand AS b
