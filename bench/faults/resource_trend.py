"""Print the mean resource use per node in each quarter of a fault test, from its history.jsonl."""

import argparse
from pathlib import Path

import duckdb

QUERY = """
    SELECT split_part(node, '-', 1) AS role, quarter, count(DISTINCT pid) AS processes,
           round((max(time) - min(time)) / 60, 1) AS minutes, round(avg(rss_bytes) / 2 ** 20) AS rss_mib,
           round(max(peak_rss_bytes) / 2 ** 20) AS peak_rss_mib, round(avg(descriptor_count)) AS descriptors,
           round(avg(thread_count)) AS threads, round(avg(disk_bytes) / 2 ** 20) AS disk_mib
    FROM (SELECT *, ntile(4) OVER (ORDER BY time) AS quarter
          FROM read_json($path, columns = {
              type: 'TEXT', time: 'DOUBLE', node: 'TEXT', pid: 'INT', rss_bytes: 'BIGINT', peak_rss_bytes: 'BIGINT',
              descriptor_count: 'INT', thread_count: 'INT', disk_bytes: 'BIGINT'})
          WHERE type = 'sample')
    GROUP BY ALL ORDER BY ALL"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path)
    duckdb.sql(QUERY, params={"path": str(parser.parse_args().history)}).show(max_width=200)


if __name__ == "__main__":
    main()
