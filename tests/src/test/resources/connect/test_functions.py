"""Python functions through the unchanged PySpark client. See PythonFunctionTest.java."""

import asyncio
import contextlib
import ctypes
import datetime
import decimal
import fcntl
import hashlib
import io
import json
import mmap
import os
import random
import re
import resource
import signal
import socket
import sys
import tempfile
import threading
import time
import unittest
from typing import Any

import pandas as pd
import pyarrow as pa
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession
from pyspark.sql import functions as F

spark = SparkSession.builder.getOrCreate()
# PySpark deadlocks if one of its own threads collects a session as garbage, so none may become garbage.
other_session = SparkSession.builder.remote(os.environ["SPARK_REMOTE"]).create()

VALUES = [
    "id % 2 = 0",
    "tinyint(id - 9)",
    "int(id)",
    "-id",
    "float(id - 9.5)",
    "(id - 9) / 3",
    "CAST(id - 9.25 AS DECIMAL(10,2))",
    "CAST((id - 9) * 1e20 + 0.5 AS DECIMAL(38,4))",
    "concat('é😀', chr(id % 3))",
    "string(id)",
    "binary(string(id))",
    "date_add(DATE '1950-01-01', int(id * 900))",
    "timestamp_micros((id - 15) * 30000000000007)",
    "make_dt_interval(int(id - 9), 1, 2, 3.5)",
    "array(concat('a', chr(id % 3)), NULL)",
    "array(-id / 7, 1D)",
    "map(concat('k', id), array(string(id)))",
    "repeat('x', int(id * id * 1000))",
]
STRUCT = "named_struct('a', -id / 7, 'b', array(named_struct('c', CAST(-id AS DECIMAL(30,2)), 'd', id > 3)))"


def sum_results(function, row_count: int) -> int:
    return spark.range(row_count).select(F.sum(function("id"))).first()[0]


def call_in_child(function, session: SparkSession = spark) -> str:
    return session.range(1).select(F.udf(lambda _: str(function()))("id")).first()[0]


