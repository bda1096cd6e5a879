"""Run the scripts of statements.sql in Willow and in Spark, and compare their results and the text files they write.

Blank lines separate the scripts. `$t` is an Iceberg table, `$d` a table of the session's catalog and `$dir` a
directory, each new for every script and engine. Run from bench/ as `python -m lake.check_statements`.
The script of a known difference states Willow's outcome in a line `-- Willow: ...`, and Spark's must be another.
"""

import argparse
import bz2
import gzip
import re
import sys
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lake.services import create_cluster, start_catalog, start_spark

DECOMPRESSORS: dict[str, Callable[[bytes], bytes]] = {
    ".gz": gzip.decompress,
    ".bz2": bz2.decompress,
    ".deflate": zlib.decompress,
}


def read_text_files(directory: Path) -> list[str]:
    """Return the distinct lines, since each file may have a header, with their partition and extensions."""
    lines = []
    for path in directory.rglob("part-*"):
        if path.suffix != ".parquet":
            content = DECOMPRESSORS.get(path.suffix, bytes)(path.read_bytes())
            suffix = "".join(suffix for suffix in path.suffixes if suffix != ".c000")
            lines += [f"{path.parent.relative_to(directory)} {suffix} {line!r}" for line in content.splitlines(True)]
    return sorted(set(lines))


def run_script(script: str, name: str, directory: Path, run_sql: Callable[[str], list[Any]]) -> list[object]:
    """Return the outcome of each statement up to the first failure, and the lines of the files."""
    outcomes: list[object] = []
    for key, value in {"$t": f"lake.db.{name}", "$name": f"db.{name}", "$dir": directory / name, "$d": name}.items():
        script = script.replace(key, str(value))
    for statement in re.split(r";\s*\n|;\s*$", script)[:-1]:
        try:
            rows = run_sql(statement)
        except Exception as error:
            print(f"  {name}: {' '.join(statement.split())[:90]}: {str(error).replace(statement, '')[:200]!r}")
            return [*outcomes, "failed"]
        if statement.lstrip().upper().startswith("SELECT"):
            outcomes.append(sorted(str([None if value is None else str(value) for value in row]) for row in rows))
    return [*outcomes, read_text_files(directory / name)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new scratch directory")
    parser.add_argument("--runtime-jar", type=Path, required=True, help="iceberg-spark-runtime")
    parser.add_argument("--scripts", type=Path, default=Path(__file__).with_name("statements.sql"))
    parser.add_argument("--only", default="", help="a regular expression that a script must contain")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    settings = {
        "spark.master": "local[2]",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.catalogImplementation": "hive",
        "spark.sql.warehouse.dir": str(directory / "hive"),
        "spark.hadoop.hive.exec.dynamic.partition.mode": "nonstrict",
        "spark.driver.extraJavaOptions": f"-Dderby.system.home={directory}",
    }
    scripts = [text for text in arguments.scripts.read_text().split("\n\n") if re.search(arguments.only, text)]
    difference_count = 0
    with (
        start_catalog(directory / "warehouse") as uri,
        create_cluster(directory, uri, 256, 1) as willow,
        start_spark(uri, arguments.runtime_jar, settings) as spark,
    ):
        spark.sparkContext.setLogLevel("OFF")
        for index, script in enumerate(scripts):
            expected = run_script(script, f"spark{index}", directory, lambda sql: spark.sql(sql).collect())
            actual = run_script(script, f"willow{index}", directory, willow.query_rows)
            known = re.search(r"^-- Willow: (.*)", script, re.MULTILINE)
            if (actual == expected or str(actual) != known[1]) if known else actual != expected:
                difference_count += 1
                print(f"Script {index} differs:\n  Spark  {expected!s:.600}\n  Willow {actual!s:.600}", flush=True)
    print(f"{difference_count} of {len(scripts)} scripts differ")
    return int(difference_count > 0)


if __name__ == "__main__":
    sys.exit(main())
