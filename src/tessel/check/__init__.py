"""Running line by line in one process: `--sequential` and `--check`."""
