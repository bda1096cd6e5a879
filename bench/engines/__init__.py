"""Drivers for Willow and its peers."""
