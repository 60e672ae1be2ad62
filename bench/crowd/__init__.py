"""Many jobs at once on small nodes. See `__main__.py`."""
