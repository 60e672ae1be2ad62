"""Putting the disk's change times in program order, as a run ends.

Until then `true_times` shows that order. Nothing can set a change time, so each file that is out of
place is given the times that it already has, which makes its change time the present.
"""

import os
from contextlib import suppress
from itertools import groupby
from operator import itemgetter

from tessel.intercept import observer
from tessel.paths import true_times
from tessel.paths.dates import this_run
from tessel.system import clocks
from tessel.system.own_time import time
from tessel.undo import files, stores
from tessel.undo.records import Log, changed_paths
from tessel.undo.running import Run

#: Files get a tick each: the newest that fit in this share of the run, and at least so many.
_SHARE, _LEAST_DISTINCT = 0.02, 32
_LOOKS = 12
_LOOK_SECONDS = 0.001


def put_in_order(run: Run) -> None:
    found: dict[str, os.stat_result] = {}
    with observer.paused():
        for top in sorted(changed_paths(Log(f"{run.log_folder}/log").records())):
            if top not in found and not stores.is_inside(top):
                found.update(files.walk(top))
    paths = {(status.st_dev, status.st_ino): path for path, status in found.items()}.values()
    rows = sorted((true_times.of(found[path], is_change=True), path) for path in paths)
    began = this_run().start
    turns = [[row[1] for row in its] for when, its in groupby(rows, itemgetter(0)) if when >= began]
    seconds = (time.time_ns() - began) / 10**9 * _SHARE
    latest, distinct = 0, max(_LEAST_DISTINCT, seconds / clocks.tick_seconds())
    for left, turn in enumerate(turns, -len(turns)):
        is_distinct = -left <= distinct and latest % 10**9 != 0  # No whole second is waited for.
        latest = max(latest, *(_raise(path, latest + is_distinct) for path in turn))


def _raise(path: str, least: int) -> int:
    """Return a file's change time, once that is at `least` this."""
    with suppress(OSError):  # Its owner may take a finished file away.
        for look in range(_LOOKS):
            lag = least - (status := os.lstat(path)).st_ctime_ns
            if lag <= 0 or (look and lag > _LOOKS * _LOOK_SECONDS * 10**9):  # Another disk's clock.
                break
            if look:
                time.sleep(_LOOK_SECONDS)
            if status.st_uid == os.geteuid():
                os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns), follow_symlinks=False)
            else:
                os.lchown(path, -1, -1)
        return status.st_ctime_ns
    return 0
