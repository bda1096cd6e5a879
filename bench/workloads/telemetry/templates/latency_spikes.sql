-- A sliding window whose largest partition has 40% of the rows.
SELECT tenant_id, span_id, latency_us, recent_latency_us
FROM (
    SELECT tenant_id, span_id, latency_us,
        SUM(latency_us) OVER (PARTITION BY tenant_id ORDER BY start_time, span_id
            ROWS BETWEEN 20 PRECEDING AND CURRENT ROW) AS recent_latency_us
    FROM spans
    WHERE hour_index {hours}
) AS framed
WHERE 2 * latency_us > recent_latency_us
