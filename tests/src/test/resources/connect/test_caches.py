"""Checks cache(), persist() and CACHE TABLE. Spark 4.1.2 passes all but the test of random values."""

import itertools
import os
import shutil
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from pyspark.errors import PySparkException
from pyspark.sql import DataFrame
from pyspark.sql import functions as F
from test_dataframes import ENDLESS_QUERY, SessionTest


class CacheTest(SessionTest):
    def setUp(self) -> None:
        super().setUp()
        self.source, self.target = self.table + "_source", self.table + "_target"
        self.spark.range(4).write.saveAsTable(self.source)
        self.spark.range(1).write.saveAsTable(self.target)
        self.batch_sql = f"SELECT * FROM {self.source} WHERE id NOT IN (SELECT id FROM {self.target})"

    def create_batch(self) -> DataFrame:
        return self.spark.table(self.source).where(f"id NOT IN (SELECT id FROM {self.target})")

    def create_clock(self) -> DataFrame:
        return self.spark.table(self.source).select(F.current_timestamp().alias("time")).distinct()

    def assert_batch_is_kept(self, batch: DataFrame) -> None:
        batch.write.insertInto(self.target)
        self.assert_rows(batch, [(1,), (2,), (3,)])
        self.assertEqual(self.spark.table(self.target).count(), 4)

    def test_refresh_of_a_view_renews_the_caches_of_the_input_that_it_repeats(self) -> None:
        table, stored_view = self.table, self.table + "_view"
        self.spark.sql(f"CREATE TABLE {table} USING parquet LOCATION '{self.path}' AS SELECT 1 AS id, 2 AS n")
        cached = self.spark.table(table).where("id > 0").cache()
        self.spark.table(table).createTempView("table_view")
        cached.select("*").createTempView("star_view")
        self.spark.sql(f"CREATE VIEW {stored_view}_star AS SELECT * FROM {table}")
        self.spark.sql(f"CREATE VIEW {stored_view}_all AS SELECT id, n FROM {table}")
        self.spark.sql(f"CREATE VIEW {stored_view}_subset AS SELECT id FROM {table}")
        file = next(Path(self.path).glob("[!.]*.parquet"))
        for view in ["table_view", "star_view", stored_view + "_star", stored_view + "_all", stored_view + "_subset"]:
            row_count = cached.count()
            shutil.copy(file, f"{self.path}/copy{row_count}.parquet")
            self.spark.sql(f"REFRESH TABLE {view}")
            self.assertEqual(cached.count(), row_count if view.endswith("_subset") else row_count + 1, view)

    def test_cache_table_keeps_its_rows_until_uncache(self) -> None:
        self.spark.sql(f"CACHE TABLE batch AS {self.batch_sql}")
        self.spark.sql(f"INSERT INTO {self.target} VALUES (1)")
        self.assertEqual(self.spark.table("batch").count(), 3)
        self.assertTrue(self.spark.catalog.isCached("batch"))
        self.spark.sql("UNCACHE TABLE batch")
        self.assertEqual(self.spark.table("batch").count(), 2)
        self.assertFalse(self.spark.catalog.isCached("batch"))

    def test_dataframe_keeps_its_rows_until_unpersist(self) -> None:
        batch = self.create_batch().persist()
        self.assert_batch_is_kept(batch)
        self.assertEqual(batch.join(batch.where("id > 1"), "id").count(), 2)
        self.assertEqual(self.create_batch().count(), 3)
        self.assertEqual(batch.unpersist().where("id > 0").count(), 0)

    def test_result_of_sql_keeps_its_rows_until_clear_cache(self) -> None:
        batch = self.spark.sql(f"WITH batch AS ({self.batch_sql}) SELECT a.id FROM batch a JOIN batch b USING (id)")
        self.assert_batch_is_kept(batch.cache())
        self.spark.catalog.clearCache()
        self.assertEqual(batch.count(), 0)

    def test_dataframe_in_a_subquery_does_not_refresh(self) -> None:
        is_loaded = F.col("id").isin(self.spark.table(self.target))
        self.assert_batch_is_kept(self.spark.table(self.source).where(~is_loaded).cache())

    def test_table_in_a_subquery_and_a_join_refreshes(self) -> None:
        target = self.spark.table(self.target)
        rows = self.spark.range(1).where(target.exists()).union(target).cache()
        self.assertEqual(rows.count(), 2)
        self.spark.sql(f"INSERT INTO {self.target} VALUES (1)")
        self.assertEqual(rows.count(), 3)

    def test_view_and_its_dataframe_share_their_rows(self) -> None:
        batch = self.create_batch()
        batch.createTempView("earlier")
        batch.cache().createTempView("later")
        self.assert_batch_is_kept(self.spark.table("earlier"))
        self.assertEqual(self.spark.sql("SELECT * FROM later").count(), 3)
        self.assertEqual([table.name for table in self.spark.catalog.listTables(pattern="*frame*")], [])
        self.spark.catalog.uncacheTable("later")
        self.assertEqual(batch.count(), 0)

    def test_cache_table_of_a_view_caches_its_dataframe(self) -> None:
        batch = self.create_batch()
        batch.createTempView("batch")
        self.spark.catalog.cacheTable("batch")
        self.assert_batch_is_kept(batch)
        self.spark.catalog.dropTempView("batch")
        self.assertEqual(batch.count(), 0)

    def test_cache_of_a_stored_view(self) -> None:
        self.spark.sql(f"CREATE VIEW {self.table} AS {self.batch_sql}")
        self.spark.table(self.table).cache()
        self.assert_batch_is_kept(self.spark.sql(f"SELECT id FROM {self.table}"))

    def test_clock_changes_only_after_a_write_to_the_source(self) -> None:
        clock = self.create_clock().cache()
        times = clock.collect()
        self.spark.range(1).write.insertInto(self.target)
        with self.assertRaises(PySparkException):
            self.spark.sql(f"INSERT INTO {self.source} SELECT raise_error(string(id)) FROM range(1)")
        self.assertEqual(clock.collect(), times)
        self.spark.range(1).write.insertInto(self.source)
        self.assertNotEqual(clock.collect(), times)

    def test_writes_refresh_nested_caches_and_paths(self) -> None:
        self.spark.range(2).write.parquet(self.path)
        inner = self.spark.table(self.source).union(self.spark.read.parquet(self.path)).cache()
        outer = inner.agg(F.count("*")).cache()
        self.assert_rows(outer, [(6,)])
        self.spark.sql(f"INSERT INTO {self.source} VALUES (9)")
        self.assert_rows(outer, [(7,)])
        self.spark.range(5).write.mode("overwrite").saveAsTable(self.source)
        self.assertEqual(self.spark.table(self.source).count(), 5)

    def test_refresh_of_a_cache_refreshes_its_reader(self) -> None:
        self.spark.sql(f"CREATE TABLE {self.table} USING parquet LOCATION '{self.path}' AS SELECT 0L AS id")
        rows, other_reader = self.spark.read.parquet(self.path), self.spark.read.schema("id LONG").parquet(self.path)
        even = rows.where("id % 2 = 0").cache()
        self.assertEqual((even.count(), other_reader.count()), (1, 1))
        self.spark.range(1, 2).coalesce(1).write.mode("append").parquet(self.path)
        self.assert_rows(rows.exceptAll(even), [(1,)])
        self.spark.sql(f"INSERT INTO {self.table} VALUES (3)")
        self.assert_rows(rows.exceptAll(even), [(1,), (3,)])
        file = next(Path(self.path).glob("*.parquet"))
        shutil.copy(file, Path(self.path, "copy.parquet"))
        self.spark.range(1).write.parquet(self.path + "_other")
        self.assertEqual(rows.count(), 3)
        self.spark.catalog.refreshByPath(self.path)
        self.spark.catalog.clearCache()
        self.assertEqual((rows.count(), other_reader.count()), (4, 1))

    def test_cache_has_the_files_of_its_readers(self) -> None:
        def copy_file(path: str) -> None:
            shutil.copy(next(Path(path).glob("*.parquet")), Path(path, f"{uuid.uuid4()}.parquet"))

        other_path = self.path + "_other"
        self.spark.range(1).coalesce(1).write.option("path", self.path).saveAsTable(self.table)
        self.spark.range(1).coalesce(1).write.parquet(other_path)
        rows, other = self.spark.read.parquet(self.path), self.spark.read.parquet(other_path)
        self.assertEqual(other.count(), 1)
        cached = rows.union(other).union(self.spark.table(self.target)).cache()
        for expected, change in (
            (3, lambda: copy_file(other_path)),
            (4, lambda: self.spark.range(1).coalesce(1).write.mode("append").parquet(self.path)),
            (5, lambda: self.spark.range(1).write.insertInto(self.target)),
        ):
            change()
            self.assertEqual((cached.count(), other.count()), (expected, 1))
        copy_file(self.path)
        self.spark.sql(f"REFRESH '{self.path}'")
        self.assertEqual(cached.count(), 6)
        copy_file(self.path)
        self.spark.catalog.refreshTable(self.table)
        self.assertEqual(cached.count(), 7)

    def test_write_without_an_effect_keeps_the_cache(self) -> None:
        self.spark.range(1).write.parquet(self.path)
        clock = self.spark.read.parquet(self.path).select(F.current_timestamp()).cache()
        rows = clock.collect()
        self.spark.range(1).write.mode("ignore").parquet(self.path)
        self.assertEqual(clock.collect(), rows)

        endless = self.spark.sql(ENDLESS_QUERY).selectExpr("long(result) AS id")
        with ThreadPoolExecutor() as executor:
            write = executor.submit(endless.write.mode("append").parquet, self.path)
            while not wait([write], timeout=0.5).done:
                self.spark.interruptAll()
        self.assertIsInstance(write.exception(), PySparkException)
        self.assertEqual(clock.collect(), rows)

    def test_write_that_is_not_ignored_refreshes_the_cache(self) -> None:
        Path(self.path).mkdir()
        cached = self.spark.read.schema("id LONG").parquet(self.path).cache()
        self.assertEqual(cached.count(), 0)
        self.spark.range(2).write.mode("ignore").parquet(self.path)
        self.assertEqual(cached.count(), 2)

    def test_refresh_of_a_cached_view_refreshes_its_reader(self) -> None:
        self.spark.range(1).write.parquet(self.path)
        rows = self.spark.read.parquet(self.path)
        rows.createTempView("landing")
        self.spark.sql("CACHE TABLE positive AS SELECT * FROM landing WHERE id > 0")
        self.spark.range(2).write.mode("append").parquet(self.path)
        self.assertEqual(rows.count(), 3)

    def test_refresh_of_a_cached_view_lists_its_path_again(self) -> None:
        directory = Path(self.path)
        directory.mkdir()
        (directory / "1.txt").write_text("a\n")
        self.spark.read.text(self.path).createTempView("landing")
        self.spark.sql("CACHE TABLE landing")
        for expected, refresh in (
            (2, lambda: self.spark.sql("REFRESH TABLE landing")),
            (3, lambda: self.spark.catalog.refreshTable("landing")),
        ):
            (directory / f"{expected}.txt").write_text("a\n")
            self.assertEqual(self.spark.table("landing").count(), expected - 1)
            refresh()
            self.assertEqual(self.spark.table("landing").count(), expected)

    def test_cache_of_a_path_sees_an_insert_through_a_dropped_table(self) -> None:
        self.spark.range(1).write.parquet(self.path)
        cached = self.spark.read.parquet(self.path).cache()
        self.assertEqual(cached.count(), 1)
        self.spark.sql(f"CREATE TABLE {self.table} (id BIGINT) USING parquet LOCATION '{self.path}'")
        self.spark.sql(f"INSERT INTO {self.table} VALUES (5)")
        self.spark.sql(f"DROP TABLE {self.table}")
        self.assertEqual((cached.count(), self.spark.read.parquet(self.path).count()), (2, 2))

    def test_view_with_the_name_of_a_qualified_input_keeps_the_cache(self) -> None:
        source = self.spark.table("default." + self.source)
        clock = source.select(F.current_timestamp()).cache()
        rows = clock.collect()
        source.createTempView(self.source)
        self.assertEqual(clock.collect(), rows)

    def test_order_of_options_does_not_change_the_name_of_a_cache(self) -> None:
        Path(self.path).write_text("a\n1\n")
        options = [("header", True), ("inferSchema", True), ("sep", ","), ("escape", '"'), ("multiLine", True)]
        for chosen in itertools.combinations(options[1:], 2):
            self.assertEqual(self.spark.read.csv(self.path, header=True, **dict(chosen)).cache().count(), 1)

    def test_unpersist_of_an_input_keeps_its_readers(self) -> None:
        source = self.spark.table(self.source).cache()
        batch = self.create_batch().cache()
        batch.count()
        source.unpersist()
        self.assert_batch_is_kept(batch)

    def test_equal_view_keeps_its_readers(self) -> None:
        self.spark.table(self.source).createTempView("source")
        batch = self.spark.sql(self.batch_sql.replace(self.source, "source")).cache()
        batch.write.insertInto(self.target)
        self.spark.table(self.source).createOrReplaceTempView("source")
        self.assertEqual(batch.count(), 3)

    def test_pivot_is_cached(self) -> None:
        batch = self.create_batch().groupBy("id").pivot("id").count().cache()
        self.assert_batch_is_kept(batch.select("id"))

    def test_cache_outlasts_changes_of_its_files(self) -> None:
        directory = Path(self.path)
        directory.mkdir()
        (directory / "a.json").write_text('{"id": 1}')
        batch = self.spark.read.json(self.path).cache()
        batch.count()
        (directory / "b.json").write_text('{"id": 2, "extra": 1}')
        self.assert_rows(batch, [(1,)])
        shutil.rmtree(directory)
        self.assert_rows(batch.where(batch.id > 0), [(1,)])

    def test_cache_is_lazy(self) -> None:
        failing = self.spark.table(self.source).select(F.raise_error(F.col("id").cast("string"))).cache()
        self.assertEqual(self.spark.table(self.source).count(), 4)
        with self.assertRaises(PySparkException):
            failing.collect()

    def test_columns_of_inputs_are_found_through_a_cache(self) -> None:
        teams = self.spark.createDataFrame([("x", 1), ("z", 2)], "team STRING, id INT")
        joined = self.people.join(teams, "team", "left").cache()
        columns = (self.people.id, teams.id, self.people.team, teams.team)
        self.assert_rows(joined.select(*columns), [(1, 1, "x", "x"), (2, 1, "x", "x"), (3, None, "y", None)])
        names = self.people.select("name").cache()
        self.assertEqual([row.name for row in names.collect()], ["ann", "bob", "cy"])
        self.assert_rows(names.where("pay > 10"), [("bob",)])
        self.assertEqual(names.where("name > 'a'").orderBy(self.people.id.desc()).first().name, "cy")

    def test_later_columns_do_not_bypass_a_cache(self) -> None:
        clock = self.spark.table(self.source).withColumn("time", F.current_timestamp()).cache()
        self.assertCountEqual(clock.withColumn("one", F.lit(1)).drop("one").collect(), clock.collect())

    def test_equal_text_with_other_definitions_has_other_rows(self) -> None:
        for value in (1, 2):
            self.spark.range(value).createOrReplaceTempView("numbers")
            self.assert_rows(self.spark.sql("SELECT count(*) FROM numbers").cache(), [(value,)])
            self.spark.sql(f"CREATE OR REPLACE TEMPORARY FUNCTION get_value() RETURNS INT RETURN {value}")
            self.assert_rows(self.spark.sql("SELECT get_value()").cache(), [(value,)])
            self.spark.conf.set("value", str(value))
            self.assert_rows(self.spark.sql("SELECT ${value}").cache(), [(value,)])
            self.spark.conf.set("spark.sql.session.timeZone", f"+0{value}:00")
            self.assert_rows(self.spark.sql("SELECT hour(timestamp_seconds(0))").cache(), [(value,)])

    def test_replacing_a_view_uncaches_only_its_readers(self) -> None:
        batch = self.create_batch()
        batch.cache().createTempView("batch")
        self.spark.table("batch").withColumn("time", F.current_timestamp()).cache().createTempView("reader")
        self.spark.range(1).createOrReplaceTempView("batch")
        self.assert_batch_is_kept(batch)
        self.assertNotEqual(self.spark.table("reader").first().time, self.spark.table("reader").first().time)

    def test_earlier_definition_does_not_read_the_cache_of_its_name(self) -> None:
        self.spark.range(2).createTempView("numbers")
        self.spark.table("numbers").where("id >= 0").createTempView("earlier")
        self.spark.sql("CREATE OR REPLACE TEMPORARY VIEW numbers AS SELECT * FROM range(5)")
        self.spark.sql("CACHE TABLE numbers")
        self.assertEqual(self.spark.table("earlier").count(), 2)

    def test_char_column_ignores_its_padding(self) -> None:
        self.spark.sql(f"CREATE TABLE {self.table} (code CHAR(4))")
        self.spark.sql(f"INSERT INTO {self.table} VALUES ('a')")
        codes = self.spark.table(self.table).where("code IS NOT NULL").cache()
        self.assert_rows(codes.where("code = 'a'"), [("a   ",)])

    def test_file_metadata_is_read_from_the_files(self) -> None:
        self.spark.range(1).write.parquet(self.path)
        rows = self.spark.read.parquet(self.path).cache()
        is_parquet = F.col("_metadata.file_name").endswith(".parquet")
        self.assert_rows(rows.select(is_parquet), [(True,)])
        self.assert_rows(rows.withColumn("is_parquet", is_parquet), [(0, True)])

    def test_current_database_can_be_cached(self) -> None:
        self.assert_rows(self.spark.range(1).select(F.current_database()).cache(), [("default",)])

    def test_random_values_are_kept(self) -> None:
        drawn = self.spark.range(3).select(F.expr("uuid()")).cache()
        self.assertEqual(drawn.collect(), drawn.collect())
        self.assertNotEqual(self.spark.range(3).select(F.expr("uuid()")).collect(), drawn.collect())


