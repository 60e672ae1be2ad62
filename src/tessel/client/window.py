"""How many bytes of unfinished calls a script may have, unless `--window` says."""

from tessel.launch.resources import usable_memory

_MEMORY_OVER_WINDOW = 4
_MOST_BYTES = 1500 * 10**6  # About 4.5 million calls of an ensemble. More would gain nothing.


def default_window() -> int:
    return min(usable_memory() // _MEMORY_OVER_WINDOW, _MOST_BYTES)
