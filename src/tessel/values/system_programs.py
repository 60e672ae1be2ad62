"""The system's programs that a task has run. A kept result does not outlast an upgrade of one."""

import os
from contextlib import suppress
from os import stat  # By name: the script's process wraps `os.stat`.

from tessel.values.software import installed_folders


def is_installed(path: str) -> bool:
    """What is in /dev/shm lasts no longer than its job, as the agent that starts ranks does."""
    folders = tuple(os.path.join(each, "") for each in installed_folders())
    return path.startswith(folders) and not path.startswith("/dev/")


def build_of(path: str) -> str:
    """Return what is the same on all machines that have one build."""
    with suppress(OSError):
        status = stat(path)
        return f"{status.st_size} {status.st_mtime_ns}"
    return ""
