"""Checks that no option of a reader or writer that changes rows is ignored. The expected rows are Spark 4.1.2's."""

import shutil
import unittest
from pathlib import Path

from pyspark.errors import AnalysisException, PySparkException
from pyspark.sql import DataFrame
from pyspark.sql import functions as F
from test_dataframes import SessionTest

OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode"
HISTORY = [(1, "d1"), (2, "d2")]
TONIGHT = [(9, "d1")]
MERGED = [(9, "d1"), (2, "d2")]

# Each documented option has a value other than its default, and a file or row on which that value has an effect.
CSV_READ = {
    "sep=;": "a;b", "delimiter=;": "a;b", "encoding=latin1": "\u00e9", "charset=latin1": "\u00e9", "quote='": "'a'",
    'escape="': '"a""b"', "comment=#": "#a\nb", "header=true": "a\nb", "inferSchema=true": "1",
    "ignoreLeadingWhiteSpace=true": " a", "ignoreTrailingWhiteSpace=true": "a ", "nullValue=a": "a",
    "emptyValue=x": '"",a', "multiLine=true": '"a\nb"', "mode=DROPMALFORMED": "a\nb,c",
    "charToEscapeQuoteEscaping=!": '"a!\\",b', "unescapedQuoteHandling=SKIP_VALUE": 'a,b\n"a"b",c',
    "inferSchema=true preferDate=false": "2020-01-02", "inferSchema=true nanValue=x": "x",
    "inferSchema=true positiveInf=x": "x", "inferSchema=true negativeInf=x": "x",
    "inferSchema=true dateFormat=dd.MM.yyyy": "02.01.2020",
    "inferSchema=true timestampFormat=dd.MM.yyyy-HH": "02.01.2020-03",
    "inferSchema=true timeZone=Asia/Tokyo": "2020-01-02 03:00:00",
}  # fmt: skip
JSON_READ = {
    "primitivesAsString=true": '{"a":1}', "allowComments=true": '{"a":1/**/}', "allowUnquotedFieldNames=true": "{a:1}",
    "allowSingleQuotes=false": "{'a':1}", "allowNumericLeadingZeros=true": '{"a":01}',
    "allowBackslashEscapingAnyCharacter=true": '{"a":"\\q"}', "allowUnquotedControlChars=true": '{"a":"\t"}',
    "allowNonNumericNumbers=false": '{"a":NaN}', "multiLine=true": '{\n"a":1}', "columnNameOfCorruptRecord=bad": "x",
    "mode=DROPMALFORMED": "x", "encoding=latin1": '{"a":"\u00e9"}',
}  # fmt: skip
WRITE = {
    "csv": "sep=; quoteAll=true header=true nullValue=x emptyValue=x quote=' escape=! escapeQuotes=false"
    " ignoreLeadingWhiteSpace=false ignoreTrailingWhiteSpace=false dateFormat=yyyy timestampFormat=yyyy"
    " timestampNTZFormat=yyyy timeZone=Asia/Tokyo encoding=latin1 lineSep=\r\n",
    "json": "ignoreNullFields=false dateFormat=yyyy timestampFormat=yyyy timestampNTZFormat=yyyy timeZone=Asia/Tokyo"
    " lineSep=\r\n",
}
REFUSED_READ = {
    "csv": "enforceSchema=false columnPruning=false lineSep=; locale=de enableDateTimeParsingFallback=true"
    " singleVariantColumn=v modifiedBefore=2020-01-01T00:00:00 modifiedAfter=2020-01-01T00:00:00",
    "json": "prefersDecimal=true dropFieldIfAllNull=true inferTimestamp=true",
    "text": "wholetext=true",
    "parquet": "datetimeRebaseMode=LEGACY int96RebaseMode=LEGACY",
    "avro": "ignoreExtension=false positionalFieldMatching=true enableStableIdentifiersForUnionType=true"
    " recursiveFieldMaxDepth=2",
}
REFUSED_TABLE_READ = "as-of-timestamp start-snapshot-id end-snapshot-id start-timestamp end-timestamp tag sep"
REFUSED_WRITE = "branch isolation-level validate-from-snapshot-id output-spec-id replaceWhere txnAppId"
READ_WITHOUT_EFFECT = "samplingRatio=0.5 maxColumns=9 maxCharsPerColumn=9 ignoreCorruptFiles=true ignoreMissingFiles=true"
WRITE_WITHOUT_EFFECT = (
    "compression=gzip maxRecordsPerFile=1 write-format=parquet target-file-size-bytes=1 check-nullability=false"
    " check-ordering=false snapshot-property.a=b fanout-enabled=true distribution-mode=none compression-codec=gzip"
    " compression-level=1 compression-strategy=speed delete-granularity=file mergeSchema=true"
)


