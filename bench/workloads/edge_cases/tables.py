"""The edge cases read the nightly tables."""

from workloads.nightly.tables import write_tables

__all__ = ["write_tables"]
