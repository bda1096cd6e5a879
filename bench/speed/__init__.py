"""Measurements of query speed and latency on one host."""
