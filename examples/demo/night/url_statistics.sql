-- An aggregation with 5 million string keys.
CREATE OR REPLACE TABLE url_statistics AS
SELECT url, COUNT(*) AS event_count, SUM(bytes_sent) AS total_bytes
FROM events
GROUP BY url
