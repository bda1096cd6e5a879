"""Measurements under memory pressure."""
