def watch() -> None:
    """Have the libraries that are loaded now raise "open" and "tessel.stat" events."""
