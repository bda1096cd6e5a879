SELECT COUNT(*) = 100 AND MAX(CASE WHEN email = 'user0@example.com' THEN event_count END) = 6000000
FROM top_users
