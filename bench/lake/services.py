"""A REST catalog, a Willow cluster and a local Spark session that share one Iceberg warehouse."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

from engines.willow_cluster import ClusterSettings, WillowCluster

HOME = Path(__file__).resolve().parents[2]


@contextmanager
def start_catalog(warehouse: Path) -> Iterator[str]:
    """Yield the URI of the tests' catalog server, which `mvn package` has compiled."""
    class_path = f"{HOME}/tests/target/test-classes:{HOME}/target/lib/willow-coordinator/*"
    java = Path(os.environ["JAVA_HOME"]) / "bin/java"
    command = [str(java), "-Xmx512m", "-cp", class_path, "io.willow.tests.iceberg.RestCatalogServer", str(warehouse)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as server:
        try:
            assert server.stdout is not None
            yield server.stdout.readline().strip()
        finally:
            server.terminate()


def create_cluster(directory: Path, catalog_uri: str, memory_mib: int, core_count: int) -> WillowCluster:
    """Return a cluster of two workers. `memory_mib` and `core_count` are per worker."""
    options = (f"--set=catalog.lake.uri={catalog_uri}",)
    settings = ClusterSettings(2, memory_mib, core_count, coordinator_count=1, extra_options=options)
    return WillowCluster(HOME / "bin/willow", directory / "cluster", settings, [directory])


@contextmanager
def start_spark(catalog_uri: str, runtime_jar: Path, settings: dict[str, str]) -> Iterator[Any]:
    """Spark 4.1 needs Java 17 or 21, from SPARK_JAVA_HOME."""
    from pyspark.sql import SparkSession

    builder = SparkSession.builder
    for key, value in {
        "spark.jars": str(runtime_jar),
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "rest",
        "spark.sql.catalog.lake.uri": catalog_uri,
        "spark.sql.catalog.lake.cache-enabled": "false",
        **settings,
    }.items():
        builder = builder.config(key, value)
    with patch.dict(os.environ, JAVA_HOME=os.environ["SPARK_JAVA_HOME"]):
        session = builder.getOrCreate()
    try:
        session.sparkContext.setLogLevel("ERROR")
        session.sql("CREATE NAMESPACE IF NOT EXISTS lake.db")
        yield session
    finally:
        session.stop()
