"""Where workers keep their files."""

import contextlib
import fcntl
import os
import re
import struct
import tempfile
from pathlib import Path

from tessel.system.removal import discard_folder

# From linux/fs.h.
_GET_FLAGS, _SET_FLAGS, _TOP_OF_HIERARCHY = 0x80086601, 0x40086602, 0x20000
_POOL_FOLDER = re.compile(r"(tmp|[0-9a-f]{8,}-)[a-z0-9_]{8}")  # "tmp" before 0.3.0.
_HELD_FILE = re.compile(r"held-[0-9a-f]{16}")  # See `tessel.node.orphans`.
#: `ROOT_MAX` in `intercept/view.h`, less what a pool's and a worker's folders add.
_LONGEST_WORK_BYTES = 1023 - len(f"/{'0' * 32}-12345678/999/files")


def check_length(work: Path) -> None:
    if (excess := len(os.fsencode(work)) - _LONGEST_WORK_BYTES) > 0:
        raise SystemExit(
            f"tessel: the path of {work.parent} is too long for a node's folder. Give the node one"
            f" whose path is shorter by {excess} bytes or more"
        )


def clear_work(work: Path, *, was_a_nodes: bool) -> None:
    """Remove what an earlier node's workers left. Refuse a folder that holds anything else."""
    names = sorted(os.listdir(work)) if work.is_dir() else []
    for name in names:
        if not (was_a_nodes and (_POOL_FOLDER.fullmatch(name) or _HELD_FILE.fullmatch(name))):
            raise SystemExit(
                f"tessel: {work} holds {name!r}, which Tessel did not make. Give the node a"
                " --data-dir of its own, or move that away"
            )
    for name in names:
        (os.unlink if _HELD_FILE.fullmatch(name) else discard_folder)(work / name)


def make_pool_folder(root: Path, job: str) -> Path:
    """Return a new folder whose subfolders ext4 will place far apart, as `chattr +T` would.

    Otherwise all workers take inodes from one group, and queue for its lock with each new file.
    """
    folder = tempfile.mkdtemp(prefix=f"{job}-", dir=root)
    descriptor = os.open(folder, os.O_RDONLY)
    with contextlib.suppress(OSError):  # Other file systems have no such flag.
        (flags,) = struct.unpack("i", fcntl.ioctl(descriptor, _GET_FLAGS, bytes(4)))
        fcntl.ioctl(descriptor, _SET_FLAGS, struct.pack("i", flags | _TOP_OF_HIERARCHY))
    os.close(descriptor)
    return Path(folder)
