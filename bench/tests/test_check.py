"""Tests that check.py accepts equivalent outputs and rejects corrupted outputs."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import duckdb

from check import check_outputs

SOURCE_QUERY = """
    SELECT i AS id, CAST(i % 7 AS INTEGER) AS bucket, CASE WHEN i % 10 > 0 THEN 'name-' || i END AS name,
        CAST(i * 0.25 AS DECIMAL(12, 2)) AS amount, i / 3 AS ratio, i % 2 = 0 AS is_even,
        DATE '2026-03-01' + CAST(i AS INTEGER) AS created_date,
        TIMESTAMP '2026-03-01' + to_seconds(i) AS created_time
    FROM range(1000) AS indexes(i)"""


def build_replacement(column: str, expression: str, row_id: int = 501) -> str:
    return f"SELECT * REPLACE (CASE WHEN id = {row_id} THEN {expression} ELSE {column} END AS {column}) FROM source"


EQUIVALENT_OUTPUTS = {
    "identical": "FROM source",
    "reversed rows": "FROM source ORDER BY id DESC",
    "integer widths": "SELECT * REPLACE (id::DECIMAL(38, 0) AS id, bucket::BIGINT AS bucket) FROM source",
    "decimal scales": "SELECT * REPLACE (amount::DECIMAL(30, 6) AS amount, id::DECIMAL(9, 2) AS id) FROM source",
    "UTC flag": "SELECT * REPLACE (created_time AT TIME ZONE 'UTC' AS created_time) FROM source",
    "decimal quotient": "SELECT * REPLACE (ratio::DECIMAL(20, 6) AS ratio) FROM source",
    "rounding error": "SELECT * REPLACE (ratio * (1 + 1e-12) AS ratio) FROM source",
}

CORRUPTED_OUTPUTS = {
    "no rows": "FROM source LIMIT 0",
    "missing row": "FROM source WHERE id <> 5",
    "duplicate row": "FROM source UNION ALL FROM source WHERE id = 5",
    "row replaced by a duplicate": "FROM source WHERE id <> 5 UNION ALL FROM source WHERE id = 6",
    "missing column": "SELECT * EXCLUDE (bucket) FROM source",
    "renamed column": "SELECT * RENAME (bucket AS other) FROM source",
    "integer as string": "SELECT * REPLACE (id::VARCHAR AS id) FROM source",
    "integer": build_replacement("bucket", "bucket + 1"),
    "string": build_replacement("name", "name || ' '"),
    "NULL as empty string": build_replacement("name", "''", row_id=500),
    "decimal": build_replacement("amount", "amount + 0.01"),
    "decimal point": build_replacement("amount", "amount * 10", row_id=40),
    "boolean": build_replacement("is_even", "true"),
    "date": build_replacement("created_date", "created_date + 1"),
    "timestamp": build_replacement("created_time", "created_time + INTERVAL 1 MICROSECOND"),
    "double": build_replacement("ratio", "ratio * (1 + 1e-8)"),
    "decimal quotient": "SELECT * REPLACE (ratio::DECIMAL(20, 3) AS ratio) FROM source",
    "double as NULL": build_replacement("ratio", "NULL"),
    "double as NaN": build_replacement("ratio", "'NaN'::DOUBLE"),
    "integers swapped between rows": "SELECT * REPLACE (CASE WHEN id < 2 THEN 1 - id ELSE id END AS id) FROM source",
    "doubles swapped between rows": "SELECT * REPLACE ((999 - id) / 3 AS ratio) FROM source",
}


def write_parquet(directory: Path, query: str, file_name: str = "part-0.parquet") -> None:
    directory.mkdir(parents=True, exist_ok=True)
    with duckdb.connect() as connection:
        connection.execute(f"CREATE VIEW source AS {SOURCE_QUERY}")
        connection.sql(query).write_parquet(str(directory / file_name))


class CheckTest(unittest.TestCase):
    def setUp(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.workload_directory = root / "workload"
        self.output_directory = root / "outputs"
        self.job_directory = self.output_directory / "result"
        write_parquet(self.workload_directory / "tables" / "source", "FROM source")
        (self.workload_directory / "jobs").mkdir()
        self.write_job("SELECT * FROM source ORDER BY id")

    def write_job(self, query: str) -> None:
        (self.workload_directory / "jobs" / "result.sql").write_text(f"CREATE TABLE result AS {query};\n")

    def find_mismatch(self, check_order: bool = False) -> str | None:
        return check_outputs(self.workload_directory, self.output_directory, check_order)["result"]

    def run_command(self) -> int:
        command = [sys.executable, Path(__file__).parents[1] / "check.py"]
        options = ["--workload", self.workload_directory, "--outputs", self.output_directory]
        return subprocess.run([*map(str, command), *map(str, options)], capture_output=True).returncode

    def test_accepts_equivalent_outputs(self) -> None:
        for description, query in EQUIVALENT_OUTPUTS.items():
            with self.subTest(description):
                write_parquet(self.job_directory, query)
                self.assertIsNone(self.find_mismatch())

    def test_rejects_corrupted_outputs(self) -> None:
        for description, query in CORRUPTED_OUTPUTS.items():
            with self.subTest(description):
                write_parquet(self.job_directory, query)
                self.assertRegex(self.find_mismatch() or "", "^expected|exceed the tolerance")

    def test_compares_every_column_of_a_wide_output(self) -> None:
        def build_query(offsets: list[int]) -> str:
            return (
                f"SELECT {', '.join(f'id + {offset} AS c{index}' for index, offset in enumerate(offsets))} FROM source"
            )

        self.write_job(build_query(list(range(1024))))
        write_parquet(self.job_directory, build_query(list(range(1024))))
        self.assertIsNone(self.find_mismatch())
        for first, second in [(0, 1), (1, 2), (0, 512), (1022, 1023)]:
            with self.subTest(f"columns {first} and {second} swapped"):
                offsets = list(range(1024))
                offsets[first], offsets[second] = second, first
                write_parquet(self.job_directory, build_query(offsets))
                self.assertRegex(self.find_mismatch() or "", "^expected digest")

    def test_rejects_truncated_file(self) -> None:
        write_parquet(self.job_directory, "FROM source")
        path = self.job_directory / "part-0.parquet"
        path.write_bytes(path.read_bytes()[:-100])
        self.assertRegex(self.find_mismatch() or "", "^unreadable output")

    def test_checks_order_across_files(self) -> None:
        write_parquet(self.job_directory, "FROM source WHERE id < 300", "part-1.parquet")
        write_parquet(self.job_directory, "FROM source WHERE id >= 300", "part-2.parquet")
        self.assertIsNone(self.find_mismatch(check_order=True))
        (self.job_directory / "part-2.parquet").rename(self.job_directory / "part-0.parquet")
        self.assertRegex(self.find_mismatch(check_order=True) or "", "^rows are not ordered")

    def test_recomputes_reference_when_job_or_table_changes(self) -> None:
        write_parquet(self.job_directory, "FROM source")
        self.assertIsNone(self.find_mismatch())
        self.write_job("SELECT * FROM source WHERE id < 10")
        self.assertEqual(self.find_mismatch(), "expected 10 rows, got 1000")
        write_parquet(self.workload_directory / "tables" / "source", "FROM source WHERE id < 5")
        self.assertEqual(self.find_mismatch(), "expected 5 rows, got 1000")

    def test_exit_status_is_zero_only_for_correct_output(self) -> None:
        self.assertEqual(self.run_command(), 1)
        write_parquet(self.job_directory, "FROM source")
        self.assertEqual(self.run_command(), 0)
        write_parquet(self.job_directory, CORRUPTED_OUTPUTS["decimal"])
        self.assertEqual(self.run_command(), 1)


if __name__ == "__main__":
    unittest.main()
