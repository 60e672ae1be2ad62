"""A condition for the thread in which the script's signal handlers raise."""

import threading
from operator import attrgetter


class Condition(threading.Condition):
    """Python's own enters and leaves its lock in Python code, where an exception would keep it."""

    __enter__ = property(attrgetter("_lock.__enter__"))
    __exit__ = property(attrgetter("_lock.__exit__"))
