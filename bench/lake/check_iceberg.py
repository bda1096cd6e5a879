"""Run random statements on one Iceberg table from Willow, Spark and pyiceberg in turn.

Spark alone runs them on a second table. After each statement, every engine must read the same rows from the first table
as from the second. Run from bench/ as `python -m lake.check_iceberg`.
"""

import argparse
import json
import random
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

from engines.willow_cluster import WillowCluster
from lake.services import create_cluster, start_catalog, start_spark

VALUES = {
    "INT": "CAST(id * 7 % 23 AS INT)",
    "BIGINT": "id * 1000000007",
    "STRING": "concat('é', id % 11, repeat('x', CAST(id % 40 AS INT)))",
    "DOUBLE": "CAST(id AS DOUBLE) / 4",
    "BOOLEAN": "id % 2 = 0",
    "DECIMAL(9,2)": "CAST(id * 1.25 - 50 AS DECIMAL(9,2))",
    "DECIMAL(30,4)": "CAST(id * -123456789012.3456 AS DECIMAL(30,4))",
    "DATE": "DATE '1969-12-30' + CAST(id % 4 AS INT)",
    "TIMESTAMP": "timestamp_seconds(id * 4000 % 90000 - 40000)",
    "TIMESTAMP_NTZ": "CAST(timestamp_seconds(id * 900000) AS TIMESTAMP_NTZ)",
    "ARRAY<INT>": "array(CAST(id AS INT), NULL)",
    "MAP<STRING,BIGINT>": "map('k', id)",
    "STRUCT<a:INT,b:STRING>": "named_struct('a', CAST(id AS INT), 'b', 'text')",
}
FIXED_COLUMNS = {"id": "BIGINT", "day": "DATE", "ts": "TIMESTAMP", "s": "STRING", "amount": "DECIMAL(9,2)"}
PARTITION_FIELDS = ["day", "bucket(3, id)", "truncate(2, s)", "days(ts)", "bucket(2, s)", "truncate(5000, amount)"]
FILTERS = ["TRUE", "id >= 40", "day = '1970-01-01'", "s < 'é5'", "amount < 10.00", "id IN (3, 17, 60)", "s IS NULL"]


