"""The files and folders that the script gets from `tempfile`, which tasks may use undeclared.

`TemporaryDirectory` folders lie in a folder that tasks' views follow, unlike the rest of TMPDIR.
With `--reuse` their names recur, so that it knows its calls again. The others are used in place,
so their uses are ordered by waiting: see `undeclared.turns`.
"""

import inspect
import linecache
import os
import re
import tempfile
import threading
import weakref
from collections import Counter
from collections.abc import Iterator
from functools import cached_property
from types import FrameType
from typing import Any

import xxhash

from tessel.script.files.disk import Disk
from tessel.script.files.hooks import unwatched
from tessel.script.files.names import parents
from tessel.script.link import Link
from tessel.values import hooks, tree
from tessel.wire.script import Untrack
from tessel.wire.work import WATCHED

_USUAL = "/tmp", "/var/tmp", "/dev/shm"
_NAME = re.compile(r"[^/\s\"';&|<>(),:]*")
_INEXACT = re.compile(r"[*?{%]|\.\.")


class Temporaries:
    def __init__(self, link: Link, disk: Disk) -> None:
        self._link, self._disk = link, disk
        self._made_at: dict[str, int] = {}  # The next ticket, for what tasks use in place.
        #: The folders that those are in: the real path by each spelling, with a final slash.
        self.folders: dict[str, str] = {}
        self._made: Counter[bytes] = Counter()  # By the text of the line.
        self._lock, self._process = threading.Lock(), os.getpid()
        hooks.is_own_temporary = lambda path: any(self.named_in(path))

    def make_lasting(self, function: Any, args: Any, kwargs: Any) -> Any:
        """Call `mkdtemp`, `mkstemp` or `NamedTemporaryFile`, whose file may outlive the job."""
        made = function(*args, **kwargs)
        self._note(made[1] if type(made) is tuple else getattr(made, "name", made))
        return made

    def _note(self, made: str | bytes) -> None:
        if os.getpid() == self._process:
            with unwatched:
                folder = os.path.dirname(path := os.path.realpath(text := os.fsdecode(made)))
                if folder in map(os.path.realpath, (tempfile.gettempdir(), *_USUAL)):
                    self._made_at[path] = self._link.next_ticket
                    spellings = f"{folder}/", f"{os.path.dirname(text)}/"
                    self.folders = self.folders | dict.fromkeys(spellings, f"{folder}/")

    def steps_to(self, path: str) -> list[str]:
        """Return a path and its folders, up to the one that the script got. Empty if none is."""
        steps = [path, *parents(path)]
        return next((steps[: at + 1] for at, step in enumerate(steps) if step in self._made_at), [])

    def named_in(self, text: str) -> Iterator[str]:
        """Yield the paths in a text. For a command or a pattern, all that the script got there."""
        for spelling, folder in self.folders.items():
            if spelling in text:
                before, *rests = text.split(spelling)
                is_exact = not before and len(rests) == 1 and not _INEXACT.search(rests[0])
                if is_exact and self.steps_to(path := os.path.normpath(folder + rests[0])):
                    yield path
                else:
                    tops = (folder + _NAME.findall(rest)[0] for rest in rests)
                    yield from filter(self._made_at.__contains__, tops)

    def is_discarded_for_good(self, path: str) -> bool:
        """Whether it is a `TemporaryDirectory`, which nothing is made in the place of."""
        return "_root" in vars(self) and os.path.dirname(path) == self._root

    def may_be_in_use(self, path: str) -> bool:
        """Whether a call has been made since the script got a path, or its folder, in that way."""
        ticket = self._link.next_ticket
        steps = (path, *parents(path)) if self._made_at else ()
        return any(self._made_at.get(step, ticket) < ticket for step in steps)

    def make(self, args: Any, kwargs: Any, caller: FrameType) -> Any:
        folder: Any = tempfile.TemporaryDirectory(*args, **kwargs)
        if os.getpid() != self._process or type(folder.name) is not str:
            return folder
        given = inspect.signature(tempfile.TemporaryDirectory).bind(*args, **kwargs).arguments
        if given.get("dir") is not None or not given.get("delete", True):
            self._note(folder.name)
            return folder
        with self._lock:
            root, (parent, name) = self._root, os.path.split(folder.name)
            if self._link.is_reusable:
                line = linecache.getline(caller.f_code.co_filename, caller.f_lineno)
                self._made[key := line.strip().encode()] += 1
                middle = xxhash.xxh3_64_hexdigest(key, self._made[key])
                name = os.path.basename(
                    f"{given.get('prefix') or 'tmp'}{middle}{given.get('suffix') or ''}"
                )
        if os.path.realpath(parent) != os.path.dirname(root):
            return folder  # The script has chosen another place for temporary files since.
        os.mkdir(path := f"{root}/{name}", 0o700)
        os.rmdir(folder.name)
        _, cleanup, _, options = folder._finalizer.detach()
        folder.name, folder._finalizer = path, weakref.finalize(folder, cleanup, path, **options)
        return folder

    def track(self, folder: str) -> None:
        """Have tasks' views follow a folder in TMPDIR."""
        self._link.tell(Untrack(WATCHED + os.fsencode(folder)))

    def close(self) -> None:
        """The job has ended. Later folders are left where Python puts them."""
        self._process = 0

    @cached_property
    def _root(self) -> str:
        with unwatched, self._disk.publishing():
            temporary = os.path.realpath(tempfile.gettempdir())
            root = f"{temporary}/tessel-temporary-{self._link.ready().job_id}"
            self._disk.run.litter(root)
            tree.remove(root)
            os.mkdir(root, 0o700)
        self.track(root)
        return root
