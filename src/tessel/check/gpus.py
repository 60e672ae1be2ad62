"""Calls with `gpus` that run in the script's own process.

A GPU's runtime reads its variable once, so one process cannot show a call other devices than the
script has. Any loaded code that holds the variable's name counts as a runtime. Whether it has read
that yet, and who uses it next, cannot be seen. Programs that end with the call are not concerned.
"""

import functools
import mmap
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from types import FrameType

import psutil

from tessel.check.findings import place_of
from tessel.client.link import JobStopped
from tessel.intercept import observer
from tessel.paths import hooks
from tessel.script.tasks import Task
from tessel.system import devices
from tessel.values import allocation, origin


class Gpus:
    def __init__(self) -> None:
        self.refusal: JobStopped | None = None  #: It stands even if the script catches it.
        self._left: set[psutil.Process] = set()  # By calls with `gpus`.

    @contextmanager
    def granted(self, task: Task, caller: FrameType) -> Iterator[None]:
        with observer.paused(), hooks.unwatched:
            own = devices.usable(origin.environment)[: task.options.gpus]
            shown = devices.showing(origin.environment, own)
            (variable,) = shown
            is_same = devices.shows_only(os.environ, variable, own)

        def refuse_runtime() -> None:
            if not is_same and (runtime := _runtime_of(variable, self._left)):
                self.refusal = JobStopped(
                    f"{place_of(caller).removeprefix('tessel: ')}{task.name} has"
                    f" gpus={task.options.gpus}, but runs in the script's process, which has other"
                    f" devices. {os.path.basename(runtime)} may look for them only once. Start the"
                    f" run with {variable}={shown[variable]}, leave that as it is, and give every"
                    " call the same `gpus` or none. Or take `gpus` off this call"
                )
                raise self.refusal

        refuse_runtime()
        allocation.own_devices, before = shown, _descendants()
        try:
            yield
        finally:
            allocation.own_devices = {}
            self._left |= _descendants() - before
            refuse_runtime()


def _descendants() -> set[psutil.Process]:
    with observer.paused(), hooks.unwatched:
        return set(psutil.Process().children(recursive=True))


def _runtime_of(variable: str, left: set[psutil.Process]) -> str | None:
    """Look in the script's helpers too, such as a pool. A cluster has other sessions."""
    others = _descendants()
    with observer.paused(), hooks.unwatched:
        for process in psutil.Process(), *others:
            with suppress(psutil.Error, ProcessLookupError):
                is_helper = process in left or os.getsid(process.pid) == os.getsid(0)
                for part in process.memory_maps(grouped=False) if is_helper else ():
                    if "x" in part.perms and _holds(part.path, variable):
                        return part.path
    return None


@functools.cache
def _holds(path: str, text: str) -> bool:
    try:
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            return data.find(text.encode()) >= 0
    except (OSError, ValueError):  # Code that was generated has no file.
        return False
