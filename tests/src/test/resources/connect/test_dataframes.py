"""Uses a cluster through the unchanged PySpark client. SparkConnectTest sets the environment."""

import datetime
import decimal
import os
import threading
import time
import unittest
import uuid
from pathlib import Path

import grpc
import pandas
from pyspark.errors import AnalysisException, ArithmeticException, ParseException, PySparkException
from pyspark.sql import Observation, Row, SparkSession, Window
from pyspark.sql import functions as F
from pyspark.sql.connect import proto

ENDLESS_QUERY = "SELECT max(hash(a.id, b.id)) AS result FROM range(3000000) a CROSS JOIN range(3000000) b"

# PySpark deadlocks if one of its own threads collects a session as garbage, so none may become garbage.
SESSIONS = []


def create_session(url_suffix: str = "") -> SparkSession:
    SESSIONS.append(SparkSession.builder.remote(os.environ["SPARK_REMOTE"] + url_suffix).create())
    return SESSIONS[-1]


class SessionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.spark = create_session()
        self.addCleanup(self.spark.stop)
        self.table = "t" + uuid.uuid4().hex
        self.path = os.path.join(os.environ["FILES_DIRECTORY"], self.table)
        self.people = self.spark.createDataFrame(
            [(1, "ann", "x", 10), (2, "bob", "x", 20), (3, "cy", "y", None)],
            "id INT, name STRING, team STRING, pay INT",
        )

    def assert_rows(self, frame, expected: list[tuple]) -> None:
        self.assertCountEqual([tuple(row) for row in frame.collect()], expected)


