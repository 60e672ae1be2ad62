"""The script's process in a dry run; see `dry_run`. Its one argument is that run's folder.

Like a rehearsal, it kills itself before it would do anything that cannot be undone.
"""

import pickle
import posix
import sys
import traceback
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, NoReturn

from tessel import undo
from tessel.check import rehearsal
from tessel.client.link import JobStopped
from tessel.paths.hooks import unwatched
from tessel.script import engine
from tessel.script.ending import is_success
from tessel.script.session import Session
from tessel.script.start import runner
from tessel.usercode.gating.sources import is_users

OPTIONS, ENDING = "options", "ending"  #: Files in that folder.


class Ending(NamedTuple):
    line: str = ""  #: Where the script stopped, unless that was its end.
    error: str = ""
    is_refusal: bool = False  #: The error is Tessel's.


def main() -> None:
    folder = Path(sys.argv[1])

    def on_start() -> None:
        session = engine.current
        assert isinstance(session, Session)

        def finish(error: BaseException | None) -> NoReturn:
            ending = _describe(error)
            try:
                session.end_dry_run()
            except JobStopped as stop:
                ending = ending._replace(error=str(stop), is_refusal=True)
            with unwatched, undo.paused():
                (folder / ENDING).write_bytes(pickle.dumps(ending))
            with suppress(OSError, ValueError):
                sys.stderr.flush()
            posix._exit(0)  # The one in `os` would finish the session first.

        session.finish = finish  # type: ignore[method-assign]
        session.is_resumable = False  # So `os._exit` comes there too.
        rehearsal.end_before_being_seen()

    runner.run(pickle.loads((folder / OPTIONS).read_bytes()), on_start)


def _describe(error: BaseException | None) -> Ending:
    if error is None or is_success(error):
        return Ending()
    places = [(each.f_code.co_filename, at) for each, at in traceback.walk_tb(error.__traceback__)]
    line = next((f"{file}:{at}" for file, at in reversed(places) if is_users(file)), "")
    if isinstance(error, JobStopped):
        return Ending(line, str(error), is_refusal=True)
    return Ending(line, traceback.format_exception_only(error)[0].strip())
