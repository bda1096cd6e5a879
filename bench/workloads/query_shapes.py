"""Write the tables and jobs of query_shapes.sql as a workload for the run scripts."""

import argparse
from pathlib import Path

import duckdb

from harness.workload import read_named_queries, write_job_files

WIDE_COLUMN_COUNT = 300


def define_tables(scale: float, seed: int) -> dict[str, str]:
    """Return the query of each table. Scale 1 has two million hits, 1% of them from one user."""

    def draw(stream: int, bound: int) -> str:
        return f"CAST(hash(hash(i) // 2 + {seed * 1000 + stream}) % {bound} AS BIGINT)"

    def count_rows(count: int) -> str:
        return f"range({int(count * scale)}) AS indexes(i)"

    user_count = int(100_000 * scale)
    os_name = f"['ios', 'android', 'web'][1 + {draw(1, 3)}]"
    wide_columns = ", ".join(f"{draw(index, 300)} AS c{index}" for index in range(WIDE_COLUMN_COUNT))
    return {
        "hits": f"""
            SELECT i AS id, IF({draw(2, 100)} = 0, 0, {draw(3, user_count)}) AS user_id,
              {draw(4, 10 * user_count)} AS referrer_id, {draw(5, 20 * user_count)} AS ip,
              TIMESTAMP '2026-03-01' + to_seconds({draw(6, 30 * 86_400)}) AS ts,
              CAST(200 + {draw(7, 5)} AS INT) AS status, {draw(8, 8000)} / 8 AS latency,
              'https://example.com/' || ['shop', 'news', 'help'][1 + {draw(9, 3)}] || '/' || {draw(10, 5000)}
                || '/?campaign=c' || {draw(11, 300)} || '&lang=en' AS url,
              CAST(to_json({{sku: 'S' || {draw(12, 90_000)}, note: md5(CAST(i AS VARCHAR)), quantity: {draw(13, 9)},
                device: {{os: {os_name}, version: {draw(14, 20)}}}}}) AS VARCHAR) AS payload,
              list_transform(range({draw(15, 6)}), n -> 'tag' || hash(i, n) % 500) AS tags,
              {{agent: md5(CAST(i AS VARCHAR)), os: {os_name}, width: {draw(16, 2000)}}} AS device
            FROM {count_rows(2_000_000)}""",
        "ip_ranges": f"""
            SELECT 100 * i AS first_ip, 100 * i + {draw(1, 100)} AS last_ip, 'c' || {draw(2, 200)} AS country
            FROM {count_rows(20_000)}""",
        "user_versions": f"""
            SELECT i // 3 AS user_id, CAST({draw(1, 5)} AS INT) AS tier,
              TIMESTAMP '2026-03-01' + to_days(CAST(i % 3 * 10 AS INT)) AS valid_from,
              valid_from + INTERVAL 10 DAYS AS valid_to
            FROM {count_rows(300_000)}""",
        "tiny_files": f"SELECT i AS n FROM {count_rows(500 * 2048)}",
        "wide": f"SELECT i AS id, {wide_columns} FROM {count_rows(30_000)}",
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    (arguments.out / "tables").mkdir(parents=True)
    for name, query in define_tables(arguments.scale, arguments.seed).items():
        layout = "ROW_GROUP_SIZE 2048, ROW_GROUPS_PER_FILE 1" if name == "tiny_files" else "FILE_SIZE_BYTES '64MB'"
        duckdb.execute(f"COPY ({query}) TO ? (FORMAT parquet, {layout})", [str(arguments.out / "tables" / name)])
    write_job_files(arguments.out / "jobs", read_named_queries(Path(__file__).with_suffix(".sql")))


if __name__ == "__main__":
    main()
