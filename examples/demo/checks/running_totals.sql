-- The bot's events are numbered from 1 to 6,000,000, and their bytes_sent has a mean of 496.
SELECT SUM(event_number) = 18000003000000 AND MAX(running_bytes) = 2976000000
FROM running_totals
WHERE user_id = 0