class StatementGenerator:
    """Generates statements in which `$t` stands for the table."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.columns = {**FIXED_COLUMNS, **{f"c{n}": self.random.choice(list(VALUES)) for n in range(4)}}
        self.partition_fields = self.random.sample(PARTITION_FIELDS, self.random.randrange(3))
        self.format_version = self.random.choice([2, 2, 3])
        self.name_count = len(self.columns)
        self.next_id = 0
        # An overwrite keeps the files of earlier specs, and engines differ in which of those they have rewritten.
        self.has_several_specs = False

    def create_rows(self) -> str:
        first = max(0, self.next_id - self.random.randrange(20))
        self.next_id = first + self.random.randrange(1, 50)
        values = [f"IF(id % 13 = {n}, NULL, {VALUES[t]}) AS {c}" for n, (c, t) in enumerate(self.columns.items())]
        return f"SELECT id, {', '.join(values[1:])} FROM range({first}, {self.next_id})"

    def create_table(self) -> str:
        mode = self.random.choice(["merge-on-read", "merge-on-read", "copy-on-write"])
        properties = [f"'write.{operation}.mode' = '{mode}'" for operation in ("delete", "update", "merge")]
        partitioning = f"PARTITIONED BY ({', '.join(self.partition_fields)})" if self.partition_fields else ""
        return (
            f"CREATE TABLE $t USING iceberg {partitioning} "
            f"TBLPROPERTIES ('format-version' = '{self.format_version}', {', '.join(properties)}) "
            f"AS {self.create_rows()}"
        )

    def change_schema(self) -> str:
        self.name_count += 1
        name = self.random.choice([n for n in ("c0", f"c{self.name_count}") if n not in self.columns])
        column = self.random.choice([c for c in self.columns if c not in FIXED_COLUMNS] or [""])
        action = self.random.choice(["add", "rename", "drop"]) if column else "add"
        if action == "add":
            self.columns[name] = self.random.choice(list(VALUES))
            return f"ALTER TABLE $t ADD COLUMN {name} {self.columns[name]}"
        if self.columns[column] == "INT":
            self.columns[column] = "BIGINT"
            return f"ALTER TABLE $t ALTER COLUMN {column} TYPE BIGINT"
        if action == "rename":
            self.columns = {name if c == column else c: t for c, t in self.columns.items()}
            return f"ALTER TABLE $t RENAME COLUMN {column} TO {name}"
        del self.columns[column]
        return f"ALTER TABLE $t DROP COLUMN {column}"

    def change_partitioning(self) -> str:
        self.has_several_specs = True
        field = self.random.choice(PARTITION_FIELDS)
        if field in self.partition_fields:
            self.partition_fields.remove(field)
            return f"ALTER TABLE $t DROP PARTITION FIELD {field}"
        self.partition_fields.append(field)
        return f"ALTER TABLE $t ADD PARTITION FIELD {field}"

    def create_statement(self) -> str:
        condition = f"id % 5 = {self.random.randrange(5)} AND {self.random.choice(FILTERS)}"
        merge = "MERGE INTO $t t USING ({}) u ON t.id = u.id WHEN MATCHED AND u.id % 3 = 0 THEN DELETE "
        return self.random.choice(
            [
                lambda: f"INSERT INTO $t {self.create_rows()}",
                lambda: f"INSERT INTO $t {self.create_rows()}",
                lambda: f"INSERT {'INTO' if self.has_several_specs else 'OVERWRITE'} $t {self.create_rows()}",
                lambda: f"DELETE FROM $t WHERE {condition}",
                lambda: f"UPDATE $t SET s = concat('u', id), day = day + 1 WHERE {condition}",
                lambda: (
                    merge.format(self.create_rows()) + "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
                ),
                lambda: "CALL lake.system.rewrite_data_files('$name')",
                lambda: "CALL lake.system.expire_snapshots('$name', TIMESTAMP '2999-01-01 00:00:00')",
                self.change_schema,
                self.change_partitioning,
            ]
        )()


class Checker:
    def __init__(self, willow: WillowCluster, spark: Any, pyiceberg_command: list[str]) -> None:
        self.willow = willow
        self.spark = spark
        self.pyiceberg_command = pyiceberg_command
        self.pyiceberg = self.start_pyiceberg()
        self.counts: Counter[str] = Counter()

    def start_pyiceberg(self) -> "subprocess.Popen[str]":
        """The process exits when this one closes its input."""
        return subprocess.Popen(self.pyiceberg_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def call_pyiceberg(self, **request: object) -> list[str]:
        assert self.pyiceberg.stdin is not None and self.pyiceberg.stdout is not None
        print(json.dumps(request), file=self.pyiceberg.stdin, flush=True)
        return list(json.loads(self.pyiceberg.stdout.readline()))

    def run_statement(self, engine: str, statement: str, name: str) -> None:
        sql = statement.replace("$t", f"lake.{name}").replace("$name", name)
        if engine == "spark":
            self.spark.sql(sql).collect()
        else:
            self.willow.query_rows(f"SET spark.sql.sources.partitionOverwriteMode = dynamic; {sql}")

    def compare_tables(self, generator: StatementGenerator, shared: str, reference: str) -> None:
        row_filter = generator.random.choice(["TRUE", generator.random.choice(FILTERS)])
        texts = ", ".join(f"CAST({column} AS STRING)" for column in generator.columns)
        query = f"SELECT {texts} FROM lake.$t WHERE {row_filter}"
        expected = Counter(tuple(row) for row in self.spark.sql(query.replace("$t", reference)).collect())
        for engine, rows in (
            ("Spark", self.spark.sql(query.replace("$t", shared)).collect()),
            ("Willow", self.willow.query_rows(query.replace("$t", shared))),
        ):
            actual = Counter(tuple(row) for row in rows)
            assert actual == expected, f"{engine}, {row_filter}: extra {actual - expected}, missing {expected - actual}"
        omits_maps = False
        try:
            reference_rows = self.call_pyiceberg(table=reference, filter=row_filter)
        except json.JSONDecodeError:
            # pyarrow aborts on some tables with a map column. Willow never wrote to this one.
            self.counts["pyiceberg comparisons without map columns"] += 1
            self.pyiceberg = self.start_pyiceberg()
            omits_maps = True
            reference_rows = self.call_pyiceberg(table=reference, filter=row_filter, omits_maps=True)
        shared_rows = self.call_pyiceberg(table=shared, filter=row_filter, omits_maps=omits_maps)
        assert shared_rows == reference_rows and len(shared_rows) == expected.total(), f"pyiceberg, {row_filter}"
        self.counts["compared rows"] += expected.total()

    def check_sequence(self, seed: int, statement_count: int) -> None:
        generator = StatementGenerator(seed)
        shared, reference = f"db.shared_{seed}", f"db.reference_{seed}"
        for step in range(statement_count):
            engine = generator.random.choice(["willow", "willow", "spark"])
            # pyiceberg writes only format version 2, and transforms only with a native extension.
            if step > 0 and generator.format_version == 2 and not generator.partition_fields and step % 3 == 0:
                engine, statement = "pyiceberg", "APPEND"
                for table in (shared, reference):
                    self.call_pyiceberg(table=table, filter="TRUE", append=[1000 + step, 2000 + step])
            else:
                statement = generator.create_statement() if step > 0 else generator.create_table()
                self.run_statement("spark", statement, reference)
                self.run_statement(engine, statement, shared)
            print(f"seed {seed}, {engine}: {statement[:100]}", flush=True)
            self.counts[f"{engine} {statement.split()[0]}"] += 1
            self.compare_tables(generator, shared, reference)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="an empty scratch directory")
    parser.add_argument("--runtime-jar", type=Path, required=True, help="iceberg-spark-runtime")
    parser.add_argument("--pyiceberg-python", type=Path, required=True, help="an interpreter with pyiceberg")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=10)
    parser.add_argument("--statements", type=int, default=20)
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    settings = {
        "spark.master": "local[2]",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.sources.partitionOverwriteMode": "dynamic",
    }
    with (
        start_catalog(directory / "warehouse") as uri,
        create_cluster(directory, uri, 256, 1) as willow,
        start_spark(uri, arguments.runtime_jar, settings) as spark,
    ):
        client = str(Path(__file__).with_name("pyiceberg_client.py"))
        checker = Checker(willow, spark, [str(arguments.pyiceberg_python), "-P", client, uri])
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.seeds):
            checker.check_sequence(seed, arguments.statements)
    print(json.dumps(checker.counts, sort_keys=True))


if __name__ == "__main__":
    main()