class ValueTest(unittest.TestCase):
    def test_observe_changes_no_rows(self) -> None:
        create_key = F.udf(lambda: os.urandom(8).hex()).asNondeterministic()
        first, second = (spark.range(3).select(create_key().alias("key")) for _ in range(2))
        rows = first.observe("metrics", F.count("key")).union(second).collect()
        self.assertEqual(len(set(rows)), 6)

    def assert_identity(self, create_function, values: list[str]) -> None:
        for value in values:
            with self.subTest(value):
                rows = spark.range(30).select(F.expr(f"if(id = 4, NULL, {value})").alias("v"))
                result = create_function(rows.schema["v"].dataType)("v")
                is_equal = F.md5(F.col("v").cast("string")).eqNullSafe(F.md5(result.cast("string")))
                self.assertEqual(rows.select(F.count_if(is_equal)).first()[0], 30)

    def test_row_function_keeps_values(self) -> None:
        self.assert_identity(lambda type: F.udf(lambda value: value, type, useArrow=False), [*VALUES, STRUCT])

    def test_arrow_row_function_keeps_values(self) -> None:
        self.assert_identity(lambda type: F.udf(lambda value: value, type, useArrow=True), VALUES[:6])

    def test_pandas_function_keeps_values(self) -> None:
        self.assert_identity(lambda type: F.pandas_udf(lambda values: values, type), VALUES)

    def test_pandas_function_takes_and_returns_frames(self) -> None:
        function = F.pandas_udf(lambda frame, step: pd.DataFrame({"n": frame["a"] + step}), "n long")
        rows = spark.range(3).select(function(F.struct(F.col("id").alias("a")), F.lit(10))["n"])
        self.assertEqual(sorted(row[0] for row in rows.collect()), [10, 11, 12])

    def test_arguments_have_pysparks_classes(self) -> None:
        arguments = [decimal.Decimal("1.5"), datetime.date(2024, 1, 2), datetime.datetime(2024, 1, 2, 3), b"a"]
        function = F.udf(lambda *values: repr(list(values)))
        self.assertEqual(spark.range(1).select(function(*map(F.lit, arguments))).first()[0], repr(arguments))

    def test_only_pandas_has_the_sessions_time_zone(self) -> None:
        spark.conf.set("spark.sql.session.timeZone", "Europe/Berlin")
        self.addCleanup(spark.conf.unset, "spark.sql.session.timeZone")
        times = spark.range(1).select(F.timestamp_seconds("id").alias("time"))
        self.assertEqual(times.select(F.udf(lambda time: str(time))("time")).first()[0], "1969-12-31 19:00:00")
        format_times = F.pandas_udf(lambda times: times.astype(str), "string")
        self.assertEqual(times.select(format_times("time")).first()[0], "1970-01-01 01:00:00")

    def test_repeated_local_time(self) -> None:
        spark.conf.set("spark.sql.session.timeZone", "America/New_York")
        self.addCleanup(spark.conf.unset, "spark.sql.session.timeZone")
        earlier, later = 1730611800, 1730615400
        times = spark.range(earlier, later + 1, 3600).select(F.timestamp_seconds("id").alias("time"))
        for create_function, expected in ((F.udf, [earlier, later]), (F.pandas_udf, [later, later])):
            results = times.select(F.unix_seconds(create_function(lambda value: value, "timestamp")("time")))
            self.assertEqual(sorted(row[0] for row in results.collect()), expected)

    def test_nan_in_a_pandas_array_is_null(self) -> None:
        self.assert_identity(lambda type: F.pandas_udf(lambda values: values, type), ["array(id, NULL)"])
        self.assert_identity(lambda type: F.pandas_udf(lambda values: values, type), ["array(id / 2, NULL)"])
        times = ["array(timestamp_seconds(id), NULL)"]
        self.assert_identity(lambda type: F.pandas_udf(lambda values: values, type), times)

    def test_cache_keeps_the_results_of_a_nondeterministic_function(self) -> None:
        draw = F.udf(lambda: random.random(), "double").asNondeterministic()
        drawn = spark.range(3).select(draw()).cache()
        self.assertEqual(drawn.collect(), drawn.collect())

    def test_result_of_another_type_is_null_or_text(self) -> None:
        cases = [("1", "int", None), (1, "double", None), (1.5, "int", None), (True, "string", "true")]
        columns = [F.udf(lambda value=value: value, type, useArrow=False)() for value, type, _ in cases]
        self.assertEqual(list(spark.range(1).select(*columns).first()), [expected for *_, expected in cases])

    def test_arrow_function_formats_a_float_as_python_does(self) -> None:
        function = F.udf(lambda _: 12345678.9, "string", useArrow=True)
        self.assertEqual(spark.range(1).select(function("id")).first()[0], "12345678.9")

    def test_zoned_pandas_result_is_converted_to_utc(self) -> None:
        def compute_midnight(days):
            return pd.to_datetime(days, unit="D").dt.tz_localize("Asia/Tokyo")

        results = [F.pandas_udf(compute_midnight, name)("id").cast("string") for name in ("timestamp_ntz", "date")]
        self.assertEqual(spark.range(1, 2).select(results).first(), ("1970-01-01 15:00:00", "1970-01-01"))

    def test_registered_function_writes_a_table(self) -> None:
        spark.udf.register("triple", lambda value: print(value) or 3 * value, "long")
        spark.sql("SELECT triple(id) AS n FROM range(5000) WHERE triple(id) > 0").write.saveAsTable("tripled")
        self.assertEqual(spark.table("tripled").groupBy().sum("n").first()[0], 3 * sum(range(5000)))

    def test_filter_sees_the_stored_nondeterministic_result(self) -> None:
        draw = F.udf(lambda: random.random(), "double").asNondeterministic()
        rows = spark.range(2000).select(draw().alias("a"), draw().alias("b")).where("a > 0.5")
        self.assertEqual(tuple(rows.selectExpr("min(a) > 0.5", "count_if(a = b)").first()), (True, 0))


