-- Each statement has exactly one parameter of jobs.py.

-- Wide exports with long strings, whose windows and final order share leading keys.
CREATE TABLE shipper_manifest AS
SELECT p.*,
  row_number() OVER (PARTITION BY shipper ORDER BY created_time, tracking_code) AS line_number,
  sum(declared_value) OVER (PARTITION BY shipper ORDER BY created_time, tracking_code
    ROWS UNBOUNDED PRECEDING) AS running_value,
  lag(recipient_email) OVER (PARTITION BY shipper, depot ORDER BY created_time, tracking_code) AS previous_recipient
FROM parcels AS p
WHERE day_index {days}
ORDER BY shipper, created_time, tracking_code;

-- Several distinct counts beside plain aggregates, over very many groups.
CREATE TABLE parcel_journey AS
SELECT tracking_code, count(*) AS scan_count, count(DISTINCT depot) AS depot_count,
  count(DISTINCT courier) AS courier_count, count(DISTINCT device_id) AS device_count,
  sum(delay_minutes) AS total_delay, max(minute_index) - min(minute_index) AS transit_minutes
FROM scans
WHERE day_index {days}
GROUP BY tracking_code;

CREATE TABLE device_activity AS
SELECT device_id, status, count(DISTINCT tracking_code) AS parcel_count, count(DISTINCT route_stop) AS stop_count,
  avg(delay_minutes) AS mean_delay, count(*) AS scan_count
FROM scans
WHERE day_index {days}
GROUP BY device_id, status;

-- Grouping on long computed strings.
CREATE TABLE lane_volume AS
SELECT upper(depot) || '|' || coalesce(courier, 'unassigned') || '|' || substr(route_stop, 1, 18) || '|' || status AS lane,
  count(*) AS scan_count, max(delay_minutes) AS max_delay
FROM scans
WHERE day_index {days}
GROUP BY 1;

CREATE TABLE contents_classes AS
SELECT shipper || ': ' || replace(substr(contents, 1, 70), 'fragile', 'F') AS contents_class,
  count(*) AS parcel_count, sum(weight_grams) AS total_grams
FROM parcels
WHERE day_index {days}
GROUP BY 1;

-- Sorts, ranks and range frames with few key values or many ties, and very large limits.
CREATE TABLE delay_ranks AS
SELECT scan_id, status, delay_minutes,
  rank() OVER (PARTITION BY status ORDER BY delay_minutes) AS delay_rank,
  count(*) OVER (PARTITION BY status ORDER BY delay_minutes RANGE BETWEEN 5 PRECEDING AND CURRENT ROW) AS similar_count
FROM scans
WHERE day_index {days};

CREATE TABLE loading_list AS
SELECT service_level, depot, tracking_code, order_url, weight_grams,
  dense_rank() OVER (ORDER BY weight_grams DESC) AS weight_class
FROM parcels
WHERE day_index {days}
ORDER BY service_level, depot;

CREATE TABLE worst_delays AS
SELECT scan_id, tracking_code, route_stop, delay_minutes
FROM scans
WHERE day_index {days}
ORDER BY delay_minutes DESC, scan_id
LIMIT 3000000;

-- Whole-partition window aggregates over strings, with hot and NULL keys.
CREATE TABLE courier_extents AS
SELECT scan_id, courier, min(route_stop) OVER (PARTITION BY courier) AS first_stop,
  max(tracking_code) OVER (PARTITION BY courier) AS last_code, count(*) OVER (PARTITION BY courier) AS scan_count
FROM scans
WHERE day_index {days} AND status <> 'sorted';

-- Multi-way joins and set differences on string keys, with string payloads.
CREATE TABLE delivery_proofs AS
SELECT p.tracking_code, p.order_url, r.city, r.street_address, i.invoice_number, i.billing_reference, s.route_stop
FROM parcels AS p
JOIN recipients AS r ON p.recipient_email = r.email
LEFT JOIN invoices AS i ON p.tracking_code = i.tracking_code
JOIN scans AS s ON p.tracking_code = s.tracking_code AND s.status = 'delivered'
WHERE p.day_index {days};

CREATE TABLE unbilled_or_undelivered AS
(SELECT tracking_code, shipper FROM parcels WHERE day_index {days}
 EXCEPT
 SELECT tracking_code, shipper FROM invoices)
UNION ALL
(SELECT tracking_code, 'undelivered' FROM scans WHERE day_index {days}
 EXCEPT
 SELECT tracking_code, 'undelivered' FROM scans WHERE status = 'delivered');

-- Many jobs that read one table with very large compressed pages.
CREATE TABLE message_mentions AS
SELECT day_index, channel, count(*) AS message_count, sum(length(body)) AS character_count
FROM messages
WHERE body LIKE '%{term} %'
GROUP BY day_index, channel;

CREATE TABLE message_excerpts AS
SELECT message_id, tracking_code, substr(body, instr(body, '{term} '), 60) AS excerpt
FROM messages
WHERE channel <> 'phone' AND instr(body, '{term} ') > 0;

-- Many jobs that join the same inputs under different filters.
CREATE TABLE service_quality AS
SELECT p.shipper, s.depot, count(*) AS scan_count, sum(s.delay_minutes) AS total_delay,
  max(p.recipient_email) AS last_recipient
FROM scans AS s
JOIN parcels AS p ON s.tracking_code = p.tracking_code
WHERE {condition}
GROUP BY p.shipper, s.depot;
