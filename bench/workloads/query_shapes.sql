-- Common shapes of queries that the other workloads lack. query_shapes.py makes each a job.
CREATE TABLE range_lookup AS
SELECT country, count(*) AS n FROM hits JOIN ip_ranges ON ip BETWEEN first_ip AND last_ip GROUP BY country;
CREATE TABLE outer_range_lookup AS
SELECT country, count(*) AS n FROM hits LEFT JOIN ip_ranges ON ip >= first_ip AND ip < last_ip GROUP BY country;
CREATE TABLE versioned_lookup AS
SELECT tier, count(*) AS n FROM hits h JOIN user_versions v
ON h.user_id = v.user_id AND h.ts >= v.valid_from AND h.ts < v.valid_to GROUP BY tier;
CREATE TABLE either_key_join AS
SELECT tier, count(*) AS n FROM hits h JOIN user_versions v
ON h.user_id = v.user_id OR h.referrer_id = v.user_id GROUP BY tier;
CREATE TABLE rolling_active_users AS
SELECT d.dt, count(DISTINCT user_id) AS n FROM (SELECT DISTINCT CAST(ts AS DATE) AS dt FROM hits) d
JOIN hits ON CAST(ts AS DATE) BETWEEN d.dt - 6 AND d.dt GROUP BY d.dt;
CREATE TABLE not_in_pairs AS
SELECT count(*) AS n FROM hits WHERE (user_id, status) NOT IN (SELECT user_id, tier + 200 FROM user_versions);
CREATE TABLE regex_extraction AS
SELECT regexp_extract(url, '/([a-z]+)/[0-9]+', 1) AS section, count(*) AS n,
  max(regexp_extract(url, 'campaign=([^&]+)', 1)) AS campaign FROM hits GROUP BY 1;
CREATE TABLE json_extraction AS
SELECT json_extract_string(payload, '$.device.os') AS os, max(json_extract_string(payload, '$.sku')) AS sku,
  sum(CAST(json_extract_string(payload, '$.quantity') AS INT)) AS quantity FROM hits GROUP BY 1;
CREATE TABLE exploded_tags AS
SELECT tag, count(*) AS n FROM (SELECT explode(tags) AS tag FROM hits) GROUP BY tag;
CREATE TABLE word_count AS
SELECT word, count(*) AS n FROM (SELECT explode(split(url, '/')) AS word FROM hits) GROUP BY word;
CREATE TABLE struct_field AS
SELECT device.os AS os, count(*) AS n FROM hits GROUP BY 1;
CREATE TABLE formatted_hours AS
SELECT date_format(ts, 'yyyy-MM-dd HH') AS hour_text, count(*) AS n FROM hits GROUP BY 1;
CREATE TABLE many_distincts AS
SELECT status, count(DISTINCT user_id) AS a, count(DISTINCT ip) AS b, count(DISTINCT referrer_id) AS c,
  count(DISTINCT url) AS d, count(DISTINCT latency) AS e, avg(latency) AS f FROM hits GROUP BY status;
CREATE TABLE conditional_distincts AS
SELECT CAST(ts AS DATE) AS dt, count(DISTINCT user_id) AS a,
  count(DISTINCT CASE WHEN status = 200 THEN user_id END) AS b, count(DISTINCT CASE WHEN status = 201 THEN user_id END) AS c,
  count(DISTINCT CASE WHEN latency > 10 THEN user_id END) AS d, count(DISTINCT CASE WHEN latency > 100 THEN user_id END) AS e,
  count(DISTINCT IF(latency > 500, user_id, NULL)) AS f FROM hits GROUP BY 1;
CREATE TABLE grouped_percentiles AS
SELECT status, median(latency) AS a, quantile_cont(latency, 0.99) AS b, count(*) AS n FROM hits GROUP BY status;
CREATE TABLE moving_median AS
SELECT max(m) AS m FROM (SELECT median(latency) OVER (PARTITION BY status ORDER BY id ROWS 999 PRECEDING) AS m FROM hits);
CREATE TABLE running_distinct AS
SELECT max(n) AS n FROM (SELECT count(DISTINCT status) OVER (PARTITION BY user_id ORDER BY id) AS n FROM hits);
CREATE TABLE recent_paths AS
SELECT path, count(*) AS n FROM
  (SELECT array_agg(status) OVER (PARTITION BY user_id ORDER BY id ROWS 2 PRECEDING) AS path FROM hits) GROUP BY path;
CREATE TABLE share_of_total AS
SELECT max(share) AS share FROM (SELECT latency / sum(latency) OVER () AS share FROM hits);
CREATE TABLE tiny_file_scan AS
SELECT n % 10 AS digit, count(*) AS n FROM tiny_files GROUP BY 1;
CREATE TABLE wide_deduplication AS
SELECT * FROM wide QUALIFY row_number() OVER (PARTITION BY c0, c1 ORDER BY id) = 1;
