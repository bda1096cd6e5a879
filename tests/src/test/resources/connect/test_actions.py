"""Checks that all actions on one DataFrame get the same rows, wherever they do in Spark 4.1.2."""

import os
import random
import subprocess
import sys
import unittest
import uuid
from collections import Counter
from pathlib import Path

from pyspark.errors import AnalysisException, PySparkException
from pyspark.sql import DataFrame, Observation, Window
from pyspark.sql import functions as F
from test_dataframes import SessionTest

ROW_COUNT = 600
CHAIN_COUNT = int(os.environ.get("CHAIN_COUNT", "20"))
FIRST_SEED = int(os.environ.get("FIRST_SEED", "0"))
COLUMNS = ["name", "tags", "code", "team", "score"]

# Each keeps COLUMNS, and adds `time`, which is the only column that may differ between actions.
STEPS = {
    "limit": lambda frame: frame.limit(200),
    "offset": lambda frame: frame.orderBy("team").offset(20),
    "top": lambda frame: frame.orderBy(F.desc("team")).limit(150),
    "deduplicate": lambda frame: frame.dropDuplicates(["team", "score"]),
    "row_number": lambda frame: frame.withColumn("score", F.row_number().over(Window.orderBy(F.lit(1))).cast("long")),
    "ntile": lambda frame: frame.withColumn("team", F.ntile(7).over(Window.orderBy("team")).cast("long")),
    "lag": lambda frame: frame.withColumn("name", F.lag("name").over(Window.partitionBy("team").orderBy("score"))),
    "first_of_group": lambda frame: frame.withColumn(
        "rank", F.expr("row_number() OVER (PARTITION BY code % 100 ORDER BY team)")
    )
    .where("rank = 1")
    .drop("rank"),
    "sql_limit": lambda frame: frame.sparkSession.sql("SELECT * FROM {frame} ORDER BY team LIMIT 180", frame=frame),
    "sample": lambda frame: frame.sample(0.7, 42),
    "split": lambda frame: frame.randomSplit([0.3, 0.7], 42)[1],
    "rand": lambda frame: frame.withColumn("score", (F.rand() * 20).cast("long")),
    "uuid": lambda frame: frame.withColumn("name", F.expr("uuid()")),
    "id": lambda frame: frame.withColumn("code", F.monotonically_increasing_id()),
    "union": lambda frame: frame.where("code % 2 = 0").unionByName(frame.where("code % 3 = 0")),
    "aggregate": lambda frame: frame.groupBy("code").agg(
        *(F.first(name).alias(name) for name in frame.columns if name != "code")
    ),
    "join": lambda frame: frame.join(frame.select("team").distinct(), "team"),
    "explode": lambda frame: frame.withColumn("time", F.explode(F.array("time", "time"))),
    "filter": lambda frame: frame.where("score % 5 != 0"),
}


