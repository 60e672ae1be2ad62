"""Programs that the script has started, and that are still running.

The script's hooks do not see what they read, so nothing pending may be left stale in their sight.
"""

import os
import re
import time
from contextlib import suppress

import psutil

from tessel.script.files.hooks import unwatched
from tessel.values import origin

_TESSELS = re.compile(r"-m tessel\.|tessel\.script\.files\.sealing|^/bin/sh -c read line; printf")
_HELPERS = re.compile(r"multiprocessing\.(resource_tracker|forkserver)|loky\.backend\.resource_t")
_PIPELINE_SECONDS = 0.05  # The other commands of the script's pipeline start with it.
_SHELLS_OWN = "_", "SHLVL", "PWD", "OLDPWD"


class Programs:
    def __init__(self) -> None:
        self._may_run = True
        self._since = 0.0  # When it started the first of those that may have left a daemon.

    def saw_start(self) -> None:
        self._may_run, self._since = True, self._since or time.time()

    def are_running(self) -> bool:
        if self._may_run:
            with unwatched:
                commands = [(child, _command(child)) for child in psutil.Process().children()]
                users = [(child, text) for child, text in commands if not _TESSELS.search(text)]
                if any(_is_working(child, text) for child, text in users) or _has_orphans():
                    return True
                if self._since and _has_daemons(self._since):
                    return True
            self._since = 0.0
            # A fork server starts workers with no event here.
            self._may_run = any("forkserver" in text for _, text in users)
        return False


def _has_orphans() -> bool:
    """A program that a shell has left in the background stays in the script's process group."""
    group, since = os.getpgrp(), psutil.Process().create_time() + _PIPELINE_SECONDS
    for pid in psutil.pids():
        with suppress(psutil.Error, OSError):
            if os.getpgid(pid) == group and (process := psutil.Process(pid)).create_time() > since:
                is_orphan = (parent := process.ppid()) == 1 or os.getpgid(parent) != group
                if is_orphan and _command(process):
                    return True
    return False


def _has_daemons(since: float) -> bool:
    """One that has left the group is an orphan with the script's directory or environment."""
    script = psutil.Process()
    adopters = {1, *(each.pid for each in script.parents())}
    # Start times count from the boot, which is known only to the second.
    earliest = since - time.time() + time.clock_gettime(time.CLOCK_BOOTTIME) - _PIPELINE_SECONDS
    earliest += psutil.boot_time()
    variables = {item for item in os.environ.items() if item[0] not in _SHELLS_OWN}
    for pid in psutil.pids():
        with suppress(psutil.Error, OSError):
            process = psutil.Process(pid)
            is_new = process.create_time() > earliest and process.ppid() in adopters
            if is_new and os.getpgid(pid) != os.getpgrp():
                is_near = f"{process.cwd()}/".startswith(origin.directory.rstrip("/") + "/")
                is_heir = is_near or variables <= process.environ().items()
                if is_heir and (text := _command(process)) and not _TESSELS.search(text):
                    return True
    return False


def _command(process: psutil.Process) -> str:
    """Return "" for one that has ended."""
    with suppress(psutil.Error):
        return " ".join(process.cmdline())
    return ""


def _is_working(process: psutil.Process, command: str) -> bool:
    with suppress(psutil.Error):
        return bool(process.children() if _HELPERS.search(command) else command)
    return False
