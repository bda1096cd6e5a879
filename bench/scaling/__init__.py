"""Measurements on many hosts, jobs or files."""
