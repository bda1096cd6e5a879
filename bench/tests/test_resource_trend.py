"""Tests that the soak's verdict reports leaks, and ignores warm-up and spikes."""

import unittest
from collections.abc import Callable

from faults.history import Event
from faults.resource_trend import DISK, PROCESS_RESOURCES, check_growth

RESOURCES = (*PROCESS_RESOURCES, DISK)


def create_samples(field: str, compute_factor: Callable[[int], float]) -> list[Event]:
    """Return two hours of samples in which only the worker's `field` varies."""
    constant = {"pid": 1} | {resource.field: 100 * resource.unit for resource in RESOURCES}
    return [
        sample
        for minute in range(120)
        for sample in (
            {**constant, "node": "coordinator-1"},
            {**constant, "node": "worker-1", field: constant[field] * compute_factor(minute)},
        )
    ]


class GrowthTest(unittest.TestCase):
    def test_reports_each_leaking_resource(self) -> None:
        for resource in RESOURCES:
            [message] = check_growth(create_samples(resource.field, lambda minute: 1 + minute / 400))
            self.assertIn(resource.field.removesuffix("_bytes"), message)

    def test_erased_disks_do_not_dilute_a_leak(self) -> None:
        samples = create_samples("disk_bytes", lambda minute: 1 + minute / 400)
        samples += [
            {**sample, "node": "worker-2"}
            for sample in create_samples("pid", lambda minute: minute)
            if sample["node"] == "worker-1"
        ]
        [message] = check_growth(samples)
        self.assertIn("never restarted worker disk", message)

    def test_fails_if_every_worker_restarted(self) -> None:
        [message] = check_growth(create_samples("pid", lambda minute: minute))
        self.assertIn("no worker", message)

    def test_ignores_warm_up_and_spikes(self) -> None:
        self.assertEqual(check_growth(create_samples("rss_bytes", lambda minute: min(minute, 30))), [])
        self.assertEqual(check_growth(create_samples("rss_bytes", lambda minute: 2 if minute > 115 else 1)), [])


if __name__ == "__main__":
    unittest.main()
