"""The cluster that a script gets when none is named: one head and two nodes on this machine."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import xxhash

from tessel.launch.processes import lock, members_command
from tessel.launch.resources import usable_cores, usable_memory
from tessel.wire.cluster import Cluster, ClusterError, HeadPlan, NodePlan, Settings


def embedded_home() -> Path:
    """Return the folder that holds the embedded cluster of each unfinished job."""
    home = os.environ.get("TESSEL_HOME") or Path.home() / ".cache" / "tessel"
    return Path(home).absolute() / "jobs"


class Embedded:
    def __init__(self, job: str) -> None:
        """Start the members without waiting for them. They end when this process does."""
        settings = Settings(heads=[HeadPlan("head0")], nodes=_plan_nodes())
        label = re.sub(r"[^\w.-]+", "-", job, flags=re.ASCII)[-40:].strip("-.")
        self.path = embedded_home() / f"{label}-{xxhash.xxh3_128_hexdigest(os.fsencode(job))}"
        self._lock = self._lock_folder(job)
        cluster = Cluster(self.path)
        if cluster.exists():
            cluster.settings()  # Refuses another format.
        cluster.save(settings)
        cluster.withdraw_address("head0")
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
            # Moved first, so that being killed part-way leaves no half of a job to resume.
            rubbish = self.path.with_name(f".{self.path.name}")
            shutil.rmtree(rubbish, ignore_errors=True)
            self.path.rename(rubbish)
            shutil.rmtree(rubbish, ignore_errors=True)
        os.close(self._lock)

    def _lock_folder(self, job: str) -> int:
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = lock(self.path / "script.lock")
        if descriptor is None:
            raise ClusterError(
                f"the job {job!r} is already running on this machine; wait for it, or give this"
                " run another name with `tessel run --job NAME`"
            )
        return descriptor


def _plan_nodes() -> list[NodePlan]:
    text = os.environ.get("TESSEL_SLOTS", "").strip() or str(usable_cores())
    if not text.isdecimal() or int(text) < 1:
        raise ClusterError(f"TESSEL_SLOTS must be a whole number above 0, not {text!r}")
    shares = (int(text) + 1) // 2, max(1, int(text) // 2)
    memory = usable_memory() // 2
    return [NodePlan(f"node{i}", slots=slots, memory=memory) for i, slots in enumerate(shares)]
