def watch() -> None:
    """Have the libraries that are loaded now raise "open" and "tessel.stat" events."""

def report_ends(system: object) -> None:
    """Have `os.system` raise "tessel.ended", with its status."""
