-- plan: SUM\(#.\), COUNT\(#.\), MIN\(#.\), MAX\(#.\)\]
SELECT click_id % 26 AS k, sum(price + 1) AS f, sum(duration + 1) AS a, sum(duration + 2) AS b, sum(duration + -7) AS c, sum(duration + 1000000) AS d, sum(duration + 9) AS e
FROM clicks GROUP BY 1;
SELECT sum(duration + 1) AS a, sum(duration + 2) AS b, sum(duration + 3) AS c, sum(duration + 4) AS d FROM clicks WHERE click_id % 2 = 2;
SELECT url || '|' || device.os || '|' || duration || '' AS k, url || '|' AS prefix, count(*) AS n FROM clicks WHERE click_id < 9000 GROUP BY 1, 2;
-- Every window sees the rows that QUALIFY rejects.
SELECT zone_id FROM zones
QUALIFY zone_id > 10 AND row_number() OVER (PARTITION BY region ORDER BY zone_id NULLS FIRST) = 3 AND count(*) OVER (PARTITION BY region) > 1;
SELECT zone_id FROM zones QUALIFY rank() OVER (PARTITION BY region ORDER BY zone_id NULLS LAST) = 1
ORDER BY sum(zone_id * zone_id % 7) OVER (PARTITION BY region), zone_id LIMIT 1;
-- Aggregation below the null-padded side of a join, with duplicate and NULL keys on both sides.
-- plan: Join \w+_OUTER.*Aggregate PARTIAL keys=\[0\] \[COUNT
SELECT tier, count(*) AS a, count(duration) AS b, sum(price) AS c, sum(length(url)) AS d, min(url) AS e,
  count(*) FILTER (WHERE duration > 500) AS f
FROM accounts LEFT JOIN clicks USING (account_id) GROUP BY tier;
-- Unrounded states pass through a join that duplicates and pads them.
-- plan: Join \w+_OUTER.*Aggregate PARTIAL keys=\[0\] \[.*STDDEV
SELECT tier, sum(CAST(price AS DOUBLE) / 4) AS a, avg(duration) AS b, round(stddev_samp(duration), 6) AS c, min(url) AS d, max(url) AS e,
  max_by(duration, click_id) FILTER (WHERE duration > 0) AS f, bit_xor(click_id) AS g, count(*) AS h
FROM accounts LEFT JOIN clicks USING (account_id) GROUP BY tier;
-- The filters read the other input, and a key is computed below two joins.
-- plan: Aggregate PARTIAL keys=\[0, 1\] \[SUM.*Scan clicks
SELECT region, duration > 900 AS is_long, sum(price) FILTER (WHERE tier = 1) AS a, count(*) FILTER (WHERE tier = 2) AS b
FROM clicks JOIN accounts USING (account_id) LEFT JOIN zones USING (zone_id) GROUP BY 1, 2;
-- Nearly unique keys let the rows bypass the preaggregation, which then leaves MAX to MIN.
SELECT tier, duration, min(url) AS a, max(url) AS b, avg(click_id) AS c, count(DISTINCT account_id) AS d
FROM accounts LEFT JOIN clicks USING (account_id) GROUP BY tier, duration;
-- plan: Expand 3 projections\], \[ *Aggregate PARTIAL
SELECT device.os, url IS NULL AS b, round(var_pop(duration), 4) AS c, sum(CAST(price AS DOUBLE) * 4) > 0 AS d, count(*) AS e
FROM clicks GROUP BY ROLLUP (device.os, url IS NULL);
-- The readers of one aggregation need different measures and keys.
WITH days AS (SELECT account_id, duration % 3 AS day, count(*) AS n, sum(price) AS total FROM clicks GROUP BY 1, 2)
SELECT a.day, sum(a.n) AS n, sum(b.total) AS total FROM days a LEFT JOIN days b ON a.account_id = b.account_id AND b.day = a.day + 1 GROUP BY 1;
-- plan: Aggregate SINGLE[^\n]*\], \[ *Union
SELECT account_id, count(DISTINCT url) AS a, sum(DISTINCT duration) AS b, max_by(click_id, click_id) AS c FROM clicks GROUP BY 1;
SELECT account_id FROM accounts WHERE tier = 1 EXCEPT SELECT account_id FROM clicks WHERE duration > 900;
-- Totals with equal keys share one aggregation.
-- plan: Join PROBE_OUTER
SELECT sum(a) AS a, sum(b) AS b, sum(c) AS c FROM (SELECT sum(duration) OVER w AS a, count(DISTINCT url) OVER w AS b,
  max(price) OVER w AS c FROM clicks WINDOW w AS (PARTITION BY device.os));
-- Percentiles of large groups rank only a few buckets. One group has no value, and ties span ranks.
-- plan: SQRT
SELECT duration > 500 AS is_long, median(click_id) AS a, quantile_disc(click_id, 0.99) AS b, quantile_cont(click_id, 0) AS c,
  quantile_cont(click_id, 1) FILTER (WHERE duration > 900) AS d, quantile_disc(account_id, 0.1) AS e, count(*) AS f
FROM (SELECT * FROM clicks UNION ALL SELECT * FROM clicks) GROUP BY 1;
-- plan: SQRT
SELECT median(click_id) AS a, quantile_cont(click_id, 0.333) AS b FROM (SELECT * FROM clicks UNION ALL SELECT * FROM clicks WHERE duration > 9);
-- plan: COUNT\(\) FILTER #\d+[^\]]*MAX\(#\d+\) FILTER
SELECT (SELECT count(*) FROM clicks WHERE duration > 990) AS a, (SELECT max(price) FROM clicks WHERE duration IS NULL) AS b,
  (SELECT sum(price) FILTER (WHERE url IS NULL) FROM clicks WHERE duration + price < 0) AS c, (SELECT count(duration) FROM clicks) AS d;
-- plan: UPPER.*Aggregate PARTIAL keys=\[0\] \[COUNT
SELECT upper(substr(url, 1, 7)) AS prefix, count(*) AS a, avg(duration) AS b FROM clicks GROUP BY 1;
-- The join discards the rows on which these arguments would fail.
SELECT tier, max(price / duration) > 0 AS a, max(CAST(duration + 32000 AS SMALLINT)) AS b FROM clicks c JOIN accounts a
  ON c.account_id = a.account_id AND duration BETWEEN tier + 1 AND tier + 700 GROUP BY tier;
-- An argument that is not NULL for a padded row stays above the join.
SELECT tier, sum(coalesce(duration, 7)) AS a, count(*) FILTER (WHERE url IS NULL) AS b, count(1) AS c
FROM accounts LEFT JOIN clicks USING (account_id) GROUP BY tier;
-- plan: Aggregate PARTIAL keys=\[0\] \[COUNT.*Join
SELECT zone_id, count(*) AS a, max(price) AS b, sum(click_id) AS c FROM clicks LEFT JOIN accounts USING (account_id) GROUP BY zone_id;
-- A global count over an empty join is 0.
SELECT count(*) AS a, sum(duration) AS b FROM clicks c JOIN accounts a
  ON c.account_id = a.account_id AND c.account_id + a.tier < 0;
-- plan: BloomFilter
SELECT click_id, email FROM (SELECT * FROM accounts WHERE tier = 0) a LEFT JOIN clicks USING (account_id);
-- plan: BloomFilter
SELECT email, (SELECT count(*) FROM clicks c WHERE c.account_id = a.account_id) AS n FROM accounts a WHERE zone_id = 3;
-- plan: BloomFilter
SELECT email, n FROM accounts JOIN (
  SELECT account_id, rank() OVER (PARTITION BY account_id ORDER BY price) AS n FROM clicks) USING (account_id)
WHERE zone_id = 4;
-- A filter on the join key would change these ranks.
SELECT email, n FROM accounts JOIN (
  SELECT account_id, rank() OVER (PARTITION BY duration ORDER BY price) AS n FROM clicks) USING (account_id)
WHERE zone_id = 4;
-- plan: BloomFilter
SELECT email FROM accounts a WHERE zone_id = 5
  AND NOT EXISTS (SELECT 1 FROM clicks c WHERE c.account_id = a.account_id AND c.duration > a.tier * 200);
SELECT email, /*duckdb coalesce*/(account_id IN (SELECT account_id FROM clicks)/*duckdb , false*/) AS a FROM accounts WHERE zone_id = 6;
SELECT count(*) AS a, count(email) AS b, sum(length(url)) AS c
FROM (SELECT * FROM accounts WHERE tier = 1) a FULL JOIN clicks USING (account_id);
-- plan: Expand 4 projections\], \[ *Aggregate FINAL
SELECT tier, zone_id, grouping(zone_id) AS g, count(*) AS a, max(email) AS b FROM accounts GROUP BY CUBE (tier, zone_id);
SELECT tier, zone_id, count(*) AS a, sum(tier) AS b FROM accounts WHERE email = '' GROUP BY ROLLUP (tier, zone_id) /*duckdb HAVING count(*) > 0*/;
SELECT tier, count(DISTINCT zone_id) AS a, count(DISTINCT account_id) AS b, avg(zone_id) AS c FROM accounts GROUP BY ROLLUP (tier);
-- The finest level has nearly a group per row, so it has a pass of its own.
-- plan: Expand 3 projections.*Union
SELECT duration, url, account_id, grouping(url, account_id) AS g, count(*) AS a, count(url) AS b, sum(click_id) AS c, min(url) AS d,
  sum(price) FILTER (WHERE price > 90) AS e, round(avg(duration), 4) AS f
FROM clicks WHERE click_id % 9 > 0 OR url IS NULL OR price < 99 GROUP BY ROLLUP (duration, url, account_id) HAVING count(*) > 1 OR sum(click_id) % 100 = 0;
-- The measures are not those of the groups below, so the coarser levels need the finest groups.
-- plan: Expand 4 projections
SELECT duration, url, account_id, max(n) AS a, sum(n) AS b
FROM (SELECT duration, url, account_id, count(*) AS n FROM clicks GROUP BY 1, 2, 3)
GROUP BY ROLLUP (duration, url, account_id) HAVING max(n) > 1;
-- Each column of a composite key filters the scan, unless it is null-safe or the join keeps unmatched rows.
SELECT click_id, email FROM clicks c JOIN accounts a ON c.account_id = a.account_id AND c.duration = a.zone_id WHERE a.tier = 1;
SELECT click_id, email FROM clicks c JOIN accounts a ON c.account_id = a.account_id AND c.duration IS NOT DISTINCT FROM a.zone_id WHERE a.tier = 1;
SELECT count(*) AS a, count(email) AS b FROM clicks c LEFT JOIN accounts a ON c.account_id = a.account_id AND c.duration = a.zone_id AND a.tier = 1;
-- The final step of the larger aggregation skips the groups that the other lacks.
SELECT * FROM (SELECT account_id, duration, count(*) AS a, sum(price) AS b, max(url) AS c FROM clicks GROUP BY 1, 2)
JOIN (SELECT account_id, duration, min(click_id) AS d FROM clicks WHERE length(url) + click_id % 100 < 12 GROUP BY 1, 2) USING (account_id, duration);
-- A key that is frequent on both sides gives batches with constant build columns, and so of one group.
SELECT z.zone_id, z.region, count(*) AS a, max(c.duration - z.zone_id) AS b, min(c.url) AS c, sum(c.price) AS d, count(DISTINCT c.duration) AS e
FROM clicks c LEFT JOIN zones z ON c.click_id % 7 % 3 = z.region AND c.duration > 20 * z.zone_id GROUP BY 1, 2;
-- The sums of the finest groups overflow BIGINT, but no requested sum does.
SELECT a, b, sum(v) AS s FROM (SELECT a, b, CASE WHEN a = b THEN 1 ELSE -1 END * 9000000000000000000 AS v
  FROM (VALUES (0), (0), (1), (1)) AS x(a), (VALUES (0), (1)) AS y(b)) GROUP BY GROUPING SETS ((a), (b), ());
-- plan: PartitionTopN PARTIAL
SELECT click_id FROM (SELECT click_id, rank() OVER (PARTITION BY url ORDER BY duration) AS n FROM clicks) WHERE n < 3;
SELECT click_id FROM (SELECT click_id, dense_rank() OVER (PARTITION BY url ORDER BY duration) AS n FROM clicks) WHERE n = 2;
SELECT count(*) AS a FROM (SELECT row_number() OVER (PARTITION BY tier) AS n FROM accounts) WHERE n < 1;
SELECT count(*) AS a FROM (SELECT row_number() OVER () AS n FROM zones) WHERE n <= 4;
-- Decorrelation copies the outer query, and both copies have to break ties alike.
SELECT count((SELECT max(z.region) FROM zones z WHERE z.region - 9 < coalesce(a.account_id, 0))) AS a, count(email) AS b
FROM (SELECT email, account_id FROM accounts ORDER BY tier LIMIT 20) a;
SELECT count((SELECT max(z.region) FROM zones z WHERE CAST(z.region AS VARCHAR(9)) <> a.email)) AS a, count(account_id IS NULL) AS b
FROM (SELECT *, row_number() OVER (PARTITION BY tier) AS n FROM accounts) a WHERE n <= 3;
SELECT zone_id, (SELECT count(*) FROM accounts a WHERE a.zone_id > z.zone_id) AS n FROM zones z;
SELECT zone_id, (SELECT email FROM accounts a WHERE a.zone_id = z.zone_id ORDER BY email LIMIT 1) AS e FROM zones z;
SELECT zone_id FROM zones z WHERE zone_id NOT IN (SELECT zone_id FROM accounts a WHERE a.tier = z.region + 3);
SELECT zone_id FROM accounts EXCEPT ALL SELECT duration FROM clicks;
SELECT zone_id FROM accounts INTERSECT SELECT zone_id FROM zones;
-- Windows are reordered, but not past the ones whose results they read.
SELECT email, a, b, c, sum(b + 1) OVER (PARTITION BY tier) AS d FROM (
  SELECT *, rank() OVER (PARTITION BY tier ORDER BY zone_id) AS a, count(*) OVER (PARTITION BY zone_id % 7) AS b,
    max(zone_id + 1) OVER (PARTITION BY tier ORDER BY zone_id) AS c FROM accounts);
-- Over a scan, each DISTINCT argument is aggregated separately.
SELECT tier, count(DISTINCT zone_id) AS a, sum(DISTINCT account_id) FILTER (WHERE zone_id > 3) AS b, avg(zone_id) AS c
  FROM accounts GROUP BY tier HAVING count(*) > 1 AND tier <> 1;
SELECT count(DISTINCT zone_id) AS a, count(DISTINCT email) AS b, avg(zone_id) AS c FROM accounts WHERE zone_id < -5;
-- plan: device.screen.width
SELECT device.os AS a, count(device.screen) AS b, count(device) AS c, sum(device.screen.width) AS d
  FROM zones LEFT JOIN clicks ON zone_id = duration AND device.screen.width < 300 GROUP BY device.os;
SELECT count(*) AS a, count(device.os) AS b FROM clicks WHERE device.screen.width IS NULL;
-- Ranges of very different widths, some of them empty.
-- plan: Explode
SELECT tier, count(*) AS a, sum(click_id) AS b FROM clicks JOIN accounts a
  ON click_id - 300000 BETWEEN a.account_id - 60000 AND a.account_id - 60009 + zone_id * zone_id * tier WHERE email < '01' GROUP BY tier;
-- plan: Explode
SELECT tier, count(*) AS a, count(price) AS b FROM (SELECT * FROM clicks WHERE click_id < 9000) LEFT JOIN accounts a
  ON price > a.account_id * 0.01 AND a.account_id * 0.01 + 0.03 >= price AND zone_id = 2 GROUP BY tier;
-- plan: Union
SELECT tier, count(*) AS a FROM (SELECT * FROM clicks WHERE click_id < 9000) c LEFT JOIN (SELECT * FROM accounts WHERE account_id < 2000) a
  ON c.account_id = a.account_id OR (duration = a.account_id AND tier > 0) GROUP BY tier;
SELECT /*duckdb coalesce*/((duration, account_id % 3) NOT IN (SELECT zone_id, region FROM zones)/*duckdb , false*/) AS a, count(*) AS b FROM clicks GROUP BY 1;
-- plan: (?i)bool_or
SELECT count(DISTINCT account_id) AS a, count(DISTINCT CASE WHEN duration < 9 THEN account_id END) AS b,
  sum(DISTINCT IF(price > 99, account_id, NULL)) AS c, count(*) AS d FROM clicks GROUP BY click_id % 3;
-- plan: ^(?!.*Window)
SELECT click_id, sum(price) OVER () AS a, max(duration + 1) OVER (PARTITION BY duration > 500) AS b FROM clicks;
-- The smaller table, because DuckDB takes quadratic time for a FILTER over a whole partition.
-- plan: ^(?!.*Window)
SELECT email, count(*) FILTER (WHERE zone_id > 5) OVER () AS c FROM accounts;
-- plan: Window.*SUM
SELECT duration > 300 AS k, median(price) AS a, quantile_disc(price, 0.75) FILTER (WHERE duration > 100) AS b,
  quantile_cont(price, 0) AS c, avg(click_id) AS d, avg(duration) AS e
  FROM (SELECT click_id, duration, CAST(device.screen.width AS DOUBLE) AS price FROM clicks) GROUP BY 1;
-- plan: Union
SELECT a.tier, count(*) AS n FROM (SELECT * FROM accounts WHERE email < '04') a JOIN (SELECT * FROM accounts WHERE email < '08') b
  ON a.account_id < b.account_id + b.zone_id * 9 AND b.account_id <= a.account_id + a.zone_id - 5 GROUP BY a.tier;
-- plan: row_id
SELECT count(DISTINCT u) AS a, round(avg(r), 1) AS b, count(*) FILTER (WHERE r = s) AS c
  FROM (SELECT uuid() AS u, random() AS r, random() AS s FROM clicks WHERE duration > 50);
-- plan: \[MAX\S*, MIN\S*, MAX
SELECT account_id - max(account_id + 1) OVER (PARTITION BY zone_id) AS a, tier - min(tier * 2) OVER (PARTITION BY zone_id) AS b,
  max(length(email)) OVER (PARTITION BY zone_id) AS c FROM accounts;
-- plan: DIVIDE
SELECT tier, avg(duration) AS a, count(DISTINCT c.account_id) AS b, sum(click_id) AS c, count(*) AS d,
  avg(click_id) FILTER (WHERE tier > 1) AS e, sum(DISTINCT duration) AS f
  FROM clicks c JOIN accounts a ON c.account_id = a.account_id WHERE zone_id < 4 GROUP BY tier;
-- plan: DIVIDE
SELECT avg(duration) AS a, count(DISTINCT tier) AS b, sum(click_id) AS c
  FROM clicks c JOIN accounts a ON c.account_id = a.account_id WHERE duration + tier < 0 AND zone_id < 4;
-- A bound with a time of day has no equal date.
SELECT count(*) FILTER (WHERE d >= TIMESTAMP '2026-03-02 12:00:00') AS a, count(*) FILTER (WHERE d = TIMESTAMP '2026-03-02 12:00:00') AS b
  FROM (SELECT DATE '2026-03-01' + region AS d FROM zones);
-- A moving frame is concatenated in window order, without NULLs and filtered rows.
SELECT click_id, string_agg(url, ',') OVER (w ROWS 20 PRECEDING) AS a,
  string_agg(substr(url, 10), ', ') FILTER (WHERE duration > 500) OVER (w ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING) AS b
  FROM clicks WHERE click_id < 9000 WINDOW w AS (PARTITION BY click_id % 2 ORDER BY click_id DESC);
-- The inner join reduces the left input before the left join.
-- plan: Join INNER .*\s+Scan clicks
SELECT click_id, tier, region FROM clicks c LEFT JOIN accounts a ON c.account_id = a.account_id AND a.tier > 1
  JOIN zones z ON c.duration = z.zone_id;
-- Stacked left joins keep their order, and a condition on a padded column keeps its join in place.
SELECT click_id, a.tier, y.region, b.tier AS other_tier FROM clicks c LEFT JOIN accounts a ON c.account_id = a.account_id
  LEFT JOIN zones y ON a.zone_id = y.zone_id LEFT JOIN accounts b ON b.account_id = c.click_id AND b.tier = y.region
  JOIN zones z ON c.duration = z.zone_id;
SELECT click_id, tier, z.region FROM clicks c LEFT JOIN accounts a ON c.account_id = a.account_id
  JOIN zones z ON coalesce(a.zone_id, 7) = z.zone_id WHERE duration < 20;
-- An inner join on a padded column makes the outer join inner.
-- plan: \A(?!.*OUTER)
SELECT click_id, tier, region FROM clicks c FULL JOIN accounts a ON c.account_id = a.account_id
  JOIN zones z ON a.zone_id = z.zone_id AND c.duration = z.region;
-- plan: Join \w+_ANTI
SELECT a.email, c.url, c.price + 1 AS p FROM accounts a LEFT JOIN clicks c ON c.account_id = a.account_id AND duration > 300
WHERE c.account_id IS NULL AND tier > 2;
-- A column that may be NULL in a matching row does not identify unmatched rows.
-- plan: Join \w+_OUTER
SELECT a.email, c.click_id FROM accounts a LEFT JOIN clicks c ON c.account_id = a.account_id WHERE c.url IS NULL;
-- The branch with another tag is not planned.
-- plan: \A(?!.*Scan clicks)
SELECT count(*) AS n, sum(id) AS s FROM (SELECT 'click' AS tag, click_id AS id FROM clicks
  UNION ALL SELECT 'account', account_id FROM accounts UNION ALL SELECT 'zone', zone_id FROM zones) WHERE tag <> 'click';
SELECT count(*) AS n, max(id) AS m FROM (SELECT 1 AS tag, click_id AS id FROM clicks
  UNION ALL SELECT 2, count(*) FROM accounts) WHERE tag IN (3, 4);
-- A filter of two keys, from the build input's shuffle.
-- plan: BloomFilter \[\d, \d\]
SELECT click_id, email FROM (SELECT * FROM accounts WHERE zone_id < 20) a
  LEFT JOIN clicks c ON c.account_id = a.account_id AND c.click_id = a.account_id * 5 + a.tier;
-- Keys that depend on another key are computed per group.
-- plan: Aggregate PARTIAL keys=\[0\] 
SELECT duration AS d, duration - 1 AS e, 'x' AS f, count(*) AS n, max(duration - 1) AS m FROM clicks GROUP BY 1, 2, 3;
SELECT 'x' AS f, count(*) AS n FROM clicks WHERE click_id < 0 GROUP BY 1;
-- A cutoff drops rows by their first key, except where NULL comes first.
SELECT click_id, duration FROM clicks ORDER BY duration DESC NULLS LAST, click_id LIMIT 700;
SELECT click_id, duration FROM clicks ORDER BY duration NULLS FIRST, click_id DESC LIMIT 10;
-- Percentiles of several columns share one sort.
-- plan: Expand 3 projections
SELECT duration % 7 AS k, median(account_id) AS a, median(duration) FILTER (WHERE price > 50) AS b,
  quantile_cont(click_id, 0.25) AS c, quantile_cont(click_id, 0.75) AS d, quantile_disc(price, 0.9) AS e, count(*) AS n
FROM clicks GROUP BY 1;
-- Frames that are far longer than a batch, over a hot key.
SELECT click_id, median(duration) OVER w AS a, quantile_disc(click_id, 0.9) OVER w AS b, max_by(url || '', click_id % 7919 * 1000000 + click_id) FILTER (WHERE url IS NOT NULL) OVER w AS c,
  min_by(price, click_id % 7919 * 1000000 + click_id) OVER w AS d, var_samp(duration) OVER w AS e, min(url) OVER w AS f,
  median(duration) OVER (PARTITION BY account_id) AS g, median(click_id) OVER (PARTITION BY account_id ORDER BY click_id) AS h
FROM clicks WHERE click_id < 100000 WINDOW w AS (PARTITION BY account_id ORDER BY click_id ROWS BETWEEN 3000 PRECEDING AND 10 FOLLOWING);
-- A band join of a hot key, which has 7 * 10^9 pairs of rows.
SELECT count(*) AS n, sum(b.duration) AS total FROM clicks a LEFT JOIN clicks b
  ON a.account_id = b.account_id AND b.click_id BETWEEN a.click_id - 30 AND a.click_id - 1;
SELECT count(a.click_id) AS n, count(b.account_id) AS m FROM clicks a FULL JOIN accounts b
  ON a.click_id BETWEEN b.account_id * 6 AND b.account_id * 6 + b.tier;
-- Duplicates are removed before grouping sets multiply them.
-- plan: Expand.*\s+Aggregate PARTIAL
SELECT tier, zone_id % 3 AS z, count(DISTINCT zone_id) AS n FROM accounts GROUP BY CUBE (tier, zone_id % 3);

-- plan: COUNT_DISTINCT.*COUNT_DISTINCT
SELECT account_id, count(DISTINCT url), count(DISTINCT duration) FILTER (WHERE price > 50), count(DISTINCT device),
  min(url), max(url), sum(price), count(*)
FROM clicks GROUP BY account_id;

-- plan: COUNT_DISTINCT
SELECT account_id, tier, count(DISTINCT url), avg(duration) FROM clicks JOIN accounts USING (account_id) GROUP BY ALL;
-- Conditions on one join input become filters, so the other input is aggregated first.
-- plan: Aggregate PARTIAL keys=\[0\] \[SUM[^\n]*\], \[ *Scan clicks
SELECT zone_id, sum(CASE WHEN tier = 1 THEN price END) AS a, sum(IF(tier = 2, price, NULL)) AS b, count(CASE WHEN tier > 9 THEN duration END) AS c
FROM clicks JOIN accounts USING (account_id) GROUP BY zone_id;
-- String keys of a small input are grouped by their codes, also padded rows, NULL and equal strings of different rows.
-- plan: DENSE_RANK
SELECT label, click_id, count(*) AS n
FROM (SELECT click_id, duration % 48 AS zone_id FROM clicks UNION ALL SELECT click_id, duration % 7 FROM clicks)
LEFT JOIN (SELECT zone_id, nullif('r' || region, 'r0') AS label FROM zones) USING (zone_id)
GROUP BY 1, 2 HAVING count(*) > 1 AND (label IS NULL OR count(*) > length(label) - 1);
-- A default that fails the comparison makes the join inner, and one that passes does not.
SELECT count(*) FILTER (WHERE region IS NULL) AS a, count(*) AS b FROM accounts LEFT JOIN zones USING (zone_id) WHERE coalesce(region, 0) > 0;
SELECT count(*) FILTER (WHERE region IS NULL) AS a, count(*) AS b FROM accounts LEFT JOIN zones USING (zone_id) WHERE coalesce(region, 1) > 0;
-- Merged aggregations evaluate a measure that can fail only on their own rows.
-- plan: ^(?!.*Scan clicks.*Scan clicks)
SELECT (SELECT sum(CAST(substr(url, 7) AS INT) + duration) FROM clicks WHERE duration < 5) AS a,
  (SELECT sum(duration * 3000000) + count(url) FROM clicks WHERE duration < 700) AS b, (SELECT count(url) FROM clicks WHERE duration > 900) AS c;
-- A scalar filters its table below the join of an earlier subquery.
SELECT count(*) AS n FROM clicks JOIN accounts USING (account_id) WHERE duration IN (SELECT zone_id FROM zones)
  AND NOT EXISTS (SELECT 1 FROM zones z WHERE z.region = tier + 2) AND zone_id = (SELECT min(zone_id) FROM zones);
-- Merged aggregations of nearly all rows do not evaluate a common measure on the other rows.
SELECT (SELECT max(duration * 2200000) FROM clicks WHERE duration < 900) AS a, (SELECT min(duration * 2200000) FROM clicks WHERE duration < 950) AS b;
-- Merged aggregations keep apart the two uses of the outer rows in a decorrelated subquery.
WITH ranked AS (SELECT region, (SELECT count(*) FROM zones i WHERE i.zone_id < o.zone_id AND i.region = 0) AS n FROM zones o)
SELECT (SELECT sum(n) FROM ranked WHERE region > 0) AS a, (SELECT sum(n) + count(*) FROM ranked WHERE region > 1) AS b;
