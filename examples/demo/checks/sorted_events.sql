-- The sum of the integers from 0 to 19,999,999.
SELECT COUNT(*) = 20000000 AND SUM(event_id) = 199999990000000
FROM sorted_events
