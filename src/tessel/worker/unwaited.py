"""How those of a task's programs ended that nothing waited for. `children.c` sees all others.

A worker's own stay as zombies. Its orphans pass to the template, which leaves word of each that a
signal has ended before it reaps that.
"""

import os
from contextlib import suppress
from pathlib import Path

from tessel.protocol.template import OUTSIDE_SIGNALS
from tessel.worker.files.table import Table
from tessel.worker.processes import children_of, read


def _words_for(pool: Path, worker: int) -> Path:
    return pool / f"orphans.{worker}"


def leave_word(pool: Path, orphan: os.waitid_result) -> None:
    """In the template. A worker leads the process group of its programs."""
    if orphan.si_code != os.CLD_EXITED and orphan.si_status in OUTSIDE_SIGNALS:
        with _words_for(pool, os.getpgid(orphan.si_pid)).open("a") as words:
            words.write(f"{orphan.si_pid} {orphan.si_status}\n")


def forget(pool: Path, worker: int) -> None:
    with suppress(OSError):
        _words_for(pool, worker).unlink()


class Unwaited:
    def __init__(self, table: Table, pool: Path) -> None:
        self._table, self._words = table, _words_for(pool, os.getpid())
        self._known: set[int] = set()  # An earlier task may have ended these itself.

    def note(self) -> None:
        orphans = filter(_is_in_our_group, children_of(os.getppid()))
        ends = _zombies([*children_of("self"), *orphans])
        for line in read(str(self._words)).splitlines():
            pid, number = map(int, line.split())
            ends[pid] = number
        for pid, number in ends.items():
            if pid not in self._known:
                self._table.note_unwaited(pid, number)
        self._known = set(ends)


def _is_in_our_group(pid: int) -> bool:
    with suppress(ProcessLookupError):
        return os.getpgid(pid) == os.getpid()
    return False


def _zombies(pids: list[int]) -> dict[int, int]:
    """Return the signal that ended each, or 0."""
    statuses = {pid: read(f"/proc/{pid}/stat").rpartition(") ")[2].split() for pid in pids}
    return {pid: os.WTERMSIG(int(each[49])) for pid, each in statuses.items() if each[:1] == ["Z"]}
