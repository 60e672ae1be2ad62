"""What one task costs each of Tessel's processes: `cost` times that, and `count` counts it."""