def parse_options(text: str) -> dict[str, str]:
    return dict(option.split("=", 1) for option in text.split(" "))


class OptionTest(SessionTest):
    def test_options_of_a_reader_change_its_rows(self) -> None:
        for file_format, cases in (("csv", CSV_READ), ("json", JSON_READ)):
            for text, content in cases.items():
                with self.subTest(file_format=file_format, options=text):
                    suffix = '\n{"a":null}' if file_format == "json" and "multiLine" not in text else ""
                    Path(self.path).write_bytes((content + suffix).encode("latin1"))
                    *others, option = parse_options(text).items()
                    reader = self.spark.read.format(file_format).options(**dict(others))
                    try:
                        default_rows = repr(reader.load(self.path).collect())
                    except PySparkException:
                        default_rows = None
                    self.assertNotEqual(repr(reader.option(*option).load(self.path).collect()), default_rows)

    def test_options_of_a_writer_change_its_file(self) -> None:
        frame = self.spark.sql(
            "SELECT string(NULL), '', ' \u00e9 ', 'a\"b', 'a,b', date'2020-01-02', timestamp'2020-01-02',"
            " timestamp_ntz'2020-01-02'"
        ).toDF(*"abcdefgh")

        def write_file(file_format: str, options: dict[str, str]) -> bytes:
            frame.write.mode("overwrite").format(file_format).options(**options).save(self.path)
            return b"".join(file.read_bytes() for file in Path(self.path).glob("part-*"))

        for file_format, text in WRITE.items():
            default_content = write_file(file_format, {})
            for name, value in parse_options(text).items():
                with self.subTest(file_format=file_format, option=name):
                    self.assertNotEqual(write_file(file_format, {name: value}), default_content)

    def test_other_options_are_refused_by_name(self) -> None:
        self.people.write.option("path", self.path).saveAsTable(self.table)
        for file_format, text in REFUSED_READ.items():
            for name, value in parse_options(text).items():
                with self.subTest(option=name), self.assertRaisesRegex(PySparkException, f"(?i)option {name}"):
                    self.spark.read.format(file_format).option(name, value).load(self.path).collect()
        for name in REFUSED_TABLE_READ.split():
            with self.subTest(option=name), self.assertRaisesRegex(PySparkException, f"options .*{name}"):
                self.spark.read.option("branch", "b").option(name, "1").table(self.table).collect()
        for name in REFUSED_WRITE.split():
            for write in (
                lambda name=name: self.people.write.option(name, "1").insertInto(self.table),
                lambda name=name: self.people.write.option(name, "1").mode("append").saveAsTable(self.table),
                lambda name=name: self.people.write.option(name, "1").mode("overwrite").save(self.table, "iceberg"),
                lambda name=name: self.people.writeTo(self.table).option(name, "1").append(),
            ):
                with self.subTest(option=name), self.assertRaisesRegex(PySparkException, f"option {name}"):
                    write()
        self.assertEqual(self.spark.table(self.table).count(), 3)

    def test_options_without_an_effect_on_rows_are_accepted(self) -> None:
        self.people.write.option("path", self.path).saveAsTable(self.table)
        self.people.writeTo(self.table).options(**parse_options(WRITE_WITHOUT_EFFECT)).append()
        self.assertEqual(self.spark.read.options(**parse_options(READ_WITHOUT_EFFECT)).parquet(self.path).count(), 6)
        self.assertEqual(self.spark.read.option("split-size", "1").table(self.table).count(), 6)


