"""Files that exit handlers write after Ctrl-C, when the job has ended and keeps no originals.

Such a handler fails if it uses a result that was never synced. The files that it then has open are
put back as they were, or they would be left empty.
"""

import os
import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

from tessel.script.files import hooks
from tessel.script.files.merge import open_paths
from tessel.values.finalizers import flush_open_files

_copies: dict[str, str] = {}  # By path, with "" if there was nothing.
_spoilt: set[str] = set()


def note_refusal() -> None:
    if _copies:
        with hooks.unwatched:
            _spoilt.update(_copies.keys() & open_paths(to_write=True))


@contextmanager
def put_back() -> Iterator[None]:
    with ExitStack() as stack:
        handlers: dict[str, hooks.Handler] = {"open": lambda e: _before_open(e[0], e[2], stack)}
        hooks.listen(handlers)
        try:
            yield
        finally:
            hooks.stop_listening(handlers)
            flush_open_files()
            for path in sorted(_spoilt):
                with suppress(OSError):
                    if _copies[path]:
                        shutil.copy2(_copies[path], path)
                    else:
                        os.unlink(path)
                    print(
                        f"tessel: {path} is as it was before an exit handler failed to write it",
                        file=sys.stderr,
                    )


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
