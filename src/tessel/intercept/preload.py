"""Where the library is that gives tasks their view of files; see `tessel.worker.files.table`."""

import ctypes
import functools
import os
import sysconfig
from pathlib import Path

LIBRARY = str(Path(__file__).parents[1] / f"_view{sysconfig.get_config_var('EXT_SUFFIX')}")


def with_preload(environment: dict[bytes, bytes], library: str = LIBRARY) -> dict[bytes, bytes]:
    """Add the library after the user's own. It takes itself out again as it is loaded."""
    users, name = environment.get(b"LD_PRELOAD"), loadable_name(library)
    return environment | {b"LD_PRELOAD": name if users is None else users + b":" + name}


@functools.cache
def loadable_name(library: str = LIBRARY) -> bytes:
    if " " in library or ":" in library:  # The loader would split the path there.
        descriptor = os.open(library, os.O_RDONLY)
        os.set_inheritable(descriptor, True)  # This very process may load it, after an exec.
        return b"/proc/%d/fd/%d" % (os.getpid(), descriptor)
    return os.fsencode(library)


@functools.cache
def loaded() -> ctypes.CDLL:
    """A job's program has the library already, and perhaps from another installation."""
    process = ctypes.CDLL(None)
    return process if hasattr(process, "tessel_log_attach") else ctypes.CDLL(LIBRARY)
