"""Telling Tessel's own threads from the script's."""

import threading


def is_own_thread() -> bool:
    return is_own(threading.current_thread())


def is_own(thread: threading.Thread) -> bool:
    """The script's may have any name, and may start in one of Tessel's functions, but not both."""
    home = getattr(getattr(thread, "_target", None), "__module__", None)
    return thread.name.partition("-")[0] == "tessel" and str(home).startswith("tessel.")