class FaultTest(unittest.TestCase):
    def test_exception_has_the_stack(self) -> None:
        def divide(value: int) -> int:
            return 1 // value

        with self.assertRaisesRegex(Exception, "(?s)function divide failed: ZeroDivisionError.*in divide"):
            sum_results(F.udf(divide, "long"), 3)

    def test_exit_fails_the_job(self) -> None:
        with self.assertRaisesRegex(Exception, "exit status 9"):
            sum_results(F.udf(lambda value: os._exit(9), "long"), 3)

    def test_killed_process_is_replaced(self) -> None:
        def kill_first_size(value: int) -> int:
            """Acts like the kernel's out-of-memory killer in a process of the first size."""
            if resource.getrlimit(resource.RLIMIT_DATA)[0] < 200 << 20:
                os.kill(os.getpid(), signal.SIGKILL)
            return value

        self.assertEqual(sum_results(F.udf(kill_first_size, "long"), 3), 3)
        with self.assertRaisesRegex(Exception, "was killed in a process of"):
            sum_results(F.udf(lambda value: os.kill(os.getpid(), signal.SIGKILL), "long"), 1)

    def test_hang_fails_the_job(self) -> None:
        def hang(value: int) -> None:
            time.sleep(10**6)

        spark.conf.set("willow.function.timeout", "3s")
        self.addCleanup(spark.conf.unset, "willow.function.timeout")
        with self.assertRaisesRegex(Exception, "(?s)no row within 3 s.*in hang"):
            sum_results(F.udf(hang, "long"), 3)

    def test_caught_memory_error_gives_no_wrong_result(self) -> None:
        def allocate(value: int) -> int:
            try:
                return len(b"x" * (120 << 20)) if value == 77 else 0
            except MemoryError:
                return -1

        self.assertEqual(sum_results(F.udf(allocate, "long"), 100), 120 << 20)

    def test_caught_native_failure_gives_no_wrong_result(self) -> None:
        def derive_key() -> int | None:
            try:
                return len(hashlib.scrypt(b"secret", salt=b"salt", n=1 << 16, r=8, p=1, maxmem=1 << 28))
            except ValueError:
                return None

        def reserve_briefly() -> bool:
            """No page is touched, and all are freed before the next sample."""
            libc = ctypes.CDLL(None)
            libc.malloc.restype = ctypes.c_void_p
            addresses = [libc.malloc(40 << 20) for _ in range(20)]
            for address in addresses:
                libc.free(ctypes.c_void_p(address))
            return all(addresses)

        self.assertEqual(call_in_child(derive_key), "64")
        with self.assertRaisesRegex(Exception, "raise --worker-memory"):
            call_in_child(reserve_briefly)

    def test_unmapped_file_raises_no_kernel_limit(self) -> None:
        """Only that limit bounds the child of a paused worker."""

        def get_data_limit() -> int:
            with tempfile.TemporaryFile() as file:
                file.truncate(900 << 20)
                mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ).close()
            return resource.getrlimit(resource.RLIMIT_DATA)[0]

        try:
            self.assertLess(int(call_in_child(get_data_limit)), 900 << 20)
        except PySparkException as error:
            self.assertIn("raise --worker-memory", str(error))

    def test_mimalloc_reserves_only_what_it_uses(self) -> None:
        def count_values() -> int:
            return len(pa.array(range(100_000), memory_pool=pa.mimalloc_memory_pool()))

        self.assertEqual(call_in_child(count_values), "100000")

    def test_process_ends_with_its_main_thread(self) -> None:
        """The kernel then reports no sizes."""

        def end_main_thread() -> None:
            threading.Thread(target=time.sleep, args=(10**6,)).start()
            ctypes.CDLL(None).syscall(60, 0)

        spark.conf.set("willow.function.timeout", "60s")
        self.addCleanup(spark.conf.unset, "willow.function.timeout")
        with self.assertRaisesRegex(Exception, "was killed in a process of"):
            call_in_child(end_main_thread)

    def test_other_system_calls_are_denied(self) -> None:
        """Each call has the child itself, or its own directory, as its target."""

        def call_libc(name: str, *arguments: int) -> None:
            if getattr(ctypes.CDLL(None, use_errno=True), name)(*map(ctypes.c_long, arguments)) == -1:
                raise OSError(ctypes.get_errno(), name)

        def list_allowed_calls() -> list[str]:
            calls = {
                "datagram": lambda: socket.socketpair(type=socket.SOCK_DGRAM),
                "inotify": lambda: call_libc("inotify_init"),
                "dnotify": lambda: fcntl.fcntl(os.open(".", os.O_RDONLY), fcntl.F_NOTIFY, fcntl.DN_CREATE),
                "scheduler": lambda: os.sched_setscheduler(os.getpid(), os.SCHED_BATCH, os.sched_param(0)),
                "affinity": lambda: os.sched_setaffinity(os.getpid(), os.sched_getaffinity(0)),
                "attributes": lambda: os.listxattr("."),
                "fallocate": lambda: call_libc("fallocate", os.open("file", os.O_CREAT | os.O_RDWR), 1, 0, 4096),
                "stack": lambda: call_libc("mmap", 0, 4096, 3, 0x122, -1, 0),
                "dumpable": lambda: call_libc("prctl", 4, 0),
                "execve": lambda: os.execv(sys.executable, [sys.executable, "-c", ""]),
            }
            allowed = []
            for name, call in calls.items():
                with contextlib.suppress(OSError):
                    call()
                    allowed.append(name)
            return allowed

        self.assertEqual(call_in_child(list_allowed_calls), "[]")
        self.assertEqual(call_in_child(lambda: asyncio.run(asyncio.to_thread(abs, -1))), "1")

    def test_jobs_of_a_session_reuse_processes(self) -> None:
        self.assertLess(len({call_in_child(os.getpid) for _ in range(10)}), 5)

    def test_session_does_not_see_the_state_of_another(self) -> None:
        call_in_child(lambda: setattr(decimal, "marker", 1))
        self.assertEqual(call_in_child(lambda: hasattr(decimal, "marker"), other_session), "False")

    def test_leak_only_replaces_the_process(self) -> None:
        leaked = []
        function = F.udf(lambda value: leaked.append(b"x" * (10_000 + value)) or 1, "long")
        self.assertEqual(sum_results(function, 12_000), 12_000)

    def test_state_is_refused_only_over_sorted_rows(self) -> None:
        rows = spark.range(9000).withColumn("key", F.col("id") % 3).repartition("key").sortWithinPartitions("key", "id")
        counts = {0: 1, 1: 2, 2: 3}

        def count_key(key: int) -> int:
            counts[key] += 1
            return counts[key]

        def sum_sorted(function: Any) -> int:
            return rows.select(function("key").alias("result")).agg(F.sum("result")).first()[0]

        with self.assertRaisesRegex(Exception, "count_key cannot be used. The function changes its variables"):
            sum_sorted(F.udf(count_key, "long"))
        self.assertEqual(sum_sorted(F.udf(lambda key: counts[key], "long")), 18_000)
        weights = pd.Series(counts)
        self.assertEqual(sum_sorted(F.pandas_udf(lambda keys: keys.map(weights), "long")), 18_000)

    def test_state_is_refused_after_a_repartitioning_by_key(self) -> None:
        rows = spark.range(90).withColumn("key", F.col("id") % 3)
        seen = set()
        is_first = F.udf(lambda key: key not in seen and not seen.add(key), "boolean")
        for partitioned in (
            rows.repartition("key"),
            rows.repartitionByRange(2, "key").where("id > 0"),
            rows.coalesce(1),
            rows.hint("repartition", "key"),
            rows.repartition("key").localCheckpoint(),
            rows.repartition(2, "key").cache(),
        ):
            with self.assertRaisesRegex(Exception, "The function changes its variables"):
                partitioned.select(is_first("key")).collect()
        self.assertEqual(rows.repartition(4).where(is_first("id")).count(), 90)
        self.assertEqual(rows.repartition("key").where(F.udf(lambda key: key == 0, "boolean")("key")).count(), 30)

    def test_cache_is_not_taken_for_state(self) -> None:
        rows = spark.range(9000).withColumn("key", F.col("id") % 3).repartition("key")
        squares: dict[int, int] = {}
        model = None

        def square_key(key: int) -> int:
            return squares.setdefault(key, key * key)

        def predict_value(keys: Any) -> Any:
            nonlocal model
            model = model or (threading.Lock(), 2)
            return keys * model[1]

        for function, expected in (
            (F.udf(square_key, "long"), 15_000),
            (F.udf(predict_value, "long"), 18_000),
            (F.pandas_udf(lambda keys: predict_value(keys), "long"), 18_000),
        ):
            self.assertEqual(rows.select(F.sum(function("key"))).first()[0], expected)

    def test_state_that_resembles_a_cache_is_refused(self) -> None:
        rows = spark.range(90).withColumn("key", F.col("id") % 3).repartition("key")
        state: dict[int, int] = {}
        calls: list[int] = []
        for function in (
            lambda key, value: state.setdefault(key, value),
            lambda key, value: state.setdefault(key, len(state)),
            lambda key, value: calls.append(value) or len(calls) // 10_000,
        ):
            with self.assertRaisesRegex(Exception, "The function changes its variables"):
                rows.select(F.udf(function, "long")("key", "id")).collect()

    def test_state_in_a_module_is_refused_over_sorted_rows(self) -> None:
        source = (
            "rows = []\ndef count(key):\n    rows.append(key)\n    return len(rows)\ndef keep(key):\n    return key\n"
            "ids = {}\ndef assign_id(key):\n    return ids.setdefault(key, len(ids))\n"
            "table = None\ndef look_up(key):\n    global table\n    table = table or list(range(9))\n"
            "    return table[key]\n"
        )

        def call_module(name: str, key: int) -> int:
            """The module is in the process's own directory, since this cluster has no function.read-paths."""
            if "user_module" not in sys.modules:
                directory = tempfile.mkdtemp()
                with open(directory + "/user_module.py", "w") as file:
                    file.write(source)
                sys.path.append(directory)
            import user_module

            return getattr(user_module, name)(key)

        rows = spark.range(9).orderBy("id")
        call = F.udf(call_module, "long")
        for name in ("count", "assign_id"):
            with self.assertRaisesRegex(Exception, "changes the variables of module user_module"):
                rows.select(call(F.lit(name), "id")).collect()
        self.assertEqual(rows.select(F.sum(call(F.lit("keep"), "id"))).first()[0], 36)
        keys = spark.range(9000).select((F.col("id") % 9).alias("key")).repartition("key")
        self.assertEqual(keys.select(F.sum(call(F.lit("look_up"), "key"))).first()[0], 36_000)
        parse = F.udf(lambda key: len(re.sub(f"x{key}", "", json.dumps(pd.Timestamp(key).year))), "long")
        self.assertEqual(rows.select(F.sum(parse("id"))).first()[0], 36)

    def test_large_limit_evaluates_a_function_once(self) -> None:
        """Without a function, such a plan scans its input again to count the rows of each key range."""

        def scramble(value: int) -> int:
            return value * 7919 % 1000003

        rows = spark.range(100_000_000).select("id", F.udf(scramble, "long")("id").alias("key"))
        with contextlib.redirect_stdout(io.StringIO()) as plan:
            rows.orderBy("key").limit(200_000).explain()
        self.assertIn("Segment", plan.getvalue())
        full_scans = re.findall(r"Scan \$range .*\]$", plan.getvalue(), re.MULTILINE)
        self.assertEqual(len(full_scans), 1, plan.getvalue())

    def test_shared_memory_is_denied(self) -> None:
        import mmap

        with self.assertRaisesRegex(Exception, "PermissionError"):
            sum_results(F.udf(lambda value: len(mmap.mmap(-1, 1 << 20)), "long"), 1)


