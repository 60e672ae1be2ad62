"""Tessel's benchmarks. Run `python -m bench --list` in the checkout."""
