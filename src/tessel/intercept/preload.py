"""Where the library is that gives tasks their view of files; see `tessel.worker.files.table`."""

import ctypes
import functools
import os
import sysconfig
from pathlib import Path

LIBRARY = str(Path(__file__).parents[1] / f"_view{sysconfig.get_config_var('EXT_SUFFIX')}")


def with_preload(environment: dict[bytes, bytes]) -> dict[bytes, bytes]:
    """Add the library after the user's own. It takes itself out again as it is loaded."""
    users = environment.get(b"LD_PRELOAD")
    return environment | {
        b"LD_PRELOAD": loadable_name() if users is None else users + b":" + loadable_name()
    }


@functools.cache
def loadable_name() -> bytes:
    if " " in LIBRARY or ":" in LIBRARY:  # The loader would split the path there.
        return b"/proc/%d/fd/%d" % (os.getpid(), os.open(LIBRARY, os.O_RDONLY))
    return os.fsencode(LIBRARY)


@functools.cache
def loaded() -> ctypes.CDLL:
    """A job's program has the library already, and perhaps from another installation."""
    process = ctypes.CDLL(None)
    return process if hasattr(process, "tessel_log_attach") else ctypes.CDLL(LIBRARY)
