"""Threads and processes that Python would wait for, when Tessel has stopped a correct script.

The lines that would have told them to end have not run, so they may never. Threads get a few
seconds, since the run can start again only once they have gone.
"""

import atexit
import os
import sys
import threading
from contextlib import suppress
from typing import Any, NoReturn

from tessel.client.link import JobStopped
from tessel.script.failures import with_causes
from tessel.system.own_time import time
from tessel.values.errors import CannotTravel, Unfit
from tessel.values.finalizers import flush_open_files

_GRACE_SECONDS = 5.0


def has_threads() -> bool:
    return bool(_threads())


def _threads() -> list[threading.Thread]:
    main = threading.main_thread()
    return [each for each in threading.enumerate() if not each.daemon and each is not main]


def _let_threads_end() -> None:
    """Do as `threading._shutdown` does, but only for so long. Some watch for the main one's end."""
    main: Any = threading.main_thread()
    if sys.version_info >= (3, 13):
        (getattr(main, "_os_thread_handle", None) or main._handle)._set_done()
    else:
        main._tstate_lock.release()
        main._stop()
    deadline = time.monotonic() + _GRACE_SECONDS
    while (threads := _threads()) and (left := deadline - time.monotonic()) > 0:
        with suppress(RuntimeError):  # It has yet to start.
            threads[0].join(left)


def run_exit_handlers_if_any(error: BaseException) -> bool:
    """Return whether the script's end by this error leaves any."""
    if not any(isinstance(each, Unfit | CannotTravel | JobStopped) for each in with_causes(error)):
        return False
    for end_pools in reversed(threading._threading_atexits):  # type: ignore[attr-defined]
        end_pools()
    if has_threads():
        _let_threads_end()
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
