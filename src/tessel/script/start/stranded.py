"""Threads and processes that Python would wait for, when Tessel has stopped a correct script.

The lines that would have told them to end have not run, so they may never.
"""

import atexit
import os
import sys
import threading
from typing import Any, NoReturn

from tessel.client.link import JobStopped
from tessel.script.failures import with_causes
from tessel.values.errors import CannotTravel, Unfit
from tessel.values.finalizers import flush_open_files


def has_threads() -> bool:
    return any(not each.daemon for each in set(threading.enumerate()) - {threading.main_thread()})


def run_exit_handlers_if_any(error: BaseException) -> bool:
    """Return whether the script's end by this error leaves any."""
    if not any(isinstance(each, Unfit | CannotTravel | JobStopped) for each in with_causes(error)):
        return False
    for end_pools in reversed(threading._threading_atexits):  # type: ignore[attr-defined]
        end_pools()
    if not has_threads() and all(each.daemon for each in _children()):
        return False
    if util := sys.modules.get("multiprocessing.util"):
        atexit.unregister(util._exit_function)  # It joins them.
    atexit._run_exitfuncs()
    if util and not has_threads():
        util._run_finalizers(0)  # They end managers.
        if all(each.daemon for each in _children()):
            util._exit_function()
            return False
    return True


def exit_with(status: int | str | None) -> NoReturn:
    for child in _children():
        child.kill()
    if isinstance(status, str):
        print(status, file=sys.stderr)
    flush_open_files()
    os._exit(status if isinstance(status, int) else 1)


def _children() -> list[Any]:
    module = sys.modules.get("multiprocessing")
    return module.active_children() if module else []
