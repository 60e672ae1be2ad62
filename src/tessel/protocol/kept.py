"""Which finished jobs lose what `--reuse` has kept. The least recently used go first."""

from collections.abc import Mapping, Sequence

MOST_KEPT = 50  #: Jobs, of one user on one cluster.


def to_drop(sizes: Mapping[str, int], room: int) -> list[str]:
    """Return the first jobs, as many as must go for the rest to take no more than is free.

    So kept results have at most half of the room that running jobs leave.
    """
    kept, dropped = sum(sizes.values()), []
    for job, size in sizes.items():
        if size and kept > room:
            dropped.append(job)
            kept, room = kept - size, room + size
    return dropped


def too_many(jobs: Sequence[str]) -> Sequence[str]:
    return jobs[:-MOST_KEPT]
