"""The cluster that a script gets when none is named: one head and two nodes on this machine."""

import contextlib
import functools
import os
import re
import shutil
import subprocess
import threading
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from tessel.intercept import observer
from tessel.launch.demand.queue import address_for_nodes
from tessel.launch.processes import lock, members_command
from tessel.launch.resources import usable_cores
from tessel.net.cluster import Cluster, HeadPlan, NodePlan, Settings, Supply
from tessel.protocol import kept
from tessel.protocol.job_names import Folder, Known, title_of
from tessel.protocol.sizes import parse_size
from tessel.system.durable import write_durably
from tessel.system.errors import ClusterError
from tessel.system.removal import discard_folder

HEAD = "head0"
_KEPT_BYTES = 20 * 10**9  # For all of a user's embedded jobs, unless TESSEL_KEEP says otherwise.
_RESERVE_BYTES = 4 * 2**30  # Nodes slow down with less than this free, or a quarter of the disk.


class Busy(ClusterError):
    """Another process holds the job."""


class Embedded:
    def __init__(
        self,
        job: str,
        folder: Folder | None = None,
        title: str = "",
        supply: Supply | None = None,
        *,
        only_looks: bool = False,
    ) -> None:
        """Start the members without waiting for them. They end when this process does."""
        settings = _plan(supply)
        label = re.sub(r"[^\w.-]+", "-", title_of(job), flags=re.ASCII)[-40:].strip("-.") or "job"
        self.name = job
        self.path = home() / "jobs" / f"{label}-{xxhash.xxh3_128_hexdigest(os.fsencode(job))}"
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._lock = lock_folder(self.path, job)
        if not (only_looks and (self.path / "name").exists()):
            self._note_run(folder, title)
        cluster = Cluster(self.path)
        self.is_new = not cluster.exists()
        if not self.is_new:
            cluster.settings()  # Refuses another format.
            cluster.certify(settings)
        cluster.save(settings)
        cluster.withdraw_address(HEAD)
        self._start = functools.partial(
            subprocess.Popen[bytes],
            members_command(cluster, "supervise", str(os.getpid())),
            env=dict(os.environ),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            process_group=0,  # Ctrl-C is for the script.
        )
        self._supervisor = self._start()
        self._is_stopping, self._changing = False, threading.Lock()
        threading.Thread(target=self._revive, name="tessel-members", daemon=True).start()

    def _note_run(self, folder: Folder | None, title: str) -> None:
        write_durably(self.path / "name", os.fsencode(self.name))
        (self.path / "kept").unlink(missing_ok=True)
        if title and title != _title(self.path):
            write_durably(self.path / "title", os.fsencode(title))
        if folder != working_folder(self.path):
            write_durably(self.path / "folder", msgspec.msgpack.encode(folder))

    def _revive(self) -> None:
        """The members end with their supervisor, so one that is killed must start again."""
        with contextlib.suppress(ChildProcessError):  # `stop`, or the script, has waited for it.
            while True:
                os.waitid(os.P_PID, self._supervisor.pid, os.WEXITED | os.WNOWAIT)
                with self._changing:
                    if self._is_stopping or self._supervisor.wait() > 0:
                        return
                    with observer.paused():
                        self._supervisor = self._start()

    def dismiss(self, *, discard: bool, keep: bool) -> None:
        """Begin to `stop`. With either option, the job is no longer listed as unfinished."""
        if self._is_stopping:
            return
        if keep:
            write_durably(self.path / "kept", b"%d" % describe(self.path).stored_bytes)
        with self._changing:
            self._is_stopping = True
        self._supervisor.terminate()
        if discard:  # A slow member must not leave a finished job listed.
            with observer.paused():
                (self.path / "cluster.json").unlink()

    def stop(self, *, discard: bool, keep: bool = False) -> None:
        """End the members. `discard` removes all that they stored, and `keep` marks it kept."""
        self.dismiss(discard=discard, keep=keep)
        self._supervisor.wait()
        if discard:
            with observer.paused():
                _remove(self.path)
        os.close(self._lock)
        if keep:
            drop_surplus()


def folders() -> list[Path]:
    """Return the cluster directories of this user's embedded jobs, unfinished or kept."""
    return sorted(file.parent for file in home().glob("jobs/[!.]*/cluster.json"))


def known() -> dict[Path, Known]:
    found = {}
    for path in folders():
        with contextlib.suppress(FileNotFoundError):  # It has ended since.
            name, opened = os.fsdecode((path / "name").read_bytes()), _opened(path)
            found[path] = Known(name, _title(path), working_folder(path), _is_kept(path), opened)
    return found