class QueryTest(SessionTest):
    def test_values_of_all_types_return_unchanged(self) -> None:
        self.spark.conf.set("spark.sql.session.timeZone", "America/New_York")
        # This instant has the same local time as the one an hour before it.
        instant = datetime.datetime(2026, 11, 1, 6, 30, 0, 1)
        schema = (
            "a TINYINT, b BIGINT, c FLOAT, d DOUBLE, e DECIMAL(38,10), f STRING, g BINARY, h DATE, i TIMESTAMP,"
            " j TIMESTAMP_NTZ, k INTERVAL DAY TO SECOND, l ARRAY<TIMESTAMP>, m MAP<DATE, ARRAY<INT>>,"
            " n STRUCT<x: BOOLEAN, y: STRUCT<z: STRING>>"
        )
        row = (
            -128, 2**63 - 1, 0.5, float("-inf"), decimal.Decimal("-1234567890123456789012345678.0000000001"),
            'a"\\\n\0\U0001f600', b"\0\xff", datetime.date(1, 1, 1), instant, instant, datetime.timedelta(-1, 5, 7),
            [instant, None], {datetime.date(2026, 1, 2): [1, None], datetime.date(1969, 1, 2): None},
            Row(x=True, y=Row(z=None)),
        )  # fmt: skip
        # The plan has few rows as literals, and many as encoded arrays.
        for copy_count in (1, 10_000):
            rows = [row, (None,) * len(row)] * copy_count
            self.assertTrue([tuple(row) for row in self.spark.createDataFrame(rows, schema).collect()] == rows)

    def test_local_rows_can_be_many_or_wide(self) -> None:
        many = self.spark.createDataFrame(pandas.DataFrame({"k": range(300_000)}))
        self.assert_rows(many.where("k % 2 = 1").agg(F.count("*"), F.max("k")), [(150_000, 299_999)])
        wide = self.spark.createDataFrame([("\0" * 200_000 * (index == 150),) for index in range(200)], "text STRING")
        self.assert_rows(wide.agg(F.sum(F.length("text"))), [(200_000,)])

    def test_union_of_a_loop_keeps_its_order(self) -> None:
        frame = self.spark.range(1)
        for index in range(1, 120):
            frame = frame.unionByName(self.spark.createDataFrame([(index,)], "id BIGINT"))
        self.assertEqual([row.id for row in frame.collect()], list(range(120)))

    def test_large_result_arrives_whole_and_in_order(self) -> None:
        frame = self.spark.range(300_000).select("id", F.repeat(F.col("id").cast("string"), 10).alias("text"))
        result = frame.orderBy(F.desc("id")).toPandas()
        self.assertEqual(result["id"].tolist(), list(range(299_999, -1, -1)))
        self.assertEqual(result["text"][0], "299999" * 10)

    def test_pandas_frame_keeps_its_order(self) -> None:
        source = pandas.DataFrame({"k": [(index * 7919) % 20_000 for index in range(20_000)], "v": "x"})
        self.assertTrue(self.spark.createDataFrame(source).toPandas().equals(source))

    def test_plan_id_selects_the_side_of_a_join(self) -> None:
        teams = self.spark.createDataFrame([("x", "first"), ("z", "third")], "team STRING, name STRING")
        people = self.people
        joined = people.join(teams, people.team == teams.team, "left")
        self.assert_rows(joined.select(people.name, teams.name), [("ann", "first"), ("bob", "first"), ("cy", None)])
        self.assertEqual(joined.drop(teams.team, people.name).columns, ["id", "team", "pay", "name"])
        outer = people.join(teams, "team", "full").where(people.team.isNull())
        self.assert_rows(outer.select("team", people.team, teams["*"]), [("z", None, "z", "third")])

    def test_self_join_resolves_or_is_refused(self) -> None:
        people = self.people
        totals = people.groupBy("team").agg(F.sum("pay").alias("total"))
        joined = people.join(totals, people.team == totals.team)
        self.assert_rows(joined.select("id", "total"), [(1, 30), (2, 30), (3, None)])
        pairs = people.alias("a").join(people.alias("b"), F.col("a.id") + 1 == F.col("b.id"))
        self.assert_rows(pairs.select("a.name", "b.name"), [("ann", "bob"), ("bob", "cy")])
        with self.assertRaisesRegex(AnalysisException, "ambiguous"):
            pairs.select(people.name).collect()

    def test_replaced_column_is_not_mistaken_for_its_successor(self) -> None:
        doubled = self.people.withColumn("pay", F.col("pay") * 2)
        self.assert_rows(doubled.where(self.people.pay == 20).select("id"), [(2,)])
        self.assert_rows(doubled.where(F.col("pay") == 20).select("id"), [(1,)])
        with self.assertRaisesRegex(AnalysisException, "replaced"):
            doubled.select(self.people.pay).collect()

    def test_filter_and_sort_reach_dropped_columns(self) -> None:
        names = self.people.select("name").where("team = 'x'").orderBy(F.desc("pay"))
        self.assertEqual([row.name for row in names.collect()], ["bob", "ann"])
        teams = self.people.groupBy("team").agg(F.count("*")).orderBy(F.max("id").desc())
        self.assertEqual([tuple(row) for row in teams.collect()], [("y", 1), ("x", 2)])
        self.assert_rows(self.people.groupBy("team").count().where(F.max("id") > 2), [("y", 1)])
        self.assert_rows(self.people.select("name").where(F.concat("*") == "cy"), [("cy",)])

    def test_null_columns_of_both_join_inputs_stay_apart(self) -> None:
        left, right = (self.spark.range(1).withColumn("none", F.lit(None)) for _ in range(2))
        self.assertEqual(left.crossJoin(right).drop(right.none).columns, ["id", "none", "id"])

    def test_field_of_an_array_of_structs_and_decimal_literal_have_sparks_types(self) -> None:
        frame = self.spark.sql("SELECT array(named_struct('x', 1)) AS a")
        result = frame.select(frame.a.x, F.lit(decimal.Decimal("1.5")))
        self.assertEqual(result.dtypes, [("a.x", "array<int>"), ("1.5", "decimal(10,1)")])

    def test_windows_pivots_and_deduplication(self) -> None:
        window = Window.partitionBy("team").orderBy("id")
        sums = self.people.select("id", F.sum("pay").over(window.rowsBetween(-1, 0)), F.lag("name").over(window))
        self.assert_rows(sums, [(1, 10, None), (2, 30, "ann"), (3, None, None)])
        pivot = self.people.groupBy((F.col("id") % 2).alias("odd")).pivot("team").agg(F.max("id"))
        self.assertEqual(pivot.columns, ["odd", "x", "y"])
        self.assert_rows(pivot, [(1, 1, 3), (0, 2, None)])
        self.assert_rows(self.people.orderBy(F.desc("id")).dropDuplicates(["team"]).select("id"), [(2,), (3,)])

    def test_union_by_name_matches_struct_fields(self) -> None:
        left = self.spark.sql("SELECT 1 AS k, array(named_struct('a', 1, 'b', 2)) AS s")
        right = self.spark.sql("SELECT array(named_struct('b', 4, 'a', 3)) AS s, 2 AS k")
        self.assert_rows(left.unionByName(right).select("k", F.col("s")[0].a), [(1, 1), (2, 3)])

    def test_random_values_of_expression_strings_are_independent(self) -> None:
        frame = self.spark.range(100).selectExpr("uuid() AS a", "uuid() AS b")
        self.assertEqual(frame.where("a = b").count(), 0)
        parts = self.spark.range(1_000).randomSplit([1.0, 1.0], seed=3)
        self.assertEqual(sorted(row.id for part in parts for row in part.collect()), list(range(1_000)))

    def test_dataframe_keeps_the_random_values_of_its_expression_strings(self) -> None:
        def add_keys(spark: SparkSession):
            return spark.range(50).withColumn("key", F.expr("uuid()"))

        keyed = add_keys(self.spark).cache()
        keyed.write.saveAsTable(self.table)
        self.assertEqual(keyed.select("key").join(self.spark.table(self.table), "key").count(), 50)
        self.assertEqual(add_keys(self.spark).join(keyed, "key").count(), 0)
        self.spark.sql("SELECT id, uuid() AS key FROM range(50)").createTempView("keyed")
        self.assertEqual(self.spark.sql("SELECT * FROM keyed JOIN keyed USING (key)").count(), 50)
        self.assertCountEqual(self.spark.table("keyed").collect(), self.spark.table("keyed").collect())

    def test_sessions_get_different_random_values_from_one_plan(self) -> None:
        other = create_session()
        self.addCleanup(other.stop)
        plan = self.spark.range(1).selectExpr("uuid()")._plan.to_proto(self.spark.client)
        keys = [session.client.to_table(plan, {})[0][0][0].as_py() for session in (self.spark, other)]
        self.assertNotEqual(*keys)

    def test_sql_gets_new_random_values_for_a_reused_plan_id(self) -> None:
        keys = set()
        for _ in range(2):
            # Each client process that resumes a session starts its plan ids again.
            plan = self.spark.sql("SELECT uuid()")._plan.to_proto(self.spark.client)
            plan.root.common.plan_id = 0
            keys.add(self.spark.client.to_table(plan, {})[0][0][0].as_py())
        self.assertEqual(len(keys), 2)

    def test_dataframe_is_unchanged_by_a_view_with_its_table_name(self) -> None:
        self.people.write.saveAsTable(self.table)
        frame = self.spark.table("default." + self.table).select("id", "name").alias("p")
        frame.createOrReplaceTempView(self.table)
        self.assert_rows(frame.drop(F.col("p.name")), [(1,), (2,), (3,)])
        self.assert_rows(frame.select("p.name").where("id = 2"), [("bob",)])

    def test_refresh_may_follow_a_comment(self) -> None:
        self.spark.range(1).write.parquet(self.path)
        self.spark.read.parquet(self.path).createTempView("landing")
        for row_count, comment in enumerate(("-- text\n", "/* a /* b */ */ "), 2):
            self.spark.range(1).write.mode("append").parquet(self.path)
            self.spark.sql(comment + "REFRESH TABLE landing")
            self.assertEqual(self.spark.table("landing").count(), row_count)

    def test_long_chain_of_operations(self) -> None:
        frame = self.spark.range(2)
        for index in range(300):
            frame = frame.withColumn(f"c{index}", F.col("id") + index)
        frame.write.saveAsTable(self.table)
        self.assert_rows(self.spark.table(self.table).select("c299"), [(299,), (300,)])
        self.assertEqual(len(frame.columns), 301)

    def test_sql_takes_typed_arguments_and_dataframes(self) -> None:
        text = "x'; DROP TABLE t; --"
        self.assert_rows(self.spark.sql("SELECT :a + 1, :b", {"a": 1, "b": text}), [(2, text)])
        self.assert_rows(self.spark.sql("SELECT '?', ? - ?", [5, 3]), [("?", 2)])
        self.assert_rows(self.spark.sql("SELECT max(id) FROM {people}", people=self.people), [(3,)])

    def test_qualified_star_starts_with_the_join_key_after_a_rename(self) -> None:
        joined = self.people.alias("p").join(self.spark.sql("SELECT 1 AS id, 2 AS x"), "id", "full")
        self.assertEqual(joined.withColumnRenamed("x", "y").select("p.*").columns, self.people.columns)

    def test_drop_takes_a_name_in_an_expression(self) -> None:
        self.assertEqual(self.people.drop(F.expr("pay"), F.expr("id + 1")).columns, ["id", "name", "team"])

    def test_frequent_items_include_null(self) -> None:
        self.assertCountEqual(self.people.freqItems(["pay"], 0.3).first()[0], [10, 20, None])

    def test_errors_have_sparks_classes(self) -> None:
        with self.assertRaisesRegex(AnalysisException, "TABLE_OR_VIEW_NOT_FOUND.*line 2"):
            self.spark.sql("SELECT *\nFROM missing")
        with self.assertRaisesRegex(AnalysisException, "^Column absent does not exist"):
            self.people.select("absent").collect()
        with self.assertRaises(ParseException):
            self.spark.sql("SELECT FROM WHERE (")
        with self.assertRaises(ArithmeticException):
            self.people.select(F.lit(1) / (F.col("id") - 1)).collect()
        with self.assertRaisesRegex(PySparkException, "é{100}"):
            self.people.select(F.raise_error(F.lit("é" * 50_000))).collect()

    def test_refusals_name_the_feature(self) -> None:
        with self.assertRaisesRegex(PySparkException, "Structured Streaming is not supported"):
            self.spark.readStream.format("rate").load().writeStream.format("console").start()
        with self.assertRaisesRegex(PySparkException, "jdbc is not supported"):
            self.spark.read.format("jdbc").load().collect()
        with self.assertRaisesRegex(PySparkException, "exceeds the limit of 8 MB"):
            self.spark.createDataFrame([("x" * (9 << 20),)]).collect()

    def test_wrong_token_is_refused(self) -> None:
        session = create_session(url_suffix="0")
        with self.assertRaisesRegex(PySparkException, "token is missing or wrong"):
            session.range(1).collect()

    def test_interrupt_cancels_a_query_and_a_write(self) -> None:
        endless = self.spark.sql(ENDLESS_QUERY)
        for action in (endless.collect, lambda: endless.write.saveAsTable(self.table)):
            errors = []

            def run_action(action=action, errors=errors) -> None:
                try:
                    action()
                except PySparkException as error:
                    errors.append(str(error))

            thread = threading.Thread(target=run_action)
            thread.start()
            while thread.is_alive() and not self.spark.interruptAll():
                time.sleep(0.2)
            thread.join()
            self.assertRegex(errors[0], "OPERATION_CANCELED")
        self.assertFalse(self.spark.catalog.tableExists(self.table))


