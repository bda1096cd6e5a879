"""Generators of tables and jobs."""
