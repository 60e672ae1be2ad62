"""The times of a call's declared inputs, which its record holds if the task may have read one.

A file that the job writes itself gets a new time in each run. That is a reading of the clock, and
counts only for a task that is sure to have read it.
"""

from typing import NamedTuple

import xxhash

from tessel.protocol.endings import TIME_DIGITS, time_digests


class SeenTimes(NamedTuple):
    is_sure: bool
    order: int  #: A hash of that in which the inputs were made.
    digests: tuple[tuple[int, bytes], ...]  #: By position; see `protocol.work.TIMES`.

    def agree_with(self, now: "SeenTimes") -> bool:
        then = dict(self.digests)
        pairs = ((new, then.get(at, new)) for at, new in now.digests)
        return now.order == self.order and all(
            new[:TIME_DIGITS] == old[:TIME_DIGITS]
            or (not self.is_sure and new[TIME_DIGITS:] == old[TIME_DIGITS:])
            for new, old in pairs
        )


def seen_by(arguments: bytes, inputs: list[int], *, is_sure: bool) -> SeenTimes:
    versions = [version for version in inputs if version > 0]
    order = sorted(range(len(versions)), key=versions.__getitem__)
    return SeenTimes(is_sure, xxhash.xxh32_intdigest(str(order).encode()), time_digests(arguments))
