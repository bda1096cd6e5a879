"""Run the queries of Spark's own SQL tests on Willow, and print those with other rows.

The recorded rows have test-only spellings, such as sorted map entries. So a query whose text differs runs again on a
local Spark, and only a difference from that is printed. journal/spark-golden-files.md explains those that remain.

    unzip spark-sql_2.13-4.1.2-tests.jar 'sql-tests/*'
    PYTHONPATH=bench python -m compatibility.compare_golden_files --launcher bin/willow --tests DIR --directory NEW
"""

import argparse
import json
import re
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from pyspark.errors import PySparkException
from pyspark.sql import SparkSession

from engines.willow_cluster import ClusterClient, ClusterSettings, WillowCluster

ENTRY = re.compile(r"(?s)-- !query\n(.*?)\n-- !query schema\n.*?\n-- !query output\n(.*?)(?=\n\n-- !query\n|\Z)")
QUERY = re.compile(r"(?is)\s*(\(|select|values|table|(with|from)(?!.*\binsert\b))")
INSPECTION = re.compile(r"(?is)\s*(explain|desc|show)")
SESSION_STATEMENT = re.compile(
    r"(?is)\s*(set|reset|use|declare|create\s+(or\s+replace\s+)?(global\s+)?temp|drop\s+(view|temporary))"
)
FRACTION = re.compile(r"(?<![\w:.])-?\d+(\.\d+(e[+-]?\d+)?|e[+-]?\d+)(?![\w.])")
# These need Python, Scala or features that are refused as a whole.
SKIPPED_FILE = re.compile(r"/(udf|udaf|udtf|st-|thetas|kll|hll|collat|variant|execute|listagg-coll|time\.sql)")


def normalize_rows(rows: Iterable[str]) -> Counter[str]:
    """Ignore row order, quoting and the digits of a fraction after the eleventh."""
    lines = (
        FRACTION.sub(lambda match: f"{float(match[0]):.11g}", line) for line in "\n".join(rows).lower().split("\n")
    )
    return Counter(filter(None, (re.sub(r'["\s\\]', "", line) for line in lines)))


def format_row(row: list[object]) -> str:
    return "\t".join(value if isinstance(value, str) else json.dumps(value, ensure_ascii=False) for value in row)


def list_settings(name: str, source: str) -> list[str]:
    settings = ["spark.sql.session.timeZone=America/Los_Angeles", "spark.sql.sources.partitionOverwriteMode=static"]
    settings += ["spark.sql.ansi.enabled=false"] * name.startswith("nonansi")
    settings += ["spark.sql.timestampType=TIMESTAMP_NTZ"] * name.startswith("timestampNTZ")
    for line in re.findall(r"(?m)^--SET (.*)", source):
        settings += re.split(",(?=spark)", line)
    return [f"SET {setting}" for setting in settings]


class FileRun:
    """The statements of one file. Spark replays them only up to the last query that it has to decide."""

    def __init__(self, cluster: ClusterClient, spark: SparkSession, database: str) -> None:
        self.cluster = cluster
        self.spark = spark.newSession()
        self.prefix = f"USE {database};"
        self.pending_statements = [f"CREATE DATABASE {database}", f"USE {database}"]
        self.has_refused_change = False

    def apply_statement(self, statement: str) -> None:
        self.pending_statements.append(statement)
        is_session_statement = SESSION_STATEMENT.match(statement) is not None
        try:
            self.cluster.query_rows(self.prefix + statement + "\n;SELECT 1" * is_session_statement)
        except RuntimeError:
            self.has_refused_change = True
            return
        dropped_view = re.match(r"(?is)\s*drop\s+view.*\s(\S+)", statement)
        if is_session_statement and (not dropped_view or f"view {dropped_view[1].lower()}" in self.prefix.lower()):
            self.prefix += f"{statement}\n;"

    def query_spark(self, query: str) -> list[str]:
        for statement in self.pending_statements:
            with suppress(PySparkException):
                self.spark.sql(statement)
        self.pending_statements.clear()
        try:
            result = self.spark.sql(query)
            numbered = result.toDF(*(f"c{index}" for index in range(len(result.columns))))
            return [row[0] for row in numbered.selectExpr("CAST(struct(*) AS STRING)").collect()]
        except PySparkException as error:
            return [str(error)]

    def compare_query(self, query: str, recorded: str | None) -> tuple[str, str]:
        """Return the outcome and the differing rows. `recorded` is None if Spark fails."""
        try:
            rows = self.cluster.query_rows(self.prefix + query)
            if recorded is None:
                return "only Spark fails", ""
            if normalize_rows(map(format_row, rows)) == normalize_rows([recorded]):
                return "same", ""
            texts = self.cluster.query_rows(f"{self.prefix}SELECT CAST(struct(*) AS STRING) FROM ({query}\n)")
        except RuntimeError:
            return "both fail" if recorded is None else "refused", ""
        actual, expected = normalize_rows(row[0] for row in texts), normalize_rows(self.query_spark(query))
        if actual == expected:
            return "same as a local Spark", ""
        outcome = "different after a refused statement" if self.has_refused_change else "different"
        return outcome, f"Spark has {list(expected - actual)[:3]} and Willow {list(actual - expected)[:3]}"


def compare_file(run: FileRun, tests: Path, name: str) -> Counter[str]:
    for setting in list_settings(name, (tests / "inputs" / name).read_text()):
        run.apply_statement(setting)
    outcomes: Counter[str] = Counter()
    for statement, output in ENTRY.findall((tests / "results" / f"{name}.out").read_text(errors="replace")):
        recorded = None if output.startswith(("org.apache", "java.")) else output
        if QUERY.match(statement):
            outcome, difference = run.compare_query(statement, recorded)
            outcomes[outcome] += 1
            if difference:
                print(f"{outcome}: {name}: {' '.join(statement.split())[:300]}: {difference[:300]}", flush=True)
        elif recorded is not None and not INSPECTION.match(statement):
            run.apply_statement(statement)
    return outcomes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", type=Path, required=True)
    parser.add_argument("--tests", type=Path, required=True, help="the directory sql-tests")
    parser.add_argument("--directory", type=Path, required=True, help="a new directory")
    arguments = parser.parse_args()
    root, tests = arguments.directory.resolve(), arguments.tests
    names = [str(path.relative_to(tests / "inputs")) for path in sorted((tests / "inputs").rglob("*.sql"))]
    names = [
        name for name in names if (tests / "results" / f"{name}.out").exists() and not SKIPPED_FILE.search(f"/{name}")
    ]
    spark = (
        SparkSession.builder.master("local[2]")
        .config("spark.ui.enabled", "false")
        .config("spark.ui.showConsoleProgress", "false")
        .config("spark.sql.shuffle.partitions", 1)
        .config("spark.sql.warehouse.dir", str(root / "warehouse"))
        .getOrCreate()
    )
    spark.sparkContext.setLogLevel("OFF")
    settings = ClusterSettings(worker_count=2, worker_memory_mib=512, worker_core_count=2, coordinator_count=1)
    with WillowCluster(arguments.launcher, root / "cluster", settings, []) as cluster, ThreadPoolExecutor(4) as pool:
        runs = [FileRun(cluster, spark, f"file{index}") for index in range(len(names))]
        outcomes = sum(pool.map(lambda run, name: compare_file(run, tests, name), runs, names), Counter[str]())
    spark.stop()
    print(json.dumps(outcomes))


if __name__ == "__main__":
    main()
