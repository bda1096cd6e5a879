import unittest

import duckdb

from verification.digests import DUCKDB, Digest, add_digests, are_digests_equal, compute_digest

ROWS = ["1, 'a', '2026-03-01 10:00:00', 0.5", "2, NULL, '2026-03-01 11:00:00', 1.5"]


def digest_rows(rows: list[str]) -> Digest:
    with duckdb.connect() as connection:
        connection.execute("CREATE TABLE output (id BIGINT, name VARCHAR, event_time TIMESTAMP, score DOUBLE)")
        for row in rows:
            connection.execute(f"INSERT INTO output VALUES ({row})")
        return compute_digest(lambda sql: connection.execute(sql).fetchall(), "output", DUCKDB)


class DigestTest(unittest.TestCase):
    def test_ignores_row_order_and_rounding(self) -> None:
        rows = [ROWS[1], ROWS[0].replace("0.5", "0.5000000000001")]
        self.assertTrue(are_digests_equal(digest_rows(ROWS), digest_rows(rows)))

    def test_adds_digests_of_parts(self) -> None:
        self.assertTrue(are_digests_equal(digest_rows(ROWS), add_digests([digest_rows([row]) for row in ROWS])))

    def test_detects_wrong_rows(self) -> None:
        cases = {
            "no rows": [],
            "duplicate row": [ROWS[0], ROWS[0]],
            "empty string for NULL": [ROWS[0], ROWS[1].replace("NULL", "''")],
            "other microsecond": [ROWS[0].replace("10:00:00", "10:00:00.000001"), ROWS[1]],
            "swapped DOUBLE values": [ROWS[0].replace("0.5", "1.5"), ROWS[1].replace("1.5", "0.5")],
        }
        for name, rows in cases.items():
            with self.subTest(name):
                self.assertFalse(are_digests_equal(digest_rows(ROWS), digest_rows(rows)))
