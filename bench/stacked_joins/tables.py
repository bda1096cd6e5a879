"""The stacked joins read the nightly workload's tables."""

from nightly.tables import write_tables

__all__ = ["write_tables"]
