"""The files and folders that the script gets from `tempfile`, which tasks may use undeclared.

They are checked like any others. But they are made to be handed to tasks, so the script is quicker
to wait before it uses one: see `undeclared.looks`. `TemporaryDirectory` folders lie in a folder of
the job's own. Their names recur in each of its runs, so that it knows its calls again.
"""

import inspect
import linecache
import os
import tempfile
import threading
import weakref
from collections import Counter
from functools import cached_property
from types import FrameType
from typing import Any

import xxhash

from tessel.client.link import Link
from tessel.paths.disk import Disk
from tessel.paths.hooks import unwatched
from tessel.paths.names import parents
from tessel.protocol.script import Untrack
from tessel.protocol.work import WATCHED
from tessel.trees import tree
from tessel.values.untracked import is_untracked


class Temporaries:
    def __init__(self, link: Link, disk: Disk) -> None:
        self._link, self._disk = link, disk
        self._made_at: dict[str, int] = {}  # The next ticket.
        self._tracked: set[str] = set()
        self._made: Counter[bytes] = Counter()  # By the text of the line.
        self._lock, self._process = threading.Lock(), os.getpid()
        if named := os.environ.get("TMPDIR"):
            self.track(os.path.realpath(named))

    def make_lasting(self, function: Any, args: Any, kwargs: Any) -> Any:
        """Call `mkdtemp`, `mkstemp` or `NamedTemporaryFile`, whose file may outlive the job."""
        made = function(*args, **kwargs)
        self._note(made[1] if type(made) is tuple else getattr(made, "name", made))
        return made

    def _note(self, made: str | bytes) -> None:
        if os.getpid() == self._process:
            with unwatched:
                path = os.path.realpath(os.fsdecode(made))
                if (folder := os.path.dirname(path)) == os.path.realpath(tempfile.gettempdir()):
                    self.track(folder)
                self._made_at[path] = self._link.next_ticket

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
            root, parent = self._root, os.path.dirname(folder.name)
            line = linecache.getline(caller.f_code.co_filename, caller.f_lineno)
            key = line.strip().encode() + os.fsencode("" if self._link.is_reusable else root)
            self._made[key] += 1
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
        """Have tasks' views follow a folder, even if their nodes keep their own files there."""
        if folder not in self._tracked and not is_untracked(folder):
            self._tracked.add(folder)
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
