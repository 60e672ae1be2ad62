"""Having compiled libraries raise audit events as they use paths. See `libraries.c`."""

import ctypes
import os

from tessel.intercept.preload import loadable_name, loaded


def listen() -> None:
    """From now on, a thread has to `serve`."""
    if error := loaded().tessel_libraries_listen(loadable_name()):
        raise OSError(error, f"cannot watch compiled libraries: {os.strerror(error)}")


def serve() -> None:
    """Raise the events of libraries' own threads, for ever."""
    keeping_lock = ctypes.PYFUNCTYPE(None)(("tessel_libraries_serve", loaded()))
    while True:
        loaded().tessel_libraries_await_request()
        keeping_lock()