class StateTest(SessionTest):
    def test_view_of_a_dataframe_keeps_the_views_that_it_read(self) -> None:
        self.spark.range(3).createOrReplaceTempView("v")
        self.spark.sql("CREATE TEMP VIEW latest AS SELECT max(id) AS id FROM v")
        self.spark.table("v").createTempView("first")
        for _ in range(3):
            self.spark.sql("SELECT id + 10 AS id FROM v").createOrReplaceTempView("v")
        self.assert_rows(self.spark.sql("SELECT max(v.id), max(first.id) FROM v, first"), [(32, 2)])
        self.assert_rows(self.spark.table("latest"), [(32,)])
        self.spark.sql(f"CREATE TABLE {self.table} AS SELECT * FROM v")
        self.assertEqual(self.spark.table(self.table).count(), 3)
        with self.assertRaisesRegex(AnalysisException, "already exists"):
            self.spark.range(1).createTempView("V")
        self.assertEqual([self.spark.catalog.dropTempView("v") for _ in range(2)], [True, False])
        self.assertEqual(self.spark.table("first").count(), 3)
        self.assertFalse(self.spark.catalog.tableExists("v"))

    def create_request(self, **plan) -> proto.ExecutePlanRequest:
        request = self.spark.client._execute_plan_request_with_metadata(str(uuid.uuid4()))
        request.plan.CopyFrom(proto.Plan(**plan))
        return request

    def execute_request(self, request: proto.ExecutePlanRequest) -> list[proto.ExecutePlanResponse]:
        """The coordinator forgets an operation that is not reattachable, as it does all at a restart."""
        return list(self.spark.client._stub.ExecutePlan(request, metadata=self.spark.client._builder.metadata()))

    def test_repeated_change_of_a_session_applies_once(self) -> None:
        self.people.write.saveAsTable(self.table)
        self.spark.range(5, 6).createTempView(self.table)
        converted = self.spark.table(self.table).select((F.col("id") * 100).alias("cents"))
        view = {"name": self.table, "replace": True, "input": converted._plan.plan(self.spark.client)}
        request = self.create_request(command={"create_dataframe_view": view})
        for _ in range(2):
            self.execute_request(request)
            self.assert_rows(self.spark.table(self.table), [(500,)])
        request = self.create_request(command={"sql_command": {"sql": f"DROP TABLE IF EXISTS {self.table}"}})
        for _ in range(2):
            self.execute_request(request)
            self.assertEqual(self.spark.table(self.table).count(), 3)
        request = self.create_request(root={"catalog": {"drop_temp_view": {"view_name": "later"}}})
        first_result = self.execute_request(request)[0].arrow_batch
        self.spark.range(1).createTempView("later")
        self.assertEqual(self.execute_request(request)[0].arrow_batch, first_result)
        self.assertEqual(self.spark.table("later").count(), 1)

    def test_result_does_not_continue_that_of_another_execution(self) -> None:
        request = self.create_request(root={"range": {"start": 0, "end": 3, "step": 1}})
        response_id = self.execute_request(request)[0].response_id
        request.request_options.add().reattach_options.reattachable = True
        self.execute_request(request)
        reattachment = proto.ReattachExecuteRequest(
            session_id=request.session_id, operation_id=request.operation_id, last_response_id=response_id
        )
        with self.assertRaisesRegex(grpc.RpcError, "another execution"):
            list(self.spark.client._stub.ReattachExecute(reattachment, metadata=self.spark.client._builder.metadata()))

    def test_dataframe_calls_a_persistent_function(self) -> None:
        self.spark.sql(f"CREATE FUNCTION {self.table}(x INT) RETURNS INT RETURN x + 1")
        self.assert_rows(self.people.select(F.call_function(self.table, "id")), [(2,), (3,), (4,)])

    def test_view_of_a_dataframe_keeps_the_inputs_of_a_sql_view(self) -> None:
        self.spark.range(3).createTempView("base")
        self.spark.sql("CREATE TEMPORARY VIEW middle AS SELECT * FROM base")
        self.spark.table("middle").createTempView("top")
        self.spark.range(5).createOrReplaceTempView("base")
        self.spark.sql("CACHE TABLE middle")
        self.assert_rows(self.spark.sql("SELECT (SELECT count(*) FROM top), (SELECT count(*) FROM middle)"), [(3, 5)])

    def test_view_exists_without_its_table(self) -> None:
        self.people.write.saveAsTable(self.table)
        self.spark.sql(f"CREATE VIEW {self.table}_view AS SELECT * FROM {self.table}")
        self.spark.sql(f"DROP TABLE {self.table}")
        self.assertTrue(self.spark.catalog.tableExists(self.table + "_view"))

    def test_settings_belong_to_their_session(self) -> None:
        self.spark.conf.set("spark.sql.ansi.enabled", "false")
        self.spark.sql("SET spark.sql.session.timeZone=Asia/Tokyo")
        query = "SELECT CAST('x' AS INT), hour(timestamp_seconds(0))"
        self.assert_rows(self.spark.sql(query), [(None, 9)])
        self.assertEqual(self.spark.conf.get("spark.sql.session.timeZone"), "Asia/Tokyo")
        other = create_session()
        self.assertEqual(other.conf.get("spark.sql.session.timeZone"), "UTC")
        with self.assertRaisesRegex(PySparkException, "changes results"):
            self.spark.conf.set("spark.sql.caseSensitive", "true")
        self.spark.conf.unset("spark.sql.ansi.enabled")
        with self.assertRaisesRegex(PySparkException, "CAST_INVALID_INPUT"):
            self.spark.sql(query).collect()

    def test_catalog_and_the_statements_of_dbt(self) -> None:
        database, catalog = self.table, self.spark.catalog
        self.spark.sql(f'/* {{"app": "dbt"}} */\ncreate schema if not exists {database}')
        catalog.setCurrentDatabase(database)
        self.people.write.partitionBy("team").saveAsTable("people")
        self.spark.sql(f"create or replace view {database}.names as select name from {database}.people")
        self.people.createTempView("temporary")
        self.assertEqual(catalog.currentDatabase(), database)
        self.assertEqual(
            [(table.name, table.tableType) for table in catalog.listTables()],
            [("names", "VIEW"), ("people", "MANAGED"), ("temporary", "TEMPORARY")],
        )
        self.assertEqual([column.name for column in catalog.listColumns("people") if column.isPartition], ["team"])
        self.assertEqual((catalog.databaseExists(database), catalog.databaseExists("absent")), (True, False))
        listing = self.spark.sql(f"show table extended in {database} like '*'")
        self.assertEqual(listing.columns, ["namespace", "tableName", "isTemporary", "information"])
        view, table = (row.information for row in listing.collect()[:2])
        self.assertIn("Type: VIEW\n", view)
        self.assertRegex(table, r"(?s)Statistics: \d+ bytes, 3 rows\n.*\n \|-- pay: integer \(nullable = true\)\n")
        details = {row.col_name: row.data_type for row in self.spark.sql("describe extended names").collect()}
        self.assertEqual((details["name"], details["Type"], details["Database"]), ("string", "VIEW", database))


