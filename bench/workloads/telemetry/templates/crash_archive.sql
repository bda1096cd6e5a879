-- Wide rows through a join and a sort.
SELECT c.*, s.service, s.endpoint
FROM crashes AS c
LEFT JOIN spans AS s ON c.span_id = s.span_id AND s.status_code <> 204 AND s.hour_index {hours}
WHERE c.hour_index {hours}
ORDER BY c.tenant_id, c.signature, c.crash_id
