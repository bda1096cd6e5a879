"""Queues three writes, and interrupts two of them after their coordinator has restarted."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from pyspark.sql import Observation, SparkSession
from pyspark.sql import functions as F

restart_file, other_url = sys.argv[1:]
spark = SparkSession.builder.getOrCreate()
observation = Observation()


def write_rows(tag: str) -> str:
    spark.addTag(tag)
    rows = spark.range(10)
    if tag == "observed":
        rows = rows.observe(observation, F.expr("count_if(id > 6) AS invalid"))
    try:
        rows.write.insertInto("resumed")
    except Exception as error:
        return "cancelled" if "cancel" in str(error).lower() else str(error)
    return "committed"


with ThreadPoolExecutor() as executor:
    writes = [executor.submit(write_rows, tag) for tag in ("observed", "local", "remote")]
    while not os.path.exists(restart_file):
        time.sleep(0.1)
    # No write reattaches at this coordinator.
    other = SparkSession.Builder().remote(f"{other_url};session_id={spark.session_id}").create()
    counts = [len(spark.interruptTag("local")), len(other.interruptTag("remote"))]
    os.remove(restart_file)
    print(counts, [write.result() for write in writes], observation.get)