class ActionTest(SessionTest):
    def create_files(self) -> DataFrame:
        columns = ["string(id * 7919 % 600) AS name", "map(id % 3, id * 13 % 50) AS tags", "id * 37 % 600 AS code"]
        for start in range(2):
            rows = self.spark.range(start, ROW_COUNT, 2).selectExpr(*columns, "id % 10 AS team", "id % 23 AS score")
            rows.write.mode("append").parquet(self.path)
        return self.spark.read.parquet(self.path)

    def write_old_files(self, file_count: int) -> None:
        directory = Path(self.path)
        directory.mkdir(exist_ok=True)
        for _ in range(file_count):
            file = directory / f"{uuid.uuid4()}.txt"
            file.write_text("a\n")
            os.utime(file, (1_000, 1_000))

    def write_rows(self, frame: DataFrame) -> list:
        frame.write.mode("overwrite").saveAsTable(self.table)
        return self.spark.table(self.table).collect()

    def test_actions_that_read_different_columns_agree(self) -> None:
        files = self.create_files().withColumn("time", F.current_timestamp())
        for seed in range(FIRST_SEED, FIRST_SEED + CHAIN_COUNT):
            generator = random.Random(seed)
            names = [list(STEPS)[seed % len(STEPS)], *generator.choices(list(STEPS), k=generator.randint(0, 3))]
            generator.shuffle(names)
            frame = files
            for name in names:
                frame = STEPS[name](frame)
            with self.subTest(seed=seed, steps=names):
                written = self.write_rows(frame)
                frame.createOrReplaceTempView("frame")
                for read_rows in (
                    lambda columns, frame=frame: frame.select(columns).collect(),
                    lambda columns, frame=frame: self.write_rows(frame.select(columns)),
                    lambda columns: self.spark.sql(f"SELECT {', '.join(columns)} FROM frame").collect(),
                ):
                    columns = generator.sample(COLUMNS, generator.randint(1, 3))
                    expected, actual = (
                        Counter(repr([row[name] for name in columns]) for row in rows)
                        for rows in (written, read_rows(columns))
                    )
                    self.assertTrue(actual == expected, columns)

    def test_subquery_has_the_rows_of_its_dataframe(self) -> None:
        batch = self.create_files().limit(100)
        self.assertEqual(len(batch.where(F.col("code").isin(batch.select("code"))).collect()), 100)

    def test_ties_do_not_evaluate_an_unused_column(self) -> None:
        failing = self.create_files().withColumn("ratio", F.col("code") / F.col("team"))
        self.assertEqual(failing.dropDuplicates(["team"]).count(), 10)

    def test_one_seed_selects_independently_in_each_operation(self) -> None:
        for sample in (self.spark.range(20_000).sample(0.1, 42), self.spark.range(20_001).sample(0.1, 42).cache()):
            for part in (
                sample.sample(0.5, 42),
                sample.randomSplit([0.5, 0.5], 42)[1],
                sample.where(F.rand(42) < 0.5),
            ):
                self.assertAlmostEqual(part.count(), 1_000, delta=150)
        self.assertEqual(self.spark.range(9).select(F.rand(1) == F.rand(1)).distinct().collect(), [(True,)])

    def test_cache_of_an_input_changes_no_random_value(self) -> None:
        files = self.create_files()
        extended = files.withColumn("time", F.current_timestamp()).withColumn("half", F.col("code") / 2).orderBy("team")
        sample = extended.sample(0.5, 1).select("code")
        rows = sample.collect()
        extended.cache()
        self.assertCountEqual(sample.collect(), rows)
        for frame in (extended, files.select("team", "code"), self.people):
            keyed = frame.cache().select(frame.columns[0], F.expr("uuid()"))
            rows = keyed.collect()
            frame.unpersist()
            self.assertCountEqual(keyed.collect(), rows)

    def test_result_of_sql_keeps_its_random_values(self) -> None:
        text = "SELECT uuid(), rand() AS value FROM range(5)"
        keyed = self.spark.sql(text)
        self.assertEqual(keyed.columns, ["uuid()", "value"])
        self.assertCountEqual(keyed.collect(), self.write_rows(keyed))
        self.assertEqual(keyed.intersect(self.spark.sql(text)).count(), 0)

    def test_time_changes_no_random_value(self) -> None:
        timed = self.create_files().withColumn("time", F.current_timestamp())
        for step in ("union", "aggregate", "explode"):
            keys = STEPS[step](timed).sample(0.5, 1).select(F.expr("uuid()"))
            self.assertCountEqual(keys.collect(), keys.collect())

    def test_pivot_keeps_its_columns(self) -> None:
        self.people.write.saveAsTable(self.table)
        pivot = self.spark.table(self.table).groupBy().pivot("team").count()
        self.assertEqual(pivot.collect(), [(2, 1)])
        self.spark.sql(f"INSERT INTO {self.table} VALUES (4, 'dan', 'a', 0)")
        self.assertEqual(pivot.collect(), [(2, 1)])

    def test_reader_keeps_its_files_until_they_are_overwritten(self) -> None:
        def append_rows(frame: DataFrame) -> None:
            frame.withColumn("part", F.col("id") % 4).write.mode("append").partitionBy("part").parquet(self.path)

        append_rows(self.spark.range(3))
        target = self.spark.read.parquet(self.path)
        new_rows = self.spark.range(5).join(target, "id", "left_anti")
        append_rows(new_rows)
        self.assert_rows(new_rows, [(3,), (4,)])
        self.assertEqual(self.spark.read.parquet(self.path).exceptAll(target).count(), 2)
        self.spark.range(7).write.mode("overwrite").parquet(self.path)
        self.assertEqual(target.count(), 7)

    def test_overwrite_of_its_own_input_reads_the_newer_files(self) -> None:
        self.spark.range(3).write.option("path", self.path).saveAsTable(self.table)
        for row_count, overwrite in (
            (4, lambda frame: frame.write.mode("overwrite").parquet(self.path)),
            (5, lambda frame: frame.write.insertInto(self.table, overwrite=True)),
        ):
            files = self.spark.read.parquet(self.path)
            self.assertEqual(files.count(), row_count - 1)
            self.spark.range(1).write.mode("append").parquet(self.path)
            overwrite(files)
            self.assertEqual(self.spark.table(self.table).count(), row_count)

    def test_view_keeps_its_files_until_it_is_refreshed(self) -> None:
        directory = Path(self.path)
        directory.mkdir()
        (directory / "0.txt").write_text("a\n")
        self.spark.read.text([self.path, self.path + "/*.txt"]).createTempView("landing")
        for file_count, refresh in enumerate(
            (lambda: self.spark.catalog.refreshTable("landing"), lambda: self.spark.sql("REFRESH TABLE landing")), 1
        ):
            (directory / f"{file_count}.txt").write_text("a\n")
            self.assert_rows(self.spark.sql("SELECT count(*) FROM landing"), [(2 * file_count,)])
            refresh()
            self.assertEqual(self.spark.table("landing").count(), 2 * file_count + 2)

    def test_reader_keeps_its_listing_of_many_files(self) -> None:
        directory = Path(self.path)
        self.write_old_files(4_100)
        lines = self.spark.read.text(self.path)
        self.assertEqual(lines.count(), 4_100)
        listed_file = next(directory.glob("*.txt"))
        (directory / "later.txt").write_text("a\n")
        self.assertEqual(lines.count(), 4_100)
        self.write_old_files(20)
        self.assertEqual(lines.count(), 4_100)
        listed_file.rename(directory / "_archived")
        self.assertEqual(lines.count(), 4_120)
        (directory / "_archived").rename(listed_file)
        self.write_old_files(1_000)
        self.assertRaisesRegex(PySparkException, "unknown which to read", lines.count)
        self.spark.range(3).selectExpr("string(id)").write.mode("overwrite").text(self.path)
        self.assertEqual(lines.count(), 3)

    def test_sample_of_a_stored_sample_is_independent(self) -> None:
        sample = self.spark.range(20_000).sample(0.1, 42).localCheckpoint()
        self.assertAlmostEqual(sample.sample(0.5, 42).count(), 1_000, delta=150)
        self.spark.sql("CACHE TABLE sampled AS SELECT * FROM range(20000) WHERE rand(42) < 0.1")
        self.assertAlmostEqual(self.spark.table("sampled").where("rand(42) < 0.5").count(), 1_000, delta=150)

    def test_cache_outlasts_definitions_with_the_name_of_its_column(self) -> None:
        self.spark.sql("DECLARE VARIABLE bonus = 1")
        times = self.people.select("team", F.col("bonus"), F.current_timestamp()).cache()
        rows = times.collect()
        self.spark.sql("DECLARE VARIABLE team = 1")
        self.spark.sql("CREATE TEMPORARY FUNCTION team() RETURN 1")
        self.assertCountEqual(times.collect(), rows)
        self.spark.sql("SET VAR bonus = 2")
        self.assertEqual(times.first()[1], 2)

    def test_second_read_of_a_random_view_skips_the_cache_of_the_first(self) -> None:
        self.spark.sql(f"CREATE VIEW {self.table}_inner AS SELECT uuid() AS key")
        self.spark.sql(f"CREATE VIEW {self.table} AS SELECT key FROM {self.table}_inner")
        cached = self.spark.table(self.table).select("key").cache()
        rows = cached.collect()
        self.assertNotEqual(self.spark.table(self.table).select("key").collect(), rows)
        self.assertEqual(cached.collect(), rows)
        self.assertNotEqual(cached.unpersist().collect(), rows)

    def test_refresh_renews_the_cache_whose_columns_a_view_repeats(self) -> None:
        self.spark.sql(f"CREATE TABLE {self.table} USING parquet LOCATION '{self.path}' AS SELECT 1 AS id, 2 AS n")
        self.spark.table(self.table).select("id", "n").cache().createOrReplaceTempView("frame_view")
        self.spark.sql(f"CACHE TABLE sql_view AS SELECT n, id FROM {self.table}")
        directory = Path(self.path)
        content = next(directory.glob("[!.]*.parquet")).read_bytes()
        for file_count, (query, is_renewed) in enumerate(
            [
                ("SELECT id, n FROM frame_view", True),
                ("SELECT * FROM frame_view", True),
                ("SELECT id FROM frame_view", False),
                ("SELECT * FROM frame_view WHERE id < 9", False),
                ("SELECT n, id FROM sql_view", True),
                ("SELECT n + 1 AS n, id FROM sql_view", False),
            ],
            start=2,
        ):
            self.spark.sql(f"CREATE OR REPLACE TEMP VIEW outer_view AS {query}")
            cached_count = self.spark.table("outer_view").count()
            (directory / f"{file_count}.parquet").write_bytes(content)
            self.spark.sql("REFRESH TABLE outer_view")
            self.assertEqual(self.spark.table("outer_view").count(), file_count if is_renewed else cached_count, query)

    def test_metrics_have_the_time_of_their_action(self) -> None:
        rows = self.spark.range(1).select(F.unix_micros(F.current_timestamp()).alias("time"))
        times = []
        for action in (self.write_rows, lambda frame: frame.collect()):
            observation = Observation()
            times.append(action(rows.observe(observation, F.max("time").alias("time")))[0].time)
            self.assertEqual(observation.get["time"], times[-1])
        self.assertLess(*times)

    def test_view_keeps_the_columns_of_its_star(self) -> None:
        self.spark.sql(f"CREATE TABLE {self.table} AS SELECT 1 AS a, 2 AS b")
        self.spark.table(self.table).createTempView("of_frame")
        self.spark.sql(f"CREATE TEMPORARY VIEW of_text AS SELECT * FROM {self.table}")
        self.spark.sql(f"CREATE OR REPLACE TABLE {self.table} AS SELECT 3 AS c, 2 AS b, 1 AS a")
        for view in ("of_frame", "of_text"):
            self.assert_rows(self.spark.table(view), [(1, 2)])
        self.spark.sql(f"CREATE OR REPLACE TABLE {self.table} AS SELECT 1 AS a")
        with self.assertRaisesRegex(AnalysisException, "Column b of the view's query no longer exists"):
            self.spark.table("of_frame").collect()

    def test_deduplication_keeps_the_first_input_of_a_union(self) -> None:
        self.people.select("id", "name").write.saveAsTable(self.table)
        updates = self.spark.createDataFrame([(1, "zoe"), (2, "ada")], "id INT, name STRING")
        rows = updates.unionByName(self.spark.table(self.table)).where("id > 0").dropDuplicates(["id"])
        self.assert_rows(rows, [(1, "zoe"), (2, "ada"), (3, "cy")])


