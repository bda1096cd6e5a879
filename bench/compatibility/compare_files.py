"""Compare Willow with a local Spark on random directory layouts, files that Spark writes, and dirty text.

Each case is a function of its seed. Both engines run the same statements, and the column names, the types and the
sorted rows must be equal. A refusal where Spark has rows is reported too, with its message.

    python -m compatibility.compare_files --launcher ../bin/willow --directory NEW_DIRECTORY --cases 300 --seed 1
"""

import argparse
import json
import random
import shutil
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from pyspark.sql import SparkSession

from engines.willow_cluster import ClusterSettings, WillowCluster
from faults.history import History
from faults.rest_client import RefusedError, RestClient

COLUMN_VALUES = {
    "INT": ["0", "-7", "2147483647", "12"],
    "BIGINT": ["1", "5000000000", "-9223372036854775807"],
    "DOUBLE": ["1.5", "2026.0", "1.0E20", "'NaN'", "'-Infinity'"],
    "DECIMAL(22,0)": ["99999999999999999999", "100000000000000000000", "5"],
    "DECIMAL(9,2)": ["1.50", "-0.05", "1234567.89"],
    "BOOLEAN": ["true", "false"],
    "DATE": ["'2026-03-01'", "'1969-12-31'", "'9999-12-31'"],
    "TIMESTAMP": ["'2026-03-01 10:00:00'", "'2026-03-02 00:00:00'", "'1999-12-31 23:59:59.123'"],
    "STRING": ["'a'", "''", "'a b/c=d%'", "'Köln'", "'007'", "'x,\"y\"'", "'a\\\\b'", "' c '", "'2026-03-01'", "'1.5'"],
}
NESTED_VALUES = {
    "ARRAY<INT>": ["array(1, NULL)", "array()"],
    "STRUCT<z: STRING, a: ARRAY<DOUBLE>>": ["struct('q', array(1.5))", "struct(NULL, NULL)"],
    "MAP<STRING, INT>": ["map('k', 1)", "map('b', NULL, 'a', 2)"],
}
CODECS = {
    "parquet": ["snappy", "zstd", "gzip", "none"],
    "csv": ["none", "gzip", "bzip2", "deflate", "snappy", "lz4"],
    "json": ["none", "gzip", "bzip2", "deflate", "snappy", "lz4"],
}
CSV_FIELDS = [
    *("1", "-2", "+3", " 4", "007", "1.5", "1e3", "5000000000", "123456789012345678901", "NaN", "Inf", "true", "TRUE"),
    *("", '""', "x", '"a,b"', '"a\\"b"', '"a""b"', 'a"b', '"open', "NULL", "\\N", "#c", "é"),
    *("2026-03-01", "2026-3-1", "2026-03-01 10:00:00", "2026-03-01T10:00:00.5+02:00", "01/02/2026"),
]
JSON_VALUES = [
    *("1", "-2", "1.50", "1e3", "5000000000", "123456789012345678901", "true", "null", '"12"', '""', '"x"', '"NaN"'),
    *('"2026-03-01"', '"2026-03-01T10:00:00-05:00"', "[1, 2]", "[]", '[1, "x"]', "{}", '{"a": 1}', '{"b": [1.5]}'),
    *('{"a": "x", "b": []}', "'q'"),
]
CSV_OPTIONS = {
    "header": ["true"],
    "mode": ["DROPMALFORMED", "FAILFAST"],
    "nullValue": ["NULL", "x"],
    "escape": ['"'],
    "quote": [""],
    "comment": ["#"],
    "ignoreLeadingWhiteSpace": ["true"],
    "dateFormat": ["dd/MM/yyyy"],
    "multiLine": ["true"],
}


@dataclass
class Case:
    """`statements` define the table `t`, which `attach_options` instead attaches if it is not None."""

    statements: list[str]
    attach_options: dict[str, str] | None = None
    filters: list[str] = field(default_factory=list)
    spark_statements: list[str] | None = None