def kept_limit(*, is_embedded: bool) -> int:
    """Return the most bytes that `--reuse` may keep, in all copies, however large the disks are."""
    try:
        text = os.environ.get("TESSEL_KEEP", "").strip()
        return parse_size(text) if text else _KEPT_BYTES if is_embedded else 2**62
    except ValueError as error:
        raise ClusterError(f"TESSEL_KEEP: {error}") from None


def drop_surplus() -> None:
    """Remove the kept jobs that there is no more room for."""
    with contextlib.suppress(OSError, ClusterError):  # Another process is at one of them.
        marks = sorted(home().glob("jobs/[!.]*/kept"), key=os.path.getmtime)
        sizes = {str(mark.parent): int(mark.read_bytes()) for mark in marks}
        disk, limit = shutil.disk_usage(home()), kept_limit(is_embedded=True)
        room = disk.free - min(disk.total // 4, _RESERVE_BYTES)
        jobs = list(sizes)
        # The latest has held itself to the limit.
        over = [job for at, job in enumerate(jobs[:-1]) if sum([*sizes.values()][at:]) > limit]
        for path in map(Path, sorted({*over, *kept.to_drop(sizes, room), *kept.too_many(jobs)})):
            descriptor = lock_folder(path, "")
            try:
                if _is_kept(path):
                    _remove(path)
            finally:
                os.close(descriptor)


def working_folder(path: Path) -> Folder | None:
    """Return where a job's latest run began. Releases before 0.3.0 did not record it."""
    try:
        return msgspec.msgpack.decode((path / "folder").read_bytes(), type=Folder)
    except FileNotFoundError:
        return None


class Stopped(NamedTuple):
    """What a job's folder tells of it without a head."""

    id: str
    name: str
    opened: float  #: When its latest run began.
    stored_bytes: int
    title: str
    kept: bool


def describe(path: Path) -> Stopped:
    stores = sorted(path.glob("data/node*/packs-*/*"), key=os.path.getmtime)  # Named by job id.
    return Stopped(
        stores[-1].name if stores else path.name.rpartition("-")[2],
        (path / "name").read_text(errors="replace"),
        _opened(path),
        sum(file.stat().st_blocks * 512 for store in stores for file in store.glob("*")),
        os.fsencode(_title(path)).decode(errors="replace"),
        _is_kept(path),
    )


def discard_stopped(path: Path) -> None:
    descriptor = lock_folder(path, describe(path).name)
    _remove(path)
    os.close(descriptor)


def home() -> Path:
    return Path(os.environ.get("TESSEL_HOME") or Path.home() / ".cache" / "tessel").absolute()


def check_home() -> None:
    """Make the folder, or say why a job cannot keep its records there."""
    try:
        home().mkdir(parents=True, exist_ok=True)
    except OSError as error:
        cause = "it is a file" if home().is_file() else error.strerror
        raise ClusterError(
            f"cannot keep jobs in {home()} ({cause}); set TESSEL_HOME to a folder of yours"
        ) from None


def _title(path: Path) -> str:
    file = path / "title"
    return title_of(os.fsdecode((file if file.exists() else path / "name").read_bytes()))


def _opened(path: Path) -> float:
    return (path / "name").stat().st_mtime


def _is_kept(path: Path) -> bool:
    return (path / "kept").exists()


def lock_folder(path: Path, job: str) -> int:
    descriptor = lock(path / "script.lock")
    if descriptor is None:
        raise Busy(
            f"the job {title_of(job)!r} is already running on this machine; wait for it, or give"
            " this run another name with `tessel run --job NAME`"
        )
    return descriptor


def _remove(path: Path) -> None:
    # Moved first, so that being killed part-way leaves no half of a job to resume.
    rubbish = path.with_name(f".{path.name}")
    discard_folder(rubbish)
    path.rename(rubbish)
    discard_folder(rubbish)


def _plan(supply: Supply | None) -> Settings:
    if supply is None:
        return Settings(heads=[HeadPlan(HEAD)], nodes=_plan_nodes())
    host = address_for_nodes()
    nodes = [NodePlan(f"node{i}", host) for i in range(2)]
    return Settings(tls=True, heads=[HeadPlan(HEAD, host)], nodes=nodes, supply=supply)


def _plan_nodes() -> list[NodePlan]:
    text = os.environ.get("TESSEL_SLOTS", "").strip() or str(usable_cores())
    if not text.isdecimal() or int(text) < 1:
        raise ClusterError(f"TESSEL_SLOTS must be a whole number above 0, not {text!r}")
    shares = (int(text) + 1) // 2, max(1, int(text) // 2)
    return [NodePlan(f"node{i}", slots=slots) for i, slots in enumerate(shares)]
