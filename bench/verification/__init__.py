"""Comparison of outputs with reference results."""
