CREATE TABLE report_except AS
SELECT sparse_high, quantity % 4 AS q FROM facts WHERE id % 2 = 0 EXCEPT SELECT sparse_high, quantity % 4 FROM facts WHERE id % 2 = 1;
CREATE TABLE report_intersect AS
SELECT short_high FROM facts WHERE quantity < 500 INTERSECT SELECT short_key FROM dimension_high WHERE category < 10;
CREATE TABLE report_union AS
SELECT long_skewed AS k FROM facts UNION SELECT long_medium FROM facts UNION SELECT long_key FROM dimension_skewed;
CREATE TABLE report_distinct_rows AS SELECT DISTINCT user_id, site_id, region_id, phone_model, hit_date, width FROM hits;
CREATE TABLE report_rollup AS
SELECT hit_date, region_id, phone_model, COUNT(*) AS n, AVG(width) AS w FROM hits GROUP BY ROLLUP (hit_date, region_id, phone_model);
CREATE TABLE report_cube_distinct AS
SELECT hit_date, width, COUNT(DISTINCT user_id) AS n FROM hits GROUP BY CUBE (hit_date, width);
CREATE TABLE report_not_in AS
SELECT COUNT(*) AS n FROM facts WHERE sparse_high NOT IN (SELECT sparse_key FROM dimension_high WHERE weight < 300);
CREATE TABLE report_above_average AS
SELECT COUNT(*) AS n FROM facts AS f WHERE quantity > (SELECT AVG(quantity) FROM facts AS g WHERE g.dense_skewed = f.dense_skewed);
CREATE TABLE report_checks AS
SELECT (SELECT COUNT(*) FROM facts WHERE note IS NULL) AS a, (SELECT COUNT(*) FROM facts WHERE quantity > 900) AS b,
    (SELECT MAX(amount) FROM facts WHERE quantity < 10) AS c, (SELECT SUM(amount) FROM facts WHERE score > 50) AS d;
CREATE TABLE report_full_join AS
SELECT COALESCE(a.k, b.k) AS k, a.n - b.n AS change
FROM (SELECT user_id AS k, COUNT(*) AS n FROM hits WHERE hit_date < DATE '2026-07-15' GROUP BY user_id) AS a
FULL JOIN (SELECT user_id AS k, COUNT(*) AS n FROM hits WHERE hit_date >= DATE '2026-07-15' GROUP BY user_id) AS b ON a.k = b.k;
CREATE TABLE report_retention AS
WITH active AS (SELECT DISTINCT user_id, hit_date FROM hits), cohorts AS (SELECT user_id, MIN(hit_date) AS first_date FROM active GROUP BY user_id)
SELECT first_date, hit_date, COUNT(*) AS n FROM active JOIN cohorts USING (user_id) GROUP BY first_date, hit_date;
CREATE TABLE report_share AS
WITH totals AS (SELECT url, COUNT(*) AS n FROM hits GROUP BY url)
SELECT url, n FROM totals WHERE n > 20 * (SELECT AVG(n) FROM totals);
CREATE TABLE report_funnel AS
SELECT a.region_id, COUNT(DISTINCT a.user_id) AS n FROM hits AS a JOIN hits AS b ON a.user_id = b.user_id AND b.hit_time > a.hit_time
WHERE a.phrase <> '' AND b.engine_id > 0 GROUP BY a.region_id;
CREATE TABLE report_pivot AS
SELECT user_id, SUM(CASE WHEN width = 1024 THEN 1 ELSE 0 END) AS a, SUM(CASE WHEN width = 1280 THEN 1 ELSE 0 END) AS b,
    SUM(CASE WHEN phrase <> '' THEN width END) AS c, MAX(CASE WHEN engine_id > 0 THEN hit_time END) AS d,
    COUNT(CASE WHEN phone_model LIKE 'model 1%' THEN 1 END) AS e FROM hits GROUP BY user_id;
CREATE TABLE report_strings AS
SELECT UPPER(SUBSTR(title, 15, 2)) AS k, SPLIT_PART(url, '/', 4) AS section, COUNT(*) AS n, MAX(LENGTH(REPLACE(url, 'www.', ''))) AS l
FROM hits GROUP BY 1, 2;
CREATE TABLE report_calendar AS
SELECT YEAR(hit_time) AS y, MONTH(hit_time) AS m, DAY(hit_time) AS d, HOUR(hit_time) AS h, CAST(hit_time AS DATE) AS day, COUNT(*) AS n
FROM hits GROUP BY 1, 2, 3, 4, 5;
CREATE TABLE report_buckets AS
SELECT CAST(FLOOR(score / 5) AS BIGINT) AS bucket, SUM(CAST(ROUND(score) AS BIGINT)) AS r, SUM(amount * quantity) AS a,
    SUM(CAST(amount AS DOUBLE) * score) AS b, MAX(GREATEST(quantity, dense_low)) AS c FROM facts GROUP BY 1;
CREATE TABLE report_copy AS SELECT * FROM hits WHERE region_id > 5;
CREATE TABLE report_keys AS SELECT id, CONCAT(short_medium, ':', CAST(quantity AS STRING)) AS k, MD5(short_high) AS h FROM facts;
CREATE TABLE report_star AS
SELECT a.category, b.category AS other_category, c.name, SUM(amount) AS amount, AVG(score) AS score FROM facts
JOIN dimension_medium AS a ON dense_medium = a.dense_key JOIN dimension_skewed AS b ON sparse_skewed = b.sparse_key
JOIN dimension_low AS c ON short_low = c.short_key WHERE a.weight < 500 GROUP BY 1, 2, 3;
CREATE TABLE report_by_name AS
SELECT name, category, COUNT(*) AS n, SUM(score) AS score FROM facts JOIN dimension_medium ON dense_medium = dense_key GROUP BY name, category;
CREATE TABLE report_many_to_many AS
SELECT d.category, COUNT(*) AS n, SUM(f.quantity * d.weight) AS s
FROM facts AS f JOIN dimension_medium AS d ON f.dense_skewed % 5000 = d.dense_key % 5000 GROUP BY d.category;
CREATE TABLE report_duplicates AS
SELECT f.id, f.note FROM facts AS f JOIN (SELECT note FROM facts GROUP BY note HAVING COUNT(*) > 5) AS d ON f.note = d.note;
CREATE TABLE report_latest_by_join AS
SELECT h.hit_id, h.url FROM hits AS h JOIN (SELECT user_id, MAX(hit_time) AS t FROM hits GROUP BY user_id) AS m
    ON h.user_id = m.user_id AND h.hit_time = m.t;
CREATE TABLE report_distinct_counts AS
SELECT site_id, COUNT(DISTINCT user_id) AS a, COUNT(DISTINCT client_ip) AS b, COUNT(DISTINCT phrase) AS c, COUNT(DISTINCT region_id) AS d
FROM hits GROUP BY site_id;
CREATE TABLE report_quartiles AS
SELECT bucket, SUM(amount) AS a FROM (SELECT amount, NTILE(4) OVER (ORDER BY amount, id) AS bucket FROM facts) AS ranked GROUP BY bucket;
CREATE TABLE report_self_join AS
SELECT COUNT(*) AS n, MAX(a.note) AS m FROM facts AS a JOIN facts AS b ON a.id = b.id + 1 AND a.note < b.note;