def format_options(options: dict[str, str]) -> str:
    return ", ".join(f"{name} '{value}'" for name, value in options.items())


def generate_query(generator: random.Random, columns: dict[str, str]) -> str:
    values = COLUMN_VALUES | NESTED_VALUES
    rows = [
        ", ".join(
            f"CAST({generator.choice([*values[column_type], 'NULL'])} AS {column_type}) AS {name}"
            for name, column_type in columns.items()
        )
        for _ in range(generator.randint(1, 6))
    ]
    return " UNION ALL ".join(f"SELECT {index} AS id, {row}" for index, row in enumerate(rows))


def choose_columns(generator: random.Random, prefix: str, count: int, has_nested: bool = False) -> dict[str, str]:
    types = list(COLUMN_VALUES | NESTED_VALUES if has_nested else COLUMN_VALUES)
    return {f"{prefix}{index}": generator.choice(types) for index in range(count)}


def format_columns(columns: dict[str, str]) -> str:
    return ", ".join(f"{name} {column_type}" for name, column_type in columns.items())


def add_other_files(generator: random.Random, directory: Path, has_subdirectories: bool) -> None:
    """Add copies of a data file under names that may or may not be table data."""
    files = sorted(directory.rglob("part-*"))
    for _ in range(generator.randint(0, 3)):
        source = generator.choice(files)
        names = [f"_{source.name}", f".{source.name}", f"{source.name}._COPYING_", f"_temporary/0/{source.name}"]
        names += [f"copy-{source.name}", *([f"backup/{source.name}"] if has_subdirectories else [])]
        target = source.parent / generator.choice(names)
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, target)
        (source.parent / generator.choice(["_SUCCESS", "_z_$folder$"])).touch()


def generate_spark_output(generator: random.Random, spark: SparkSession, directory: Path) -> Case:
    """Spark writes a table, which is then read by path, by pattern, declared or attached."""
    file_format = generator.choice(list(CODECS))
    columns = choose_columns(generator, "c", generator.randint(1, 4), has_nested=file_format != "csv")
    partitions = choose_columns(generator, "p", generator.choice([0, 1, 1, 2]))
    options = {"header": "true"} if file_format == "csv" else {}
    writer = spark.sql(generate_query(generator, columns | partitions)).coalesce(2).write.format(file_format)
    writer = writer.options(compression=generator.choice(CODECS[file_format]), **options)
    writer.partitionBy(*partitions).save(str(directory))
    access = generator.choice(["path", "pattern", "declared", "declared", *(["attach"] * (file_format != "csv"))])
    add_other_files(generator, directory, has_subdirectories=access != "attach" and not partitions)
    filters = [f"{name} IS NULL" for name in partitions]
    if access == "declared":
        filters += [
            f"{name} >= CAST({generator.choice(COLUMN_VALUES[column_type])} AS {column_type})"
            for name, column_type in partitions.items()
        ]
        statement = f"CREATE TABLE t (id INT, {format_columns(columns | partitions)}) USING {file_format}"
        statement += f" OPTIONS ({format_options(options)})" if options else ""
        statement += f" PARTITIONED BY ({', '.join(partitions)})" if partitions else ""
        repair = ["MSCK REPAIR TABLE t"] if partitions else []
        return Case([f"{statement} LOCATION '{directory}'", *repair], None, filters)
    options |= {"path": str(directory)} | ({"inferSchema": "true"} if file_format == "csv" else {})
    if access == "pattern":
        options |= {"path": f"{directory}/{'p0=*' if partitions else 'part-*'}", "basePath": str(directory)}
    statement = f"CREATE OR REPLACE TEMPORARY VIEW t USING {file_format} OPTIONS ({format_options(options)})"
    return Case([statement], {} if access == "attach" else None, filters)


