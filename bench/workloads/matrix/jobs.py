"""One query for each operator, key type and distribution, typical reports, and H2O and ClickBench styles."""

from pathlib import Path

from harness.workload import read_named_queries, write_job_files
from workloads.matrix.expressions import FACT_EXPRESSIONS
from workloads.matrix.tables import DISTRIBUTIONS, KEY_TYPES

WIDE_COLUMNS = "id, quantity, score, amount, event_time, note"

KEYED_QUERIES = {
    "group": "SELECT {key}, COUNT(*) AS n, SUM(quantity) AS q, MAX(event_time) AS t FROM facts GROUP BY {key}",
    "pair": "SELECT COUNT(*) AS n, MAX(a) AS a FROM (SELECT SUM(amount) AS a FROM facts GROUP BY {key}, quantity) AS g",
    "distinct": "SELECT quantity % 10 AS bucket, COUNT(DISTINCT {key}) AS n FROM facts GROUP BY quantity % 10",
    "join": """SELECT category, COUNT(*) AS n, SUM(score * weight) AS s
        FROM facts JOIN {dimension} ON {key} = {dimension_key} GROUP BY category""",
    "anti": """SELECT COUNT(*) AS n, SUM(quantity) AS q FROM facts
        WHERE NOT EXISTS (SELECT 1 FROM {dimension} WHERE {key} = {dimension_key} AND category < 25)""",
    "sort": "SELECT {key}, id FROM facts ORDER BY {key}, id",
    "top": f"SELECT {{key}}, {WIDE_COLUMNS} FROM facts ORDER BY {{key}} DESC, id LIMIT 100",
    "latest": f"""SELECT {{key}}, {WIDE_COLUMNS} FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY {{key}} ORDER BY event_time DESC, id) AS r FROM facts) AS numbered
        WHERE r = 1""",
}

# These use two key types only, because their cost is in the payload or the frame.
WIDE_QUERIES = {
    "wide_sort": f"SELECT {{key}}, {WIDE_COLUMNS} FROM facts ORDER BY {{key}}, id",
    "wide_join": f"""SELECT {WIDE_COLUMNS}, name
        FROM facts LEFT JOIN {{dimension}} ON {{key}} = {{dimension_key}} AND category < 40""",
    "wide_group": """SELECT {key}, MIN(note) AS a, MAX(note) AS b, AVG(score) AS c, SUM(amount) AS d,
        STDDEV_SAMP(score) AS e, COUNT(note) AS f FROM facts GROUP BY {key}""",
}
FRAMES = {
    "lag": "LAG(quantity) OVER (PARTITION BY {key} ORDER BY id)",
    "running": "SUM(quantity) OVER (PARTITION BY {key} ORDER BY id)",
    "moving": "MAX(quantity) OVER (PARTITION BY {key} ORDER BY id ROWS BETWEEN 100 PRECEDING AND CURRENT ROW)",
    "total": "SUM(quantity) OVER (PARTITION BY {key})",
}

H2O_QUERIES = [
    "SELECT id1, SUM(v1) AS v1 FROM measurements GROUP BY id1",
    "SELECT id1, id2, SUM(v1) AS v1 FROM measurements GROUP BY id1, id2",
    "SELECT id3, SUM(v1) AS v1, AVG(v3) AS v3 FROM measurements GROUP BY id3",
    "SELECT id4, AVG(v1) AS v1, AVG(v2) AS v2, AVG(v3) AS v3 FROM measurements GROUP BY id4",
    "SELECT id6, SUM(v1) AS v1, SUM(v2) AS v2, SUM(v3) AS v3 FROM measurements GROUP BY id6",
    "SELECT id4, id5, MEDIAN(v3) AS m, STDDEV_SAMP(v3) AS s FROM measurements GROUP BY id4, id5",
    "SELECT id3, MAX(v1) - MIN(v2) AS spread FROM measurements GROUP BY id3",
    """SELECT id6, v3 FROM (SELECT id6, v3, ROW_NUMBER() OVER (PARTITION BY id6 ORDER BY v3 DESC) AS r
        FROM measurements) AS numbered WHERE r <= 2""",
    "SELECT id2, id4, POWER(CORR(v1, v2), 2) AS r2 FROM measurements GROUP BY id2, id4",
    """SELECT id1, id2, id3, id4, id5, id6, SUM(v3) AS v3, COUNT(*) AS n
        FROM measurements GROUP BY id1, id2, id3, id4, id5, id6""",
]

