"""The script's own process: it snapshots arguments, renames writes and syncs."""