class WriteTest(SessionTest):
    def test_modes_of_a_path(self) -> None:
        people = self.people
        people.write.partitionBy("team").parquet(self.path)
        with self.assertRaisesRegex(AnalysisException, "not empty"):
            people.write.partitionBy("team").parquet(self.path)
        people.write.mode("ignore").partitionBy("team").parquet(self.path)
        people.where("id = 3").write.mode("append").partitionBy("team").parquet(self.path)
        files = self.spark.read.parquet(self.path)
        self.assert_rows(files.select("id", "team"), [(1, "x"), (2, "x"), (3, "y"), (3, "y")])
        overwrite = people.where("id = 1").write.mode("overwrite").partitionBy("team")
        overwrite.option("partitionOverwriteMode", "dynamic").parquet(self.path)
        self.assert_rows(files.select("id"), [(1,), (3,), (3,)])
        overwrite.option("partitionOverwriteMode", "static").parquet(self.path)
        self.assert_rows(files.select("id"), [(1,)])

    def test_coalesce_writes_one_csv_file(self) -> None:
        self.people.orderBy("id").coalesce(1).write.csv(self.path, header=True, sep=";")
        (file,) = Path(self.path).glob("*.csv")
        self.assertEqual(file.read_text(), "id;name;team;pay\n1;ann;x;10\n2;bob;x;20\n3;cy;y;\n")
        files = self.spark.read.csv(self.path, self.people.schema, header=True, sep=";")
        self.assertEqual(files.orderBy("id").collect(), self.people.collect())

    def test_several_paths_get_one_schema(self) -> None:
        paths = [f"{self.path}/{index}" for index in range(3)]
        for path, row in zip(paths, [("007", "1"), ("x", "2.5"), ("1",)]):
            self.spark.createDataFrame([row]).write.csv(path)
        self.assert_rows(self.spark.read.csv(paths[:2], inferSchema=True), [("007", 1.0), ("x", 2.5)])
        with self.assertRaisesRegex(AnalysisException, "different columns"):
            self.spark.read.csv(paths).collect()

    def test_path_without_values_does_not_decide_a_type(self) -> None:
        Path(self.path).mkdir()
        for file_format, contents, expected in (
            ("csv", ["a,b\n9,\n", "a,b\n", "a,b\n,\n"], [("a", "int"), ("b", "string")]),
            ("json", ['{"a":[1],"b":null}', '{"a":[]}', '{"a":null}'], [("a", "array<bigint>"), ("b", "string")]),
        ):
            paths = [f"{self.path}/{index}.{file_format}" for index in range(len(contents))]
            for path, content in zip(paths, contents):
                Path(path).write_text(content)
            self.assertEqual(self.spark.read.load(paths, file_format, header=True, inferSchema=True).dtypes, expected)

    def test_single_file_has_local_rows_in_their_order(self) -> None:
        self.spark.createDataFrame([("HEADER",), ("b",), ("a",), ("END",)]).coalesce(1).write.text(self.path)
        (file,) = Path(self.path).glob("*.txt")
        self.assertEqual(file.read_text(), "HEADER\nb\na\nEND\n")

    def test_modes_of_a_table(self) -> None:
        people = self.people.select("id", "team")
        people.write.mode("append").partitionBy("team").saveAsTable(self.table)
        people.select("team", "id").where("id = 3").write.mode("append").saveAsTable(self.table)
        with self.assertRaisesRegex(AnalysisException, "already exists"):
            people.write.saveAsTable(self.table)
        table = self.spark.table(self.table)
        self.assert_rows(table, [(1, "x"), (2, "x"), (3, "y"), (3, "y")])
        people.where("id = 1").writeTo(self.table).overwritePartitions()
        self.assert_rows(table, [(1, "x"), (3, "y"), (3, "y")])
        self.spark.sql("SELECT 'y' AS team, 7 AS id").writeTo(self.table).overwrite(F.col("team") == "y")
        self.assert_rows(table, [(1, "x"), (7, "y")])
        self.spark.conf.set("spark.sql.sources.partitionOverwriteMode", "static")
        table.withColumn("id", F.col("id") + 1).write.insertInto(self.table, overwrite=True)
        self.assert_rows(table, [(2, "x"), (8, "y")])

    def test_writes_that_spark_treats_differently_change_nothing(self) -> None:
        people = self.people.select("id", "name", "team")
        people.write.partitionBy("team").saveAsTable(self.table)
        with self.assertRaisesRegex(AnalysisException, "cannot append the columns"):
            people.drop("name").write.mode("append").saveAsTable(self.table)
        self.spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
        with self.assertRaisesRegex(AnalysisException, "would delete partitions"):
            people.limit(1).write.option("partitionOverwriteMode", "static").insertInto(self.table, overwrite=True)
        self.assertEqual(self.spark.table(self.table).count(), 3)

    def test_checkpoint_keeps_its_rows_when_its_source_changes(self) -> None:
        self.people.write.saveAsTable(self.table)
        kept = self.spark.table(self.table).select("id", F.col("name").alias("id")).localCheckpoint()
        self.spark.range(1).write.mode("overwrite").saveAsTable(self.table)
        self.assertEqual(kept.columns, ["id", "id"])
        kept.toDF("id", "name").createTempView("kept")
        del kept
        self.assert_rows(self.spark.table("kept"), [(1, "ann"), (2, "bob"), (3, "cy")])
        self.assertEqual([table.name for table in self.spark.catalog.listTables(pattern="*cache*")], [])

    def test_checkpoint_keeps_an_untyped_null(self) -> None:
        legacy = self.spark.range(1).select(F.lit(None).alias("zip")).localCheckpoint()
        self.assert_rows(legacy.union(self.spark.sql("SELECT '01234'")), [(None,), ("01234",)])

    def test_observation_has_the_metrics_of_a_write(self) -> None:
        observation = Observation()
        self.people.observe(observation, F.count("*").alias("rows"), F.sum("pay")).write.saveAsTable(self.table)
        self.assertEqual(observation.get, {"rows": 3, "sum(pay)": 30})

    def test_merge(self) -> None:
        self.people.select("id", "name").write.saveAsTable(self.table)
        source = self.spark.createDataFrame([(1, "ada"), (4, "dan")], "id INT, name STRING").alias("s")
        merge = source.mergeInto(self.table, F.col(f"{self.table}.id") == F.col("s.id"))
        merge.whenMatched().update({"name": F.upper("s.name")}).whenNotMatched().insertAll().merge()
        self.assert_rows(self.spark.table(self.table), [(1, "ADA"), (2, "bob"), (3, "cy"), (4, "dan")])


if __name__ == "__main__":
    unittest.main()
