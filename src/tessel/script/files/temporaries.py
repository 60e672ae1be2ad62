"""Names for the script's `TemporaryDirectory` that recur, so that `--reuse` knows its calls again.

Any name is as good as the random one. A skipped task must leave what it wrote there, declared or
not, so these folders lie in one that tasks' views follow, unlike the rest of TMPDIR.
"""

import inspect
import linecache
import os
import tempfile
import weakref
from collections import Counter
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


class Temporaries:
    def __init__(self, link: Link, disk: Disk) -> None:
        self._link, self._disk = link, disk
        self._made: Counter[bytes] = Counter()  # By the text of the line.

    def make(self, args: Any, kwargs: Any, caller: FrameType) -> Any:
        folder: Any = tempfile.TemporaryDirectory(*args, **kwargs)
        if not self._link.is_reusable or type(folder.name) is not str:
            return folder
        given = inspect.signature(tempfile.TemporaryDirectory).bind(*args, **kwargs).arguments
        if given.get("dir") is not None or not given.get("delete", True):
            return folder
        line = linecache.getline(caller.f_code.co_filename, caller.f_lineno).strip().encode()
        self._made[line] += 1
        middle = xxhash.xxh3_64_hexdigest(line, self._made[line])
        name = os.path.basename(
            f"{given.get('prefix') or 'tmp'}{middle}{given.get('suffix') or ''}"
        )
        os.mkdir(path := f"{self._root}/{name}", 0o700)
        os.rmdir(folder.name)
        _, cleanup, _, options = folder._finalizer.detach()
        folder.name, folder._finalizer = path, weakref.finalize(folder, cleanup, path, **options)
        return folder

    @cached_property
    def _root(self) -> str:
        with unwatched, self._disk.publishing():
            temporary = os.path.realpath(tempfile.gettempdir())
            root = f"{temporary}/tessel-temporary-{self._link.ready().job_id}"
            self._disk.journal.litter(root)
            tree.remove(root)
            os.mkdir(root, 0o700)
        self._link.tell(Untrack(WATCHED + os.fsencode(root)))
        return root
