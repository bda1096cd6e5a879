"""Test the memory checks of a benchmark run."""

import os
import subprocess
import sys
import unittest

from engines.willow_cluster import read_peak_rss_bytes
from run_willow import list_memory_violations


class MemoryViolationTest(unittest.TestCase):
    def test_each_value_above_its_limit_is_reported(self) -> None:
        at_limits = {"max_worker_rss_bytes": 100, "overgranted_workers": 0, "lost_executors": 0}
        self.assertEqual(list_memory_violations(at_limits, 100), [])
        for key, limit in at_limits.items():
            violations = list_memory_violations(at_limits | {key: limit + 1}, 100)
            self.assertEqual(violations, [f"{key}={limit + 1} exceeds {limit}"])

    def test_worker_with_a_replaced_jvm_has_no_peak(self) -> None:
        self.assertGreater(read_peak_rss_bytes(os.getpid()), 0)
        command = [sys.executable, "-uc", "print(); open(0).read()", "-Dwillow.worker.replacement=true"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            process.stdout.readline()
            with self.assertRaisesRegex(ProcessLookupError, "replaced its JVM"):
                read_peak_rss_bytes(process.pid)
