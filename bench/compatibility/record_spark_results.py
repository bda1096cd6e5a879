"""Rewrite the expected rows in spark-jobs.txt with those of a local Spark.

To add a case, append its query as a line of that file and run this script. SET statements may precede it.
"""

import re
import tempfile
from pathlib import Path

from pyspark.sql import SparkSession

RESOURCE_DIRECTORY = Path(__file__).parents[2] / "tests/src/test/resources"
SEPARATOR = " => "


def record_line(spark: SparkSession, line: str) -> str:
    if not line or line.startswith("#"):
        return line
    query = line.split(SEPARATOR)[0]
    *settings, statement = re.split(r"(?<=\S); (?=SET |SELECT )", query)
    session = spark.newSession()
    for setting in settings:
        session.sql(setting)
    result = session.sql(statement)
    numbered = result.toDF(*(f"c{index}" for index in range(len(result.columns))))
    rows = sorted(row[0] for row in numbered.selectExpr("CAST(struct(*) AS STRING)").collect())
    return f"{query}{SEPARATOR}[{' '.join(rows)}]"


def main() -> None:
    with tempfile.TemporaryDirectory() as warehouse_directory:
        spark = (
            SparkSession.builder.master("local[2]")
            .config("spark.ui.enabled", "false")
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.shuffle.partitions", 1)
            .config("spark.sql.warehouse.dir", warehouse_directory)
            .getOrCreate()
        )
        for statement in (RESOURCE_DIRECTORY / "spark-job-tables.sql").read_text().split(";\n")[:-1]:
            spark.sql(statement)
        cases = RESOURCE_DIRECTORY / "spark-jobs.txt"
        cases.write_text("".join(record_line(spark, line) + "\n" for line in cases.read_text().splitlines()))
        spark.stop()


if __name__ == "__main__":
    main()
