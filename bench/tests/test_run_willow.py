"""Test the memory checks of a benchmark run."""

import unittest

from run_willow import list_memory_violations


class MemoryViolationTest(unittest.TestCase):
    def test_each_value_above_its_limit_is_reported(self) -> None:
        at_limits = {"max_worker_rss_bytes": 100, "overgranted_workers": 0, "lost_executors": 0}
        self.assertEqual(list_memory_violations(at_limits, 100), [])
        for key, limit in at_limits.items():
            violations = list_memory_violations(at_limits | {key: limit + 1}, 100)
            self.assertEqual(violations, [f"{key}={limit + 1} exceeds {limit}"])