class KnownIssueTest(unittest.TestCase):
    """PythonFunctionTest expects each of these to fail."""

    def check_cache_in_a_task_of_one_row(self) -> None:
        squares: dict[int, int] = {}
        square_key = F.udf(lambda key: squares.setdefault(key, key * key), "long")

        self.assertEqual(spark.range(3, 4).repartition("id").select(square_key("id")).first()[0], 9)

    def check_unmapped_file(self) -> None:
        def read_mapped_byte() -> int:
            with tempfile.TemporaryFile() as file:
                file.write(b"*")
                file.truncate(900 << 20)
                with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapped:
                    return mapped[0]

        self.assertEqual(call_in_child(read_mapped_byte), "42")

    def check_failed_allocation_before_mapping(self) -> None:
        def count_buffers() -> int:
            with tempfile.TemporaryFile() as file:
                file.truncate(900 << 20)
                libc = ctypes.CDLL(None)
                libc.malloc.restype = ctypes.c_void_p
                libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
                addresses = [libc.malloc(40 << 20) for _ in range(6)]
                for address in addresses:
                    libc.free(ctypes.c_void_p(address))
                libc.mmap(None, 900 << 20, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
            return sum(map(bool, addresses))

        # A sample between the allocations and the mapping reveals the failure, so one call may not show it.
        for _ in range(10):
            try:
                self.assertEqual(call_in_child(count_buffers), "6")
            except PySparkException as error:
                self.assertIn("raise --worker-memory", str(error))


if __name__ == "__main__":
    unittest.main()