class KnownIssueTest(SessionTest):
    """PythonFunctionTest expects each of these to fail."""

    def check_refresh_of_a_temporary_view_with_all_columns(self) -> None:
        self.spark.sql(f"CREATE TABLE {self.table} USING parquet LOCATION '{self.path}' AS SELECT 1 AS id")
        self.spark.sql(f"CREATE TEMP VIEW all_columns AS SELECT id FROM {self.table}")
        cached = self.spark.table(self.table).where("id > 0").cache()
        cached.count()
        shutil.copy(next(Path(self.path).glob("[!.]*.parquet")), f"{self.path}/extra.parquet")
        self.spark.sql("REFRESH TABLE all_columns")
        self.assertEqual(cached.count(), 2)

    def check_refresh_of_a_view_of_a_sql_relation(self) -> None:
        self.spark.sql(f"CREATE TABLE {self.table} USING parquet LOCATION '{self.path}' AS SELECT 1 AS id")
        self.spark.sql(f"SELECT * FROM {self.table}").createTempView("sql_relation")
        cached = self.spark.table(self.table).where("id > 0").cache()
        cached.count()
        shutil.copy(next(Path(self.path).glob("[!.]*.parquet")), f"{self.path}/extra.parquet")
        self.spark.sql("REFRESH TABLE sql_relation")
        self.assertEqual(cached.count(), 2)

    def check_metrics_below_a_cache(self) -> None:
        self.spark.range(1).write.parquet(self.path)
        cached = self.spark.read.parquet(self.path).observe("metrics", F.count("id")).cache()
        cached.count()
        shutil.rmtree(self.path)
        self.assertEqual(cached.count(), 1)

    def check_cache_of_many_files_after_older_ones(self) -> None:
        def write_files(prefix: str, file_count: int, modified_seconds: int) -> None:
            for index in range(file_count):
                file = Path(self.path) / f"{prefix}{index}.txt"
                file.write_text("a\n")
                os.utime(file, (modified_seconds, modified_seconds))

        Path(self.path).mkdir(parents=True, exist_ok=True)
        write_files("first", 4_100, 2)
        cached = self.spark.read.text(self.path).cache()
        cached.count()
        write_files("older", 1_000, 1)
        self.assertEqual(cached.count(), 4_100)


if __name__ == "__main__":
    unittest.main()
