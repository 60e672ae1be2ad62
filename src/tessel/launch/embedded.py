"""The cluster that a script gets when none is named: one head and two nodes on this machine."""

import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple

import xxhash

from tessel.launch.processes import lock, members_command
from tessel.launch.resources import usable_cores
from tessel.wire.cluster import Cluster, ClusterError, HeadPlan, NodePlan, Settings

HEAD = "head0"


class Embedded:
    def __init__(self, job: str) -> None:
        """Start the members without waiting for them. They end when this process does."""
        settings = Settings(heads=[HeadPlan(HEAD)], nodes=_plan_nodes())
        label = re.sub(r"[^\w.-]+", "-", job, flags=re.ASCII)[-40:].strip("-.") or "job"
        self.path = _home() / f"{label}-{xxhash.xxh3_128_hexdigest(os.fsencode(job))}"
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._lock = _lock_folder(self.path, job)
        (self.path / "name").write_bytes(os.fsencode(job))
        cluster = Cluster(self.path)
        self.is_new = not cluster.exists()
        if not self.is_new:
            cluster.settings()  # Refuses another format.
        cluster.save(settings)
        cluster.withdraw_address(HEAD)
        self._supervisor = subprocess.Popen(
            members_command(cluster, "supervise", str(os.getpid())),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            process_group=0,  # Ctrl-C is for the script.
        )

    def stop(self, *, discard: bool) -> None:
        """End the members. `discard` also removes all that they stored."""
        self._supervisor.terminate()
        self._supervisor.wait()
        if discard:
            _remove(self.path)
        os.close(self._lock)


def folders() -> list[Path]:
    """Return the cluster directories of this user's unfinished embedded jobs."""
    return sorted(file.parent for file in _home().glob("[!.]*/cluster.json"))


class Stopped(NamedTuple):
    """What a job's folder tells of it without a head."""

    id: str
    name: str
    opened: float  #: When its latest run began.
    stored_bytes: int


def describe(path: Path) -> Stopped:
    stores = sorted(path.glob("data/node*/packs-*/*"), key=os.path.getmtime)  # Named by job id.
    return Stopped(
        stores[-1].name if stores else path.name.rpartition("-")[2],
        (path / "name").read_text(errors="replace"),
        (path / "name").stat().st_mtime,
        sum(file.stat().st_blocks * 512 for store in stores for file in store.glob("*")),
    )


def discard_stopped(path: Path) -> None:
    descriptor = _lock_folder(path, describe(path).name)
    _remove(path)
    os.close(descriptor)


def _home() -> Path:
    home = os.environ.get("TESSEL_HOME") or Path.home() / ".cache" / "tessel"
    return Path(home).absolute() / "jobs"


def _lock_folder(path: Path, job: str) -> int:
    descriptor = lock(path / "script.lock")
    if descriptor is None:
        raise ClusterError(
            f"the job {job!r} is already running on this machine; wait for it, or give this"
            " run another name with `tessel run --job NAME`"
        )
    return descriptor


def _remove(path: Path) -> None:
    # Moved first, so that being killed part-way leaves no half of a job to resume.
    rubbish = path.with_name(f".{path.name}")
    shutil.rmtree(rubbish, ignore_errors=True)
    path.rename(rubbish)
    shutil.rmtree(rubbish, ignore_errors=True)


def _plan_nodes() -> list[NodePlan]:
    text = os.environ.get("TESSEL_SLOTS", "").strip() or str(usable_cores())
    if not text.isdecimal() or int(text) < 1:
        raise ClusterError(f"TESSEL_SLOTS must be a whole number above 0, not {text!r}")
    shares = (int(text) + 1) // 2, max(1, int(text) // 2)
    return [NodePlan(f"node{i}", slots=slots) for i, slots in enumerate(shares)]
