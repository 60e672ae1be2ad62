"""Finding the processes that have started since some moment, without a look at all the others.

Linux gives out ids in rising order, until it starts again from the lowest.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

import psutil

_MOST_TRIED = 4096  # Far too few for the ids to have come round again.


class Moment(NamedTuple):
    last_id: int
    forks: int  #: On the whole machine, threads included.


def now() -> Moment | None:
    """Return None if the kernel does not say."""
    try:
        with open("/proc/sys/kernel/ns_last_pid", "rb") as last, open("/proc/stat", "rb") as counts:
            last_id, forks = int(last.read()), re.search(rb"\nprocesses ([1-9]\d*)", counts.read())
    except (OSError, ValueError):
        return None
    return forks and Moment(last_id, int(forks[1]))


def between(start: Moment | None, end: Moment | None) -> Iterable[int]:
    """Return ids that include theirs. Others may be older, or a thread's, or nobody's."""
    if not (start and end) or end.forks - start.forks > _MOST_TRIED:
        return psutil.pids()
    ids = range(start.last_id + 1, end.last_id + 1)
    return ids if start.last_id <= end.last_id and len(ids) <= _MOST_TRIED else psutil.pids()
