-- A join of two large inputs on a hot string key.
SELECT s.service, COUNT(*) AS span_count, SUM(t.span_count) AS sibling_count,
    SUM(CASE WHEN 2 * s.latency_us > t.total_latency_us THEN 1 ELSE 0 END) AS dominant_count
FROM spans AS s
JOIN trace_summary_{suffix} AS t ON s.trace_id = t.trace_id
WHERE s.hour_index {hours}
GROUP BY s.service