class OverwriteTest(SessionTest):
    def create_rows(self, rows: list[tuple]) -> DataFrame:
        return self.spark.createDataFrame(rows, "id INT, day STRING")

    def save_table(self, frame: DataFrame, **options: str) -> None:
        frame.write.mode("overwrite").partitionBy("day").options(**options).saveAsTable(self.table)

    def assert_table(self, expected: list[tuple]) -> None:
        self.assert_rows(self.spark.table(self.table), expected)

    def test_dynamic_save_as_table_keeps_the_other_partitions_of_its_path(self) -> None:
        self.spark.conf.set(OVERWRITE_MODE, "dynamic")
        for rows in (HISTORY, TONIGHT):
            self.save_table(self.create_rows(rows), path=self.path)
        self.assert_table(MERGED)
        with self.assertRaisesRegex(AnalysisException, "the table's columns are"):
            self.save_table(self.create_rows(TONIGHT).withColumn("extra", F.lit(1)), path=self.path)
        self.assert_table(MERGED)
        self.save_table(self.create_rows(HISTORY), path=self.path, partitionOverwriteMode="static")
        self.save_table(self.create_rows(TONIGHT).select("day", "id"), path=self.path)
        self.create_rows(TONIGHT).write.insertInto(self.table, overwrite=True)
        self.assert_table(MERGED)
        self.save_table(self.create_rows(TONIGHT), path=self.path + "_new")
        self.assert_table(TONIGHT)

    def test_table_keeps_the_mode_of_its_writer_until_a_writer_names_another(self) -> None:
        self.spark.conf.set(OVERWRITE_MODE, "static")
        self.save_table(self.create_rows(HISTORY), path=self.path)
        self.save_table(self.create_rows([(5, "d1")]), path=f"file:{self.path}/", partitionOverwriteMode="dynamic")
        self.create_rows(TONIGHT).write.insertInto(self.table, overwrite=True)
        self.assert_table(MERGED)
        self.create_rows(TONIGHT).writeTo(self.table).overwrite(F.lit(True))
        self.assert_table(TONIGHT)
        self.save_table(self.create_rows(HISTORY), partitionOverwriteMode="static")
        self.create_rows(TONIGHT).writeTo(self.table).overwritePartitions()
        self.assert_table(MERGED)
        self.save_table(self.create_rows(HISTORY), partitionOverwriteMode="dynamic")
        self.create_rows(TONIGHT).write.option("partitionOverwriteMode", "dynamic").insertInto(self.table, True)
        self.assert_table(MERGED)

    def test_writer_that_contradicts_its_table_is_refused(self) -> None:
        self.save_table(self.create_rows(HISTORY), path=self.path)
        tonight = self.create_rows(TONIGHT)
        with self.assertRaisesRegex(AnalysisException, "would keep partitions"):
            tonight.write.option("partitionOverwriteMode", "dynamic").insertInto(self.table, overwrite=True)
        for cause, arguments in {
            "location": {"path": self.path + "_other"},
            "format": {"format": "csv"},
            "partition columns": {"partitionBy": "id"},
        }.items():
            with self.assertRaisesRegex(AnalysisException, "the table's " + cause):
                tonight.write.saveAsTable(self.table, mode="append", **arguments)
        tonight.write.saveAsTable(self.table, "parquet", "append", "DAY", path=self.path)
        self.assert_table(HISTORY + TONIGHT)

    def test_overwrite_of_an_iceberg_table_follows_its_own_option(self) -> None:
        self.create_rows(HISTORY).writeTo(self.table).using("iceberg").partitionedBy("day").tableProperty(
            "location", self.path
        ).create()
        self.spark.conf.set(OVERWRITE_MODE, "static")
        dynamic = {"overwrite-mode": "dynamic"}
        self.create_rows([(7, "d1")]).write.options(**dynamic).save(self.table, "iceberg", "overwrite")
        self.create_rows([(8, "d1")]).write.options(**dynamic).insertInto(self.table, overwrite=True)
        self.create_rows(TONIGHT).writeTo(self.table).options(**dynamic).overwrite(F.lit(True))
        self.assert_table(MERGED)
        self.spark.conf.set(OVERWRITE_MODE, "dynamic")
        self.create_rows(TONIGHT).write.save(self.table, "iceberg", "overwrite")
        self.assert_table(TONIGHT)

    def test_dynamic_overwrite_of_a_path_replaces_directories_by_name(self) -> None:
        self.spark.conf.set(OVERWRITE_MODE, "dynamic")
        self.create_rows([(1, "007"), (2, "x")]).write.partitionBy("day").parquet(self.path)
        self.spark.sql("SELECT 9 AS id, 7 AS day").write.mode("overwrite").partitionBy("day").parquet(self.path)
        self.assert_rows(self.spark.read.parquet(self.path), [(1, "007"), (2, "x"), (9, "7")])
        shutil.rmtree(self.path)
        self.create_rows([(1, "d1")]).withColumn("hour", F.lit(1)).write.partitionBy("day", "hour").parquet(self.path)
        self.create_rows(TONIGHT).write.mode("overwrite").partitionBy("day").parquet(self.path)
        self.assert_rows(self.spark.read.parquet(self.path), TONIGHT)

    def test_dynamic_overwrite_of_a_path_ignores_the_case_of_columns(self) -> None:
        self.spark.conf.set(OVERWRITE_MODE, "dynamic")
        for rows, columns in (
            ([(1, "a", 1), (2, "A", 1), (3, "a", 2)], "id INT, day STRING, hour INT"),
            ([(4, "a", 1)], "id INT, DAY STRING, hour INT"),
            ([(5, "a", 1)], "id INT, day STRING, HOUR INT"),
        ):
            self.spark.createDataFrame(rows, columns).write.parquet(self.path, "overwrite", ["day", "hour"])
        self.assert_rows(self.spark.read.parquet(self.path), [(5, "a", 1), (2, "A", 1), (3, "a", 2)])

    def test_append_accepts_a_path_with_a_double_slash(self) -> None:
        for rows in (HISTORY, TONIGHT):
            self.create_rows(rows).write.saveAsTable(self.table, mode="append", path=self.path + "//table")
        self.assert_table(HISTORY + TONIGHT)

    def test_append_to_an_iceberg_table_ignores_the_format(self) -> None:
        self.create_rows(HISTORY).writeTo(self.table).using("iceberg").tableProperty("location", self.path).create()
        self.create_rows(TONIGHT).write.saveAsTable(self.table, "parquet", "append")
        self.assert_table(HISTORY + TONIGHT)

    def test_glob_of_an_empty_output_has_no_rows(self) -> None:
        self.create_rows([]).write.partitionBy("day").parquet(self.path)
        self.assert_rows(self.spark.read.schema("id INT").parquet(self.path + "/*"), [])

    def test_missing_path_with_a_declared_schema_does_not_empty_the_target(self) -> None:
        self.create_rows(HISTORY).write.option("path", self.path).saveAsTable(self.table)
        reader = self.spark.read.schema("id INT, day STRING")
        for paths in ([self.path + "_late"], [self.path + "/*.csv"], [self.path, self.path + "_late"]):
            with self.assertRaisesRegex(AnalysisException, "PATH_NOT_FOUND"):
                reader.parquet(*paths).write.insertInto(self.table, overwrite=True)
        with self.assertRaisesRegex(AnalysisException, "PATH_NOT_FOUND"):
            self.spark.sql(f"CREATE TEMPORARY VIEW late (id INT) USING csv OPTIONS (path '{self.path}_late')")
            self.spark.table("late").collect()
        self.assert_table(HISTORY)


if __name__ == "__main__":
    unittest.main()
