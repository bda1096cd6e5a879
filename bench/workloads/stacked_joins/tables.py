"""The stacked joins read the nightly workload's tables."""

from workloads.nightly.tables import write_tables

__all__ = ["write_tables"]
