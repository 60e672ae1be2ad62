"""Files that exit handlers write after Ctrl-C, when the job has ended and keeps no originals.

Such a handler fails if it uses a result that was never synced, and does not catch the error. The
files that it then has open are put back as they were, and what it had written to them is saved.
"""

import os
import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

from tessel.launch import embedded
from tessel.script.files import hooks, stashes
from tessel.script.files.merge import open_paths
from tessel.values.finalizers import flush_open_files

_copies: dict[str, str] = {}  # By path, with "" if there was nothing.
_WERE_OPEN = "_tessel_open_paths"  # An attribute of a refusal.


def note_refusal(error: Exception) -> None:
    if _copies:
        with hooks.unwatched:
            setattr(error, _WERE_OPEN, _copies.keys() & open_paths(to_write=True))


@contextmanager
def put_back() -> Iterator[None]:
    def on_failure(failure: "sys.UnraisableHookArgs") -> None:
        report(failure)
        for path in sorted(getattr(failure.exc_value, _WERE_OPEN, ())):
            with hooks.unwatched, suppress(OSError):
                _put_back(path)

    with ExitStack() as stack:
        handlers: dict[str, hooks.Handler] = {"open": lambda e: _before_open(e[0], e[2], stack)}
        hooks.listen(handlers)
        report, sys.unraisablehook = sys.unraisablehook, on_failure
        try:
            yield
        finally:
            sys.unraisablehook = report
            hooks.stop_listening(handlers)


def _put_back(path: str) -> None:
    flush_open_files()
    copy, notice = _copies[path], f"{path} is as it was before an exit handler failed to write it"
    if os.path.getsize(path):
        if not copy:
            return
        folder = f"{embedded.home()}/rolled-back/{os.urandom(4).hex()}"
        saved = stashes.save(shutil.copy2(path, f"{copy}.new"), path, folder)
        notice += f". What that had written is in {saved}"
    if copy:
        shutil.copy2(copy, path)
    else:
        os.unlink(path)
    print(f"tessel: {notice}", file=sys.stderr)


def _before_open(name: Any, flags: int, stack: ExitStack) -> None:
    if isinstance(name, int) or not flags & os.O_TRUNC:
        return
    with suppress(OSError, TypeError, ValueError):  # The operation itself will say what is wrong.
        if (path := os.path.realpath(os.fsdecode(name))) in _copies:
            return
        if os.path.isfile(path):
            # A TemporaryDirectory would be removed by an exit handler of its own.
            stack.callback(shutil.rmtree, folder := tempfile.mkdtemp(), ignore_errors=True)
            _copies[path] = shutil.copy2(path, folder)
        elif not os.path.lexists(path):
            _copies[path] = ""
