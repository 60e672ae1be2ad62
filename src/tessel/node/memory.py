"""How much memory a task is using."""

from pathlib import Path

import psutil


def private_bytes(pid: int) -> int:
    """Return what a process and its descendants have in memory, apart from mapped files."""
    try:
        family = _family(pid)
        if len(family) == 1:
            usage = psutil.Process(pid).memory_info()
            return int(usage.rss - usage.shared)
        # Forked children share pages. Dividing those between them takes a slow walk of each.
        return sum(map(_proportional_bytes, family))
    except (psutil.Error, OSError):  # One has just ended. The next look will do.
        return 0


def _family(pid: int) -> list[int]:
    # psutil finds children by reading every process on the machine, which is too slow here.
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for path in lists for child in path.read_text().split()]
    return [pid, *(member for child in children for member in _family(child))]


def _proportional_bytes(pid: int) -> int:
    try:
        words = Path(f"/proc/{pid}/smaps_rollup").read_text().split()
    except ProcessLookupError:  # A child that has ended, and has not been waited for.
        return 0
    return 1024 * int(words[words.index("Pss_Anon:") + 1]) if "Pss_Anon:" in words else 0
