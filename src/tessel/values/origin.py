"""The process as it was before the script's first line. Light, so that it can be imported then."""

import os
import signal
import sys
import time

from tessel.values import threads

#: Or else gfortran, which finds a file behind standard output, would keep its text until the exit.
FORTRAN_UNBUFFERED = "GFORTRAN_UNBUFFERED_PRECONNECTED"
#: Prefixes of the variables that count only as a process starts.
_LOADERS = ("LD_", "GLIBC_TUNABLES", "MALLOC_")


def _open_files() -> set[str]:
    paths = {n: os.path.realpath(f"/proc/self/fd/{n}") for n in os.listdir("/proc/self/fd")}
    return set(filter(os.path.isfile, paths.values())) - set(map(paths.get, "012"))


open_files = _open_files()  #: But for the standard streams.
environment = dict(os.environ)
directory = os.getcwd()
ignored_signals = [int(each) for each in signal.Signals if signal.getsignal(each) is signal.SIG_IGN]
started_ns = time.time_ns() - 10**7  #: No later file is older, though files' times lag by a tick.
#: Whether results are kept for later runs, whose logs and files must be as if the tasks had run.
is_reusable = False
#: Whether the script is the cells of an IPython shell, which shows rich output.
has_shell = False
#: Whether Tessel runs a script, and is not a guest in another program.
has_script = False


def added_variables() -> dict[str, str]:
    """Return what the script has set, for libraries that read it only as they are imported."""
    added = os.environ.items() - environment.items()
    return {name: value for name, value in sorted(added) if name not in threads.VARIABLES}


def for_workers() -> dict[str, str]:
    """Return the variables that a worker of this process's job has, whatever the script has."""
    seed = os.environ.get("PYTHONHASHSEED", "0")
    # By its value, the preloaded library knows to keep it from programs that write to a log.
    fortran = {FORTRAN_UNBUFFERED: environment.get(FORTRAN_UNBUFFERED, "yes, for tessel")}
    return fortran | {"PYTHONHASHSEED": seed}


def for_workers_start() -> dict[bytes, bytes]:
    """Return the environment in which a new process loads what this one would."""
    with open("/proc/self/environ", "rb") as file:
        entries = (os.fsdecode(entry).partition("=") for entry in file.read().split(b"\0"))
    loaders = {name: value for name, _, value in entries if name.startswith(_LOADERS)}
    rest = {name: value for name, value in environment.items() if not name.startswith(_LOADERS)}
    whole = rest | loaders | threads.for_loading(environment) | for_workers()
    if sys.flags.optimize or "PYTHONOPTIMIZE" in whole:
        whole["PYTHONOPTIMIZE"] = str(sys.flags.optimize)
    if "utf8" in sys._xoptions:
        whole["PYTHONUTF8"] = str(sys.flags.utf8_mode)
    return {os.fsencode(name): os.fsencode(value) for name, value in whole.items()}
