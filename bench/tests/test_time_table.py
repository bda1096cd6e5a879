import os
import unittest
from pathlib import Path

from scaling import time_table
from scaling.host_sampler import HostSample, read_sample
from scaling.time_table import Host, TaskCounts, summarize_phase


def build_host(name: str, busy_second_count: int) -> Host:
    """Return ten seconds of a host with two cores, both of which compute for the first `busy_second_count`."""
    samples = []
    for time in range(11):
        busy = 2 * min(time, busy_second_count)
        samples.append(HostSample(time, 2, busy, 2 * time - busy, 0, 0, busy, 0, 1000 * time, 0, 0, 0))
    return Host(name, samples)


class TimeTableTest(unittest.TestCase):
    def test_splits_only_the_time_before_the_tail(self) -> None:
        hosts = [build_host(f"host{index}", seconds) for index, seconds in enumerate([2] * 5 + [4] * 4 + [9])]
        tasks = TaskCounts([{"time": 0, "task_counts": {"host0": [3, 0, 0], "host1": [1, 0, 1], "host2": [1, 0, 0]}}])
        summary = summarize_phase(hosts, tasks, {"start_time": 0, "end_time": 10})
        expected = {
            "Half of the hosts finished, s": 2,
            "90% of the hosts finished, s": 4,
            "The last host finished, s": 9,
            time_table.COMPUTING: "75.0%",
            time_table.NO_TASK: "12.5%",
            time_table.PEERS: "7.5%",
            time_table.MEMORY: "5.0%",
            "Received, GB": 100,
        }
        self.assertEqual(expected, {label: summary[label] for label in expected})

    def test_sampler_adds_running_and_ended_processes(self) -> None:
        process_ticks = {Path("/proc/self"): (0, 0), Path("/proc/0"): (1000 * os.sysconf("SC_CLK_TCK"), 0)}
        before = os.times().user
        sample = read_sample("lo", process_ticks)
        self.assertLessEqual(before - 0.02, sample.node_user - 1000)
        self.assertLessEqual(sample.node_user - 1000, os.times().user + 0.02)