CLICK_QUERIES = [
    "SELECT COUNT(*) AS n FROM hits WHERE engine_id <> 0",
    "SELECT SUM(engine_id) AS s, COUNT(*) AS n, AVG(width) AS w, MIN(hit_date) AS a, MAX(hit_date) AS b FROM hits",
    "SELECT COUNT(DISTINCT user_id) AS n FROM hits",
    "SELECT COUNT(DISTINCT phrase) AS n FROM hits",
    """SELECT region_id, SUM(engine_id) AS s, COUNT(*) AS n, AVG(width) AS w, COUNT(DISTINCT user_id) AS u
        FROM hits GROUP BY region_id ORDER BY n DESC, region_id LIMIT 10""",
    """SELECT phone_model, COUNT(DISTINCT user_id) AS u FROM hits WHERE phone_model <> ''
        GROUP BY phone_model ORDER BY u DESC, phone_model LIMIT 10""",
    "SELECT phrase, COUNT(*) AS n FROM hits WHERE phrase <> '' GROUP BY phrase ORDER BY n DESC, phrase LIMIT 10",
    "SELECT user_id, COUNT(*) AS n FROM hits GROUP BY user_id ORDER BY n DESC, user_id LIMIT 10",
    """SELECT user_id, EXTRACT(MINUTE FROM hit_time) AS m, phrase, COUNT(*) AS n FROM hits
        GROUP BY user_id, EXTRACT(MINUTE FROM hit_time), phrase ORDER BY n DESC, user_id, m, phrase LIMIT 10""",
    "SELECT COUNT(*) AS n FROM hits WHERE url LIKE '%site77%'",
    """SELECT phrase, MIN(url) AS u, MIN(title) AS t, COUNT(*) AS n, COUNT(DISTINCT user_id) AS users FROM hits
        WHERE title LIKE '%abc%' AND url NOT LIKE '%.example/news%' AND phrase <> ''
        GROUP BY phrase ORDER BY n DESC, phrase LIMIT 10""",
    "SELECT * FROM hits WHERE url LIKE '%site77%' ORDER BY hit_time, hit_id LIMIT 10",
    "SELECT phrase FROM hits WHERE phrase <> '' ORDER BY hit_time, phrase LIMIT 10",
    """SELECT site_id, AVG(LENGTH(url)) AS l, COUNT(*) AS n FROM hits WHERE url <> ''
        GROUP BY site_id HAVING COUNT(*) > 1000""",
    """SELECT REGEXP_EXTRACT(url, '^https?://(?:www[.])?([^/]+)/', 1) AS host, AVG(LENGTH(url)) AS l, MIN(url) AS u
        FROM hits GROUP BY 1 HAVING COUNT(*) > 10000""",
    "SELECT " + ", ".join(f"SUM(width + {index}) AS s{index}" for index in range(90)) + " FROM hits",
    """SELECT hit_id, client_ip, COUNT(*) AS n, AVG(width) AS w FROM hits
        GROUP BY hit_id, client_ip ORDER BY n DESC, hit_id LIMIT 10""",
    "SELECT url, COUNT(*) AS n FROM hits GROUP BY url ORDER BY n DESC, url LIMIT 10",
    """SELECT client_ip, client_ip - 1 AS a, client_ip - 2 AS b, COUNT(*) AS n FROM hits
        GROUP BY client_ip, client_ip - 1, client_ip - 2 ORDER BY n DESC, client_ip LIMIT 10""",
    """SELECT title, COUNT(*) AS n FROM hits WHERE site_id = 62 AND hit_date >= DATE '2026-07-10'
        GROUP BY title ORDER BY n DESC, title LIMIT 10""",
    """SELECT DATE_TRUNC('minute', hit_time) AS m, COUNT(*) AS n FROM hits WHERE site_id < 100
        GROUP BY DATE_TRUNC('minute', hit_time)""",
]


def list_queries() -> dict[str, str]:
    frame_queries = {
        name: f"SELECT COUNT(*) AS n, SUM(w % 7) AS s FROM (SELECT {call} AS w FROM facts) AS windowed"
        for name, call in FRAMES.items()
    }
    queries = {}
    for templates, key_types in ((KEYED_QUERIES, list(KEY_TYPES)), (WIDE_QUERIES | frame_queries, ["sparse", "long"])):
        for operator, template in templates.items():
            for key_type in key_types:
                for distribution in DISTRIBUTIONS:
                    queries[f"{operator}_{key_type}_{distribution}"] = template.format(
                        key=f"{key_type}_{distribution}",
                        dimension=f"dimension_{distribution}",
                        dimension_key=f"{key_type}_key",
                    )
    for prefix, texts in (("h2o", H2O_QUERIES), ("click", CLICK_QUERIES)):
        queries |= {f"{prefix}_{index:02d}": text for index, text in enumerate(texts, start=1)}
    queries |= {f"scalar_{name}": f"SELECT MAX({text}) AS m FROM facts" for name, text in FACT_EXPRESSIONS.items()}
    return queries | read_named_queries(Path(__file__).with_name("reports.sql"))


def write_jobs(jobs_directory: Path) -> None:
    write_job_files(jobs_directory, list_queries())
