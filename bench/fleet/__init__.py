"""Benchmarks for a large cluster that is already running."""
