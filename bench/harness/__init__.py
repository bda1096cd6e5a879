"""Code that all runners share."""
