"""What a run first did with each path, which says whether a resume needs its first content."""

import os

from tessel.script.files.names import parents
from tessel.script.files.stashes import exists

# What first happened to the content that a path had when the run started.
_REPLACED, _READ_BY_SCRIPT, _READ_BY_TASK, _WRITTEN_BY_SCRIPT = range(4)


class FirstUses:
    """Paths are known by their hashes, since there may be millions."""

    def __init__(self) -> None:
        self._first: dict[int, int] = {}
        self._looks: set[int] = set()
        self._gone: set[int] = set()
        self._has_inputs = False
        self.has_run_programs = False  #: The script has, and those may have read any file.
        self.created: set[str] = set()  #: By the script, once it had seen that they were missing.
        self.updated: set[str] = set()  #: Paths whose later updates are to be reported.
        self.only_appended: set[str] = set()  #: By the script, so they need no original.

    def note_read(self, path: str, *, by_task: bool) -> None:
        self._has_inputs |= by_task
        if self._first.setdefault(key := hash(path), _READ_BY_SCRIPT) and by_task:
            self._first[key] = _READ_BY_TASK
        self._looks.update(map(hash, parents(path)))  # Replacing a folder replaces this too.

    def note_look(self, path: str) -> None:
        self._looks.update(map(hash, (path, *parents(path))))

    def note_write(self, path: str) -> None:
        self._first.setdefault(hash(path), _REPLACED)

    def note_pending(self, path: str) -> None:
        """A path is about to change. A task that read its folder before has read it too."""
        if self._has_inputs and self.is_task_input(path):
            self._first[hash(path)] = _READ_BY_TASK

    def note_opened_to_write(self, path: str) -> None:
        self.note_pending(path)
        self._first.setdefault(hash(path), _WRITTEN_BY_SCRIPT)

    def note_replaced(self, path: str) -> None:
        """Whatever is at `path` from now on is not its first content."""
        self._first[hash(path)] = _REPLACED

    def note_gone(self, folder: str) -> None:
        self._gone.add(hash(folder))

    def has_gone(self, path: str) -> bool:
        """Whether the script has removed or moved a folder at or above a path."""
        return not self._gone.isdisjoint(map(hash, (path, *parents(path))))

    def note_unlisting(self, path: str) -> None:
        """A task removes a file that was there from the start, and has been overwritten since."""
        if hash(os.path.dirname(path) + "/") in self._looks:
            self._first[hash(path)] = _READ_BY_TASK

    def start_anew(self, path: str) -> None:
        """What is at `path` now is to count as its first content."""
        self._first.pop(hash(path), None)
        self.created.discard(path)

    def forget(self) -> None:
        self._first.clear()

    def is_task_input(self, path: str) -> bool:
        return self._use(path) == _READ_BY_TASK

    def is_untouched(self, path: str) -> bool:
        """Whether no task has read this very path, and nothing has written it."""
        return self._first.get(hash(path), _READ_BY_SCRIPT) == _READ_BY_SCRIPT

    def was_seen(self, path: str, content: str) -> bool:
        """Whether the run would go differently if it found the new content of `path` at once.

        `content` is where the old one is.
        """
        if self._use(path) in (_READ_BY_SCRIPT, _READ_BY_TASK) or path in self.created:
            return True
        if hash(path) in self._first:
            return False
        if self.has_run_programs and exists(content):
            return True
        listed = hash(os.path.dirname(path) + "/") in self._looks
        return hash(path) in self._looks or (listed and not exists(content))

    def _use(self, path: str) -> int:
        """Return how the content at `path` was first used, alone or as part of a folder."""
        uses = (self._first.get(hash(each)) for each in (path, *parents(path)))
        return next((use for use in uses if use is not None), _REPLACED)
