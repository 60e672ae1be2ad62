"""The process that runs one job: its window, placement, commits and copies."""