def generate_dirty_csv(generator: random.Random, _: SparkSession, directory: Path) -> Case:
    columns = choose_columns(generator, "c", generator.randint(2, 4))
    lines = [
        ",".join(generator.choices(CSV_FIELDS, k=len(columns) + generator.choice([0, 0, 0, 0, -1, 1])))
        for _ in range(generator.randint(2, 8))
    ]
    directory.mkdir()
    (directory / "a.csv").write_text(generator.choice(["\n", "\r\n"]).join(lines) + "\n", newline="")
    options = {name: generator.choice(values) for name, values in CSV_OPTIONS.items() if generator.random() < 0.15}
    if generator.random() < 0.3 and "multiLine" not in options:
        columns["_corrupt_record"] = "STRING"
    options["path"] = str(directory)
    return Case([f"CREATE TABLE t ({format_columns(columns)}) USING csv OPTIONS ({format_options(options)})"])


def generate_dirty_json(generator: random.Random, _: SparkSession, directory: Path) -> Case:
    columns = choose_columns(generator, "c", generator.randint(1, 3), has_nested=True)
    pools = {name: generator.sample(JSON_VALUES, 2) for name in columns}
    lines = []
    for index in range(generator.randint(2, 6)):
        members = [f'"{name}": {generator.choice(pool)}' for name, pool in pools.items() if generator.random() < 0.9]
        line = "{" + ", ".join([f'"id": {index}', *members]) + "}"
        lines.append(line if index == 0 else generator.choice([*[line] * 12, line[:-1], "", f"[{line}, {line}]"]))
    directory.mkdir()
    (directory / "a.json").write_text("\n".join(lines))
    options = {"path": str(directory), "mode": generator.choice(["PERMISSIVE", "PERMISSIVE", "DROPMALFORMED"])}
    schema = f"(id INT, {format_columns(columns)})" if generator.random() < 0.5 else ""
    return Case([f"CREATE TABLE t {schema} USING json OPTIONS ({format_options(options)})"])


def generate_writes(generator: random.Random, _: SparkSession, directory: Path) -> Case:
    """Each engine writes a directory of its own with the same statements."""
    partitions = choose_columns(generator, "p", generator.randint(0, 2))
    columns = choose_columns(generator, "c", 2, has_nested=True) | partitions
    partitioning = f"PARTITIONED BY ({', '.join(partitions)})" if partitions else ""
    statements = [f"CREATE TABLE t USING parquet {partitioning} LOCATION '{directory}' AS "]
    statements[0] += generate_query(generator, columns)
    for _index in range(generator.randint(1, 3)):
        mode = generator.choice(["static", "dynamic"])
        statements.append(f"SET spark.sql.sources.partitionOverwriteMode={mode}")
        statements.append(f"INSERT {generator.choice(['INTO', 'OVERWRITE'])} t {generate_query(generator, columns)}")
    spark_statements = [statement.replace(f"'{directory}'", f"'{directory}-spark'") for statement in statements]
    # Spark must find the same rows in Willow's files.
    location = f"{partitioning} LOCATION '{directory}'"
    spark_statements += [
        "CREATE OR REPLACE TEMPORARY VIEW own AS SELECT to_json(struct(*)) AS r FROM t",
        f"CREATE TABLE other (id INT, {format_columns(columns)}) USING parquet {location}",
        *(["MSCK REPAIR TABLE other"] if partitions else []),
        "SELECT assert_true((SELECT sort_array(collect_list(r)) FROM own)"
        " = (SELECT sort_array(collect_list(to_json(struct(*)))) FROM other))",
    ]
    return Case(statements, spark_statements=spark_statements)


GENERATORS: list[Callable[[random.Random, SparkSession, Path], Case]] = [
    generate_spark_output,
    generate_spark_output,
    generate_dirty_csv,
    generate_dirty_json,
    generate_writes,
]


