"""Ending what is still alive of a run, such as a paused script or a pool's orphans.

Each of a run's processes maps its file `alive`, and holds a shared lock on it. Its watcher does the
same with `watch`. The locks say whether any is left, and /proc says which, on this machine.
"""

import fcntl
import os
import signal
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from tessel.undo import files, last_words, machines, seals
from tessel.undo.choices import Notify, Refused
from tessel.undo.jobs import LoggedRun, try_lock
from tessel.undo.records import Head

TAKEN = "taken"  #: This file tells a watcher on any machine to end its run.
_GRACE_SECONDS = 2.0  # A script that is awake hears that it is replaced, and says so.
_PATIENCE_SECONDS = 20.0
_SILENT_BEATS = 3


def is_alive(run: LoggedRun) -> bool:
    if files.exists(f"{run.folder}/ended"):
        return False
    return is_held(f"{run.folder}/alive") or (not _is_local(run) and _is_beating(run))


def has_died(run: LoggedRun) -> bool:
    """Whether a run and its watcher are known to have gone, with no need to wait."""
    is_here = run.entry.host == machines.host()
    return is_here and not any(is_held(f"{run.folder}/{name}") for name in ("alive", "watch"))


def end(run: LoggedRun, notify: Notify) -> None:
    """Return once neither a run nor its watcher can change anything."""
    alive, watch = f"{run.folder}/alive", f"{run.folder}/watch"
    if is_alive(run):
        if not _ancestors().isdisjoint(found := holders(alive)):
            raise Refused(
                "this run was started by a run of the same job, which is still alive. Give it"
                " another name with --job"
            )
        if not any(map(_is_paused, found)):
            _wait(lambda: not holders(alive, found), _GRACE_SECONDS)
        if is_alive(run):
            pids = ", ".join(map(str, holders(alive, found)))
            where = f"process {pids}" if pids else f"on {run.entry.host}"
            asked = last_words.ask_for(run, holders(alive, found))
            has_flushed = asked and _wait(lambda: not holders(alive, asked), _PATIENCE_SECONDS)
            loss = "" if has_flushed else ". What that has not flushed to its files is lost"
            notify(f"ending what is still alive of this job's last run ({where}){loss}")
        Path(run.folder, TAKEN).touch()
        if any(map(_is_paused, holders(watch))):  # It could not tell the run's changes from yours.
            kill(watch)
        run.log[Head.FENCED] = 1
        if not _wait(lambda: not kill(alive) and not is_alive(run), _PATIENCE_SECONDS):
            raise Refused(
                f"the last run of this job is still alive on {run.entry.host}, and may change its"
                " files. End it there, and run this again"
            )
    if not _is_local(run):  # With no locks, a paused machine passes for a lost one.
        Path(run.folder, TAKEN).touch()
    while not _outwait_watcher(run):
        if not kill(watch) and not _wait(lambda: not is_held(watch), _PATIENCE_SECONDS):
            break
    run.log[Head.FENCED] = 1


def await_seal(run: LoggedRun) -> None:
    """If a run has just ended, let its watcher seal it."""
    is_sealing = files.exists(f"{run.folder}/ended")  # Then the watcher itself holds `alive`.
    has_ended = is_sealing or not is_held(f"{run.folder}/alive")
    if has_ended and not files.exists(f"{run.folder}/seal"):
        _outwait_watcher(run)


def _outwait_watcher(run: LoggedRun) -> bool:
    """Wait for as long as it is seen to be at work. Return whether it has gone."""
    watch = f"{run.folder}/watch"
    while not _wait(lambda: not is_held(watch), seals.BEAT_SECONDS):
        if not _is_local(run) or not (found := holders(watch)) or any(map(_is_paused, found)):
            return False
    return True


def end_others(run: LoggedRun) -> None:
    """The same, for this process's own run. It stays alive, but can change no more files."""
    run.log[Head.FENCED] = 1
    watch = f"{run.folder}/watch"
    _wait(lambda: not kill(f"{run.folder}/alive"), _PATIENCE_SECONDS)
    _wait(lambda: not kill(watch) and not is_held(watch), _PATIENCE_SECONDS)
    Path(run.folder, "ended").touch()


def is_held(file: str) -> bool:
    with suppress(FileNotFoundError), open(file, "r+b") as opened:
        is_free = try_lock(opened.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB)
        return bool(holders(file)) if is_free is None else not is_free
    return False


def holders(file: str, among: Iterable[int] | None = None) -> list[int]:
    """Return the processes of this machine that map a file. To search them all is slow."""
    if not (status := files.status_of(file)):
        return []
    inode, ending = str(status.st_ino), "/" + "/".join(file.split("/")[-3:])
    found = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))) if among is None else among:
        with suppress(OSError), open(f"/proc/{pid}/maps", errors="surrogateescape") as maps:
            lines = (line for line in maps if line.endswith(ending + "\n"))
            found += [pid] * any(line.split()[4] == inode for line in lines)
    return found


def kill(file: str) -> bool:
    """End those processes. Return whether there were any."""
    found = [pid for pid in holders(file) if pid != os.getpid()]
    for pid in found:
        with suppress(ProcessLookupError, PermissionError):
            os.kill(pid, signal.SIGKILL)
    return bool(found)


def _is_local(run: LoggedRun) -> bool:
    return run.entry.cache.startswith(machines.boot()) and run.entry.host == machines.host()


def _is_beating(run: LoggedRun) -> bool:
    """Watch for a sign of life, for as long as the last is recent by the file system's clock."""

    def last_beat() -> int:
        with suppress(FileNotFoundError), open(f"{run.folder}/beat") as file:  # Past NFS's cache.
            return os.fstat(file.fileno()).st_mtime_ns
        return run.entry.began_ns

    (now := Path(run.index.folder, "lock")).touch()
    first = last_beat()
    left = _SILENT_BEATS * seals.BEAT_SECONDS - max(now.stat().st_mtime_ns - first, 0) / 1e9
    return _wait(lambda: last_beat() != first, left) and not files.exists(f"{run.folder}/ended")


def _fields_of(pid: int) -> list[str]:
    """Return a process's state, its parent, and so on."""
    with suppress(OSError), open(f"/proc/{pid}/stat", errors="surrogateescape") as file:
        return file.read().rpartition(")")[2].split() or ["X", "0"]
    return ["X", "0"]


def _is_paused(pid: int) -> bool:
    return _fields_of(pid)[0] == "T"


def _ancestors() -> set[int]:
    found, pid = set(), os.getpid()
    while pid:
        found.add(pid)
        pid = int(_fields_of(pid)[1])
    return found


def _wait(is_done: Callable[[], bool], seconds: float) -> bool:
    deadline, pause = time.monotonic() + seconds, 0.002
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(pause := min(2 * pause, 0.05))
    return True
