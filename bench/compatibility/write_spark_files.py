"""Write the Parquet files of SparkFilesTest with a local Spark."""

import shutil
import tempfile
from pathlib import Path

from pyspark.sql import SparkSession

OUTPUT_DIRECTORY = Path(__file__).parents[2] / "tests/src/test/resources/spark-files"
ANCIENT_VALUES = """
    SELECT date(text) AS day, timestamp(text) AS instant, CAST(text AS TIMESTAMP_NTZ) AS local,
        array(named_struct('day', date(text), 'instant', timestamp(text))) AS nested
    FROM VALUES ('0001-01-01 00:00:00'), ('1582-10-04 12:00:00'), ('1899-12-30 05:00:00.5'),
        ('2026-03-01 10:00:00') t(text)
"""
INTERVALS = """
    SELECT 1 AS id, INTERVAL '-1 02:03' DAY TO MINUTE AS duration, map('a', array(INTERVAL 14 MONTHS)) AS nested,
        parse_json('{"a": 1}') AS document
"""


def write_file(spark: SparkSession, name: str, query: str, timestamp_type: str) -> None:
    spark.conf.set("spark.sql.parquet.outputTimestampType", timestamp_type)
    with tempfile.TemporaryDirectory() as directory:
        spark.sql(query).coalesce(1).write.mode("overwrite").parquet(directory)
        shutil.copyfile(next(Path(directory).glob("*.parquet")), OUTPUT_DIRECTORY / f"{name}.parquet")


def main() -> None:
    spark = (
        SparkSession.builder.master("local[1]")
        .config("spark.ui.enabled", "false")
        .config("spark.sql.session.timeZone", "Europe/Paris")
        .config("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY")
        .config("spark.sql.parquet.int96RebaseModeInWrite", "LEGACY")
        .getOrCreate()
    )
    for timestamp_type in ("INT96", "TIMESTAMP_MICROS", "TIMESTAMP_MILLIS"):
        write_file(spark, f"legacy_{timestamp_type.lower()}", ANCIENT_VALUES, timestamp_type)
    write_file(spark, "intervals", INTERVALS, "INT96")
    spark.sql("CREATE TABLE strings (code CHAR(3), name STRING COLLATE UTF8_LCASE) USING parquet")
    spark.sql("INSERT INTO strings VALUES ('ab', 'x')")
    write_file(spark, "strings", "TABLE strings", "INT96")
    spark.sql("DROP TABLE strings")
    spark.stop()


if __name__ == "__main__":
    main()
