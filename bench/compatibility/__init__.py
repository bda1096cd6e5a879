"""Comparisons with real Spark."""
