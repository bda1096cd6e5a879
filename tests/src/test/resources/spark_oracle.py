"""Answer each JSON request on standard input with one JSON line, from a local Spark. See SparkOracle.java."""

import json
import os
import sys
from typing import Any

from pyspark.errors import AnalysisException
from pyspark.logger import PySparkLogger
from pyspark.sql import SparkSession


def answer_request(spark: SparkSession, request: dict[str, Any]) -> dict[str, Any]:
    try:
        for name, value in request["settings"].items():
            spark.conf.set(name, value)
        result = spark.sql(request["sql"])
        if request["view"]:
            result.createOrReplaceTempView(request["view"])
            return {"rows": []}
        columns = [f"c{index}" for index in range(len(result.columns))]
        texts = result.toDF(*columns).selectExpr(*(f"CAST({name} AS STRING)" for name in columns))
        return {"rows": [list(row) for row in texts.collect()]}
    except Exception as error:
        return {"error": str(error)[:300], "isInvalid": isinstance(error, AnalysisException)}


def main() -> None:
    # Spark's JVM inherits standard output and prints its warnings there, so the answers get their own descriptor.
    answers = os.fdopen(os.dup(sys.stdout.fileno()), "w")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    spark = (
        SparkSession.builder.master("local[1]")
        .config("spark.ui.enabled", "false")
        .config("spark.driver.extraJavaOptions", "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=512m")
        # Outside ANSI mode, Spark keeps its old bug that makes a constant NULL IN an empty set unknown.
        .config("spark.sql.legacy.nullInEmptyListBehavior", "false")
        # Below an outer ORDER BY, this rule removes the sort that an OFFSET depends on.
        .config("spark.sql.optimizer.excludedRules", "org.apache.spark.sql.catalyst.optimizer.EliminateSorts")
        .config("spark.sql.shuffle.partitions", 1)
        .config("spark.sql.adaptive.enabled", "false")
        .config("spark.sql.codegen.wholeStage", "false")
        .config("spark.sql.ui.retainedExecutions", 1)
        .config("spark.sql.ui.explainMode", "simple")
        .config(map=json.loads(sys.argv[1]))
        .getOrCreate()
    )
    spark.sparkContext.setLogLevel("OFF")
    PySparkLogger.getLogger("SQLQueryContextLogger").disabled = True
    for line in sys.stdin:
        print(json.dumps(answer_request(spark, json.loads(line))), file=answers, flush=True)


if __name__ == "__main__":
    main()
