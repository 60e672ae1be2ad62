"""Changes that an earlier release made and did not note. No run may repeat one in silence."""

from collections.abc import Sequence
from typing import NamedTuple

from tessel.undo import files
from tessel.undo.jobs import LoggedRun
from tessel.undo.records import Kind, Look, changed_paths

_FILE = "doubts"


class Doubts(NamedTuple):
    since_ns: int = 0  #: That release may have changed any file whose time is between these.
    until_ns: int = 0
    paths: Sequence[str] = ()  #: It has changed these.
    kept: Sequence[str] = ()  #: The user has vouched for these.

    def save(self, job_folder: str) -> None:
        if any(self):
            files.store(f"{job_folder}/{_FILE}", self)


def repeated(run: LoggedRun) -> set[str]:
    """Return the files in doubt that a run has built on, and changed."""
    if (saved := files.load(f"{run.index.folder}/{_FILE}")) is None:
        return set()
    doubts, records = Doubts(*saved), run.records()
    changed = changed_paths(records)
    return {
        each.path
        for each in records
        if each.kind == Kind.LOOK and each.a in (Look.READ, Look.UPDATED) and each.b > 0
        if doubts.since_ns <= each.c <= doubts.until_ns or files.is_within(each.path, doubts.paths)
        if files.is_within(each.path, changed) and not files.is_within(each.path, doubts.kept)
    }
