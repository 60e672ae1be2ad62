"""File locks, on file systems that may have none, such as Lustre mounted without `flock`."""

import errno
import fcntl
import os

from tessel.system.errors import ClusterError

UNSUPPORTED = errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP


def lock_if_supported(descriptor: int, how: int) -> bool:
    """Call `flock`. Return False if the file system has no locks."""
    try:
        fcntl.flock(descriptor, how)
    except OSError as error:
        if error.errno not in UNSUPPORTED:
            raise
        return False
    return True


def no_locks(folder: str | os.PathLike[str], setting: str = "it") -> ClusterError:
    return ClusterError(
        f"cannot lock files in {folder}; put {setting} on a file system with locks, such as NFS"
        " with its lock service, or Lustre mounted with `flock`"
    )
