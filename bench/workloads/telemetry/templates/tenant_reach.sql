-- Distinct counts with millions of values in one group.
SELECT tenant_id, COUNT(DISTINCT trace_id) AS trace_count, COUNT(DISTINCT endpoint) AS endpoint_count,
    STDDEV_POP(latency_us) AS latency_deviation
FROM spans
WHERE hour_index {hours}
GROUP BY tenant_id
