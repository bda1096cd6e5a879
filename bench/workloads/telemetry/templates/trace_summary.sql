-- Millions of string keys with string states.
SELECT trace_id, COUNT(*) AS span_count, MIN(endpoint) AS first_endpoint, MAX(endpoint) AS last_endpoint,
    SUM(latency_us) AS total_latency_us, AVG(cpu_fraction) AS mean_cpu_fraction
FROM spans
WHERE hour_index {hours}
GROUP BY trace_id
