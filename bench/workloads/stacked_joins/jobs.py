"""Jobs whose tasks each hold several join tables at once: co-partitioned, broadcast, or both."""

from pathlib import Path

from harness.workload import write_job_files

QUERIES = {
    "session_joins": """SELECT e.event_type, s.channel, o.order_status, COUNT(*) AS row_count,
    SUM(e.event_id % 1000) AS event_sum, SUM(o.amount) AS total_amount, MAX(l.last_url) AS last_url
FROM events AS e
JOIN sessions AS s ON e.session_id = s.session_id
LEFT JOIN orders AS o ON e.session_id = o.session_id AND o.order_time >= e.event_time
JOIN (SELECT session_id, MAX(url) AS last_url FROM events GROUP BY session_id) AS l
    ON e.session_id = l.session_id AND e.url <= l.last_url
GROUP BY e.event_type, s.channel, o.order_status""",
    "event_self_joins": """SELECT a.country_id, COUNT(*) AS row_count, SUM(b.bytes_sent) AS byte_count,
    SUM(c.duration_ms) AS duration_ms, COUNT(d.event_id) AS mobile_count
FROM events AS a
JOIN events AS b ON a.event_id = b.event_id + 1 AND a.url <> b.url
LEFT JOIN events AS c ON a.event_id = c.event_id + 2 AND a.user_agent < c.user_agent
FULL JOIN (SELECT event_id, url FROM events WHERE is_mobile) AS d ON a.event_id = d.event_id + 3 AND a.url < d.url
GROUP BY a.country_id""",
    "broadcast_joins": """SELECT c.region, p.category, u.tier, COUNT(DISTINCT u.email) AS user_count,
    SUM(p.list_price) AS total_price, COUNT(s.campaign_id) AS campaign_event_count
FROM events AS e
JOIN users AS u ON e.user_id = u.user_id
JOIN pages AS p ON e.page_id = p.page_id
JOIN countries AS c ON e.country_id = c.country_id
LEFT JOIN sessions AS s ON e.session_id = s.session_id
GROUP BY c.region, p.category, u.tier""",
    # The shape of TPC-H query 21.
    "existence_joins": """SELECT o.order_id, COUNT(*) AS event_count
FROM events AS e JOIN orders AS o ON e.session_id = o.session_id
WHERE e.user_id <> 1
    AND EXISTS (SELECT 1 FROM events AS f WHERE f.session_id = e.session_id AND f.url <> e.url)
    AND NOT EXISTS (SELECT 1 FROM events AS g WHERE g.session_id = e.session_id AND g.bytes_sent > e.bytes_sent)
GROUP BY o.order_id""",
    # The predicates keep every row, which a planner cannot know, so it underestimates the build side.
    "underestimated_join": """SELECT e.event_type, COUNT(*) AS row_count, MAX(b.url) AS last_url
FROM events AS e
JOIN (SELECT event_id, url FROM events
      WHERE sign(event_id) = 1 AND sign(page_id) = 1 AND sign(bytes_sent) = 1 AND sign(country_id) = 1) AS b
    ON e.event_id + 1 = b.event_id AND e.url <> b.url
JOIN pages AS p ON e.page_id = p.page_id
GROUP BY e.event_type""",
    "ranked_joins": """SELECT u.email, o.order_id, s.session_count, e.url_count,
    ROW_NUMBER() OVER (PARTITION BY u.user_id ORDER BY o.order_id) AS order_index
FROM orders AS o
JOIN users AS u ON o.user_id = u.user_id
JOIN (SELECT user_id, COUNT(*) AS session_count FROM sessions GROUP BY user_id) AS s ON o.user_id = s.user_id
LEFT JOIN (SELECT user_id, COUNT(DISTINCT url) AS url_count FROM events GROUP BY user_id) AS e ON o.user_id = e.user_id
ORDER BY email, order_id""",
}


def write_jobs(jobs_directory: Path) -> None:
    write_job_files(jobs_directory, QUERIES)
