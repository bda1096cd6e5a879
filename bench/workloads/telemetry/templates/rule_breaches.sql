-- A many-to-many join: 30% of the spans match 40 rules each.
SELECT r.rule_id, r.severity, COUNT(*) AS breach_count, MAX(s.latency_us - r.threshold_us) AS max_excess_us
FROM spans AS s
JOIN alert_rules AS r ON s.service = r.service AND s.latency_us > r.threshold_us
WHERE s.hour_index {hours}
GROUP BY r.rule_id, r.severity
