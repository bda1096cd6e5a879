"""The tables of the nightly workload."""

from workloads.nightly.tables import write_tables

__all__ = ["write_tables"]