class ObservedFunctionTest(SessionTest):
    """PythonFunctionTest expects this to fail. It needs a cluster that allows user code."""

    def test_metrics_describe_the_rows_of_their_action(self) -> None:
        create_key = F.udf(lambda: os.urandom(8).hex()).asNondeterministic()
        self.spark.udf.register("create_key", create_key)
        self.spark.sql("CREATE TEMP VIEW keys AS SELECT create_key() AS key")
        for rows in (self.spark.range(1).select(create_key().alias("key")), self.spark.table("keys")):
            inner, outer, collected = Observation(), Observation(), Observation()
            observed = rows.observe(inner, F.max("key").alias("key")).where(rows["key"].isNotNull())
            observed.observe(outer, F.min("key").alias("key")).write.mode("overwrite").saveAsTable(self.table)
            written = self.spark.table(self.table).first().key
            self.assertEqual((inner.get["key"], outer.get["key"]), (written, written))
            key = rows.observe(collected, F.max("key").alias("key")).collect()[0].key
            self.assertEqual(collected.get["key"], key)
            self.assertNotEqual(key, written)


class KnownIssueTest(ActionTest):
    """SparkConnectTest expects each of these to fail."""

    def check_resumed_session(self) -> None:
        program = """
import os, sys
from pyspark.sql import SparkSession
spark = SparkSession.builder.remote(sys.argv[1]).create()
keys = spark.range(1).selectExpr("uuid() AS key")
keys.write.mode("append").parquet(sys.argv[2])
print(spark.read.parquet(sys.argv[2]).distinct().union(keys).distinct().count(), flush=True)
os._exit(0)
"""
        url = f"{os.environ['SPARK_REMOTE']};session_id={uuid.uuid4()}"
        environment = {name: value for name, value in os.environ.items() if not name.startswith("SPARK_")}
        command = [sys.executable, "-c", program, url, self.path]
        counts = [int(subprocess.check_output(command, env=environment)) for _ in range(2)]
        self.assertEqual(counts, [1, 2])

    def check_split_of_written_sample(self) -> None:
        self.spark.range(20_000).sample(0.1, 42).write.saveAsTable(self.table)
        self.assertAlmostEqual(self.spark.table(self.table).sample(0.5, 42).count(), 1_000, delta=150)

    def check_cache_after_change_of_hidden_variable(self) -> None:
        self.spark.sql("DECLARE VARIABLE team = 1")
        times = self.people.select("team", F.current_timestamp()).cache()
        rows = times.collect()
        self.spark.sql("SET VAR team = 2")
        self.assertCountEqual(times.collect(), rows)

    def check_cache_after_unrelated_setting(self) -> None:
        times = self.spark.range(1).select(F.unix_micros(F.current_timestamp())).cache()
        rows = times.collect()
        self.spark.conf.set("spark.sql.legacy.timeParserPolicy", "LEGACY")
        self.assertEqual(times.collect(), rows)

    def check_cache_of_dropped_columns(self) -> None:
        codes = self.create_files().select("code")
        sample = codes.sample(0.5, 42)
        rows = sample.collect()
        codes.cache()
        self.assertCountEqual(sample.collect(), rows)

    def check_file_among_many_directories(self) -> None:
        for index in range(513):
            directory = Path(self.path) / f"day={index}"
            directory.mkdir(parents=True)
            (directory / "first.txt").write_text("a\n")
        lines = self.spark.read.text(self.path)
        row_count = lines.count()
        (directory / "later.txt").write_text("a\n")
        self.assertEqual(lines.count(), row_count)


if __name__ == "__main__":
    unittest.main()
