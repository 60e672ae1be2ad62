"""Benchmarks for a large cluster."""
