-- A sort of more than four times the cluster's pool memory.
CREATE OR REPLACE TABLE sorted_events AS
SELECT *
FROM events
ORDER BY user_id, second_of_day, event_id
