"""The system's programs that a task has run. A kept result does not outlast an upgrade of one."""

import os
from contextlib import suppress
from os import stat  # By name: the script's process wraps `os.stat`.

from tessel.values.software import installed_folders


def is_installed(path: str) -> bool:
    return path.startswith(tuple(os.path.join(each, "") for each in installed_folders()))


def build_of(path: str) -> str:
    """Return what is the same on all machines that have one build."""
    with suppress(OSError):
        status = stat(path)
        return f"{status.st_size} {status.st_mtime_ns}"
    return ""
