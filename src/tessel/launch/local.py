"""A node's folder on its machine's own disk, for when its data is on a shared file system."""

import contextlib
import fcntl
import logging
import os
import shutil
import tempfile
from pathlib import Path

import psutil

from tessel.net.cluster import NodePlan, Settings
from tessel.system.errors import ClusterError
from tessel.system.locks import lock_if_supported
from tessel.system.removal import discard_folder

_LEAST_FREE_BYTES = 16 * 2**30
_IN_MEMORY = "tmpfs", "ramfs", "rootfs"

log = logging.getLogger(__name__)


def make_local_folder(settings: Settings, plan: NodePlan) -> Path | None:
    """Return a new, private folder, in place of any that the node left when it was killed."""
    is_under_slurm = settings.launcher == "slurm" or settings.supply is not None
    root = plan.local or (_temporary_disk() if is_under_slurm else "none")
    if root == "none":
        return None
    prefix = f"tessel-{settings.id}-{plan.name}+"
    try:
        os.makedirs(root, exist_ok=True)
        for old in Path(root).glob(f"{prefix}*"):
            with contextlib.suppress(OSError):  # A node of a copy of the cluster is using it.
                descriptor = _hold(old)
                discard_folder(old)
                os.close(descriptor)
        folder = Path(tempfile.mkdtemp(prefix=prefix, dir=root))
        _hold(folder)  # For as long as this process lives.
    except OSError as error:
        raise ClusterError(
            f"cannot make a folder in {root}: {error.strerror}; give another --local, or `none`"
        ) from None
    log.info("first copies and running tasks' files go to %s", folder)
    return folder


def _hold(folder: Path) -> int:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        lock_if_supported(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def is_in_memory(folder: Path) -> bool:
    folder = folder.resolve()
    kinds = {Path(one.mountpoint): one.fstype for one in psutil.disk_partitions(all=True)}
    return next((kinds[one] for one in (folder, *folder.parents) if one in kinds), "") in _IN_MEMORY


def _temporary_disk() -> str:
    """Many sites' machines have no disk. Files there would take memory from the tasks."""
    root = Path(os.environ.get("SLURM_TMPDIR") or tempfile.gettempdir()).resolve()
    if (
        root.is_dir()
        and not is_in_memory(root)
        and shutil.disk_usage(root).free >= _LEAST_FREE_BYTES
    ):
        return str(root)
    log.info("%s is small or in memory, so all goes to the data folder; see --local", root)
    return "none"
