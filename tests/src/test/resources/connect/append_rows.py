"""Appends numbered rows in one session until a file appears, and prints their number.

The client talks to a proxy that, like a load balancer, picks the first coordinator that accepts.
With CHECK_CACHES in the environment, it also reads two caches after each write.
Usage: append_rows.py TOKEN STOP_FILE PORT...
"""

import contextlib
import os
import socket
import sys
import threading

from pyspark.sql import SparkSession
from pyspark.sql import functions as F

token, stop_file, *ports = sys.argv[1:]


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket) -> None:
    while True:
        client, _ = listener.accept()
        for port in ports:
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", int(port)))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=copy_bytes, args=pair, daemon=True).start()
                break
        else:
            client.close()


proxy = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=serve_proxy, args=(proxy,), daemon=True).start()
spark = SparkSession.builder.remote(f"sc://localhost:{proxy.getsockname()[1]}/;token={token}").getOrCreate()
spark.conf.set("spark.sql.session.timeZone", "Asia/Tokyo")
spark.range(2_000_000).createTempView("source")
rows = spark.table("source").agg(
    F.count_distinct("id").alias("total"), F.hour(F.timestamp_seconds(F.lit(0))).alias("hour")
)
checks_caches = "CHECK_CACHES" in os.environ
if checks_caches:
    kept_counts = spark.sql("SELECT (SELECT count(*) FROM appended), current_timestamp()").cache()
    first_rows = kept_counts.collect()
    refreshed_count = spark.table("appended").groupBy().count().cache()
write_count = 0
while not os.path.exists(stop_file):
    rows.withColumn("number", F.lit(write_count)).write.insertInto("appended")
    write_count += 1
    if checks_caches:
        assert kept_counts.collect() == first_rows
        assert refreshed_count.collect() == [(write_count,)]
print(write_count)
