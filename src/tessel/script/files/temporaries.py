"""The files and folders that the script gets from `tempfile`.

Tasks may use them without declaring it, so tasks' views follow them, unlike the rest of TMPDIR.
With `--reuse` the names of `TemporaryDirectory` folders recur, so that it knows its calls again.
"""

import atexit
import inspect
import linecache
import os
import tempfile
import threading
import weakref
from collections import Counter
from contextlib import suppress
from functools import cached_property
from types import FrameType
from typing import Any

import xxhash

from tessel.script.files.disk import Disk
from tessel.script.files.hooks import unwatched
from tessel.script.link import Link
from tessel.values import tree
from tessel.wire.script import Untrack
from tessel.wire.work import WATCHED

_MAX_FOLLOWED = 64  # Each unit of work lists them all, so any more share a folder.


class Temporaries:
    def __init__(self, link: Link, disk: Disk) -> None:
        self._link, self._disk = link, disk
        self._made: Counter[bytes] = Counter()  # By the text of the line.
        self._lock, self._process = threading.Lock(), os.getpid()
        self._followed = 0

    def make_lasting(self, function: Any, args: Any, kwargs: Any) -> Any:
        """Call `mkdtemp`, `mkstemp` or `NamedTemporaryFile`, whose file may outlive the job."""
        given = dict(zip(inspect.signature(function).parameters, args, strict=False)) | kwargs
        is_bytes = bytes in map(type, given.values())
        if os.getpid() != self._process or given.get("dir") is not None or is_bytes:
            return function(*args, **kwargs)
        with self._lock:
            self._followed += 1
            if self._followed > _MAX_FOLLOWED and tempfile.gettempdir() == self._shared[0]:
                return function(**given | {"dir": self._shared[1]})
        made = function(*args, **kwargs)
        path = made[1] if type(made) is tuple else getattr(made, "name", made)
        if self._followed <= _MAX_FOLLOWED:
            with unwatched:
                self.track(os.path.realpath(os.fsdecode(path)))
        return made

    def make(self, args: Any, kwargs: Any, caller: FrameType) -> Any:
        folder: Any = tempfile.TemporaryDirectory(*args, **kwargs)
        if os.getpid() != self._process or type(folder.name) is not str:
            return folder
        given = inspect.signature(tempfile.TemporaryDirectory).bind(*args, **kwargs).arguments
        if given.get("dir") is not None or not given.get("delete", True):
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
    def _shared(self) -> tuple[str, str]:
        """TMPDIR, and the folder in it."""
        with unwatched:
            os.chmod(folder := tempfile.mkdtemp(), 0o711)
            self.track(os.path.realpath(folder))
        atexit.register(_remove_if_empty, folder, os.getpid())
        return os.path.dirname(folder), folder

    @cached_property
    def _root(self) -> str:
        with unwatched, self._disk.publishing():
            temporary = os.path.realpath(tempfile.gettempdir())
            root = f"{temporary}/tessel-temporary-{self._link.ready().job_id}"
            self._disk.journal.litter(root)
            tree.remove(root)
            os.mkdir(root, 0o700)
        self.track(root)
        return root


def _remove_if_empty(folder: str, process: int) -> None:
    with suppress(OSError), unwatched:
        if os.getpid() == process:
            os.rmdir(folder)
