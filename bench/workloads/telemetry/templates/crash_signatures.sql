-- Aggregate states of several kilobytes.
SELECT signature, COUNT(*) AS crash_count, MIN(stack_trace) AS first_stack_trace,
    MAX(stack_trace) AS last_stack_trace, SUM(gauge_0 + gauge_1) AS gauge_total
FROM crashes
WHERE hour_index {hours}
GROUP BY signature
