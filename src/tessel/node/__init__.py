"""The process that runs a machine's workers and holds its packs."""
