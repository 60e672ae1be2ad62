"""The unfinished jobs of a batch array's other tasks.

An array may be a chain of restarts of one job. A task must then not build on another's updates.
"""

from contextlib import suppress
from pathlib import Path

from tessel.script.files.log import Log
from tessel.script.files.stashes import state_of
from tessel.script.link import JobStopped
from tessel.wire.job_names import without_index


class Siblings:
    def __init__(self, home: str, directory: str, title: str) -> None:
        self._updated: dict[str, Log] = {}
        command = without_index(title)
        for file in Path(home).parent.glob("*/*.log") if command != title else ():
            with suppress(OSError), file.open("rb") as log:
                other = Log.parse(str(file), start := log.readline() + log.readline())
                is_sibling = other.title != title and without_index(other.title) == command
                if is_sibling and other.directory == directory and str(file.parent) != home:
                    other = Log.parse(str(file), start + log.read())
                    self._updated |= {path: other for path, item in other.originals.items() if item}

    def before_update(self, path: str) -> None:
        if (other := self._updated.get(path)) and state_of(path) in other.states.get(path, ()):
            raise JobStopped(
                f"this run may update {path} twice: {other.title!r} has updated it, and is"
                " unfinished. Run that task of the array again, or add --fresh to go on from the"
                " files as they are now. If all its tasks are one job, name that variable in"
                " TESSEL_IGNORE_ENV"
            )