def build_queries(case: Case, names: list[str]) -> list[str]:
    # Willow has no VOID, which Spark infers for a partition column with only NULLs.
    values = ", ".join(f"replace(typeof(`{name}`), 'void', 'string'), CAST(`{name}` AS STRING)" for name in names)
    return [f"SELECT {values} FROM t WHERE {condition}" for condition in ["true", *case.filters]]


def sort_rows(rows: list[Any]) -> list[str]:
    return sorted(json.dumps(list(row)) for row in rows)


def run_spark(spark: SparkSession, case: Case) -> tuple[list[str], list[list[str]]] | str:
    """Return the column names and each query's rows, or the error."""
    try:
        for statement in case.spark_statements or case.statements:
            spark.sql(statement).collect()
        names = spark.table("t").columns
        return names, [sort_rows(spark.sql(query).collect()) for query in build_queries(case, names)]
    except Exception as error:
        return str(error)[:300]
    finally:
        for name in ("t", "other"):
            spark.catalog.dropTempView(name)
            spark.sql(f"DROP TABLE IF EXISTS {name}")


def run_willow(client: RestClient, case: Case, directory: Path) -> tuple[list[str], list[list[str]]] | str:
    try:
        client.execute_sql("DROP TABLE IF EXISTS t")
        prefix = ""
        if case.attach_options is not None:
            source = {"id": str(directory), "name": "t", "path": str(directory), "options": case.attach_options}
            client.send_request("attachments", source)
        elif "TEMPORARY" in case.statements[0]:
            prefix = case.statements[0] + "; "
        else:
            client.execute_sql("; ".join(case.statements))
        header = client.execute_sql(f"{prefix}SELECT * FROM t LIMIT 0", reader=lambda body: json.loads(body.readline()))
        names = [column["name"] for column in header]
        return names, [sort_rows(client.execute_sql(prefix + query)) for query in build_queries(case, names)]
    except RefusedError as error:
        return str(error)[-300:]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", type=Path, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory; it keeps the differing cases")
    parser.add_argument("--cases", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1, help="the seed of the first case")
    arguments = parser.parse_args()
    root = arguments.directory.resolve()
    (root / "cases").mkdir(parents=True)
    spark = (
        SparkSession.builder.master("local[2]")
        .config("spark.ui.enabled", "false")
        .config("spark.ui.showConsoleProgress", "false")
        .config("spark.sql.session.timeZone", "UTC")
        .config("spark.sql.shuffle.partitions", 1)
        .config("spark.sql.parquet.mergeSchema", "true")
        .config("spark.sql.warehouse.dir", str(root / "warehouse"))
        .getOrCreate()
    )
    spark.sparkContext.setLogLevel("OFF")
    outcomes: Counter[str] = Counter()
    settings = ClusterSettings(worker_count=2, worker_memory_mib=256, worker_core_count=1, coordinator_count=1)
    with WillowCluster(arguments.launcher, root / "cluster", settings, [root / "cases"]) as cluster:
        client = RestClient(cluster.directory, History(root / "history.jsonl"))
        for seed in range(arguments.seed, arguments.seed + arguments.cases):
            directory = root / "cases" / f"case-{seed}"
            case = GENERATORS[seed % len(GENERATORS)](random.Random(seed), spark, directory)
            actual = run_willow(client, case, directory)
            expected = run_spark(spark, case)
            if isinstance(actual, str):
                outcome = "both fail" if isinstance(expected, str) else "refused"
            else:
                outcome = "same" if actual == expected else "only Spark fails" if isinstance(expected, str) else "wrong"
            outcomes[outcome] += 1
            if outcome in ("same", "both fail"):
                shutil.rmtree(directory, ignore_errors=True)
            else:
                print(json.dumps({"seed": seed, "outcome": outcome, **vars(case), "spark": expected, "willow": actual}))
    spark.stop()
    print(json.dumps(outcomes))
    return 1 if outcomes["wrong"] or outcomes["refused"] else 0


if __name__ == "__main__":
    sys.exit(main())
