"""Files that exit handlers write after Ctrl-C, when the job has ended.

Such a handler fails if it uses a result that was never synced, and does not catch the error. The
files that it then has open go back to what they were, and are not left empty. Their text is saved.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from tessel.paths import hooks, transaction
from tessel.paths.merge import open_paths
from tessel.values.finalizers import flush_open_files

_MARK = 2**62  # After every call's.
_opened: set[str] = set()
_WERE_OPEN = "_tessel_open_paths"  # An attribute of a refusal.


def note_refusal(error: Exception) -> None:
    if _opened:
        with hooks.unwatched:
            setattr(error, _WERE_OPEN, _opened & open_paths(to_write=True))


@contextmanager
def put_back() -> Iterator[None]:
    def on_failure(failure: "sys.UnraisableHookArgs") -> None:
        report(failure)
        if begun and (paths := getattr(failure.exc_value, _WERE_OPEN, None)):
            flush_open_files()
            with hooks.unwatched:
                begun.run.save_copies(filter(os.path.getsize, filter(os.path.isfile, paths)))
                begun.run.undo_to(_MARK, lambda place, mark, path: path not in paths)

    begun = transaction.current
    handlers: dict[str, hooks.Handler] = {"open": _before_open}
    hooks.listen(handlers)
    report, sys.unraisablehook = sys.unraisablehook, on_failure
    try:
        yield
    finally:
        sys.unraisablehook = report
        hooks.stop_listening(handlers)


def _before_open(event: tuple[Any, ...]) -> None:
    if not isinstance(event[0], int) and event[2] & os.O_ACCMODE:
        if transaction.current:
            transaction.current.run.mark(_MARK)
        with suppress(OSError, TypeError, ValueError):  # The operation will say what is wrong.
            _opened.add(os.path.realpath(os.fsdecode(event[0])))
