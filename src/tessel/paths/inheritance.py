"""What a file takes from its folder only as it is made: an NFSv4 list, Lustre's stripes, a label.

None of these can be added afterwards as a POSIX list can, so a file that was made under other
settings is made again in its own folder. A rename then keeps them.
"""

import os
import struct
from contextlib import suppress
from os import lstat, readlink  # By name, because the ones in `os` get wrapped.
from stat import S_IMODE, S_ISDIR, S_ISLNK

from tessel.paths.hooks import unwatched
from tessel.trees import tree

_LIST = "system.nfs4_acl"
_WHOLE = "lustre.lov", "security.selinux"
_INHERIT = 0x1 | 0x2 | 0x4  # An entry's flags: for files, for folders, and for one level only.
_ENTRY = struct.Struct(">4I")  # Type, flags, rights, and the length of the name that follows.
_ZEROS = bytes(2**16)


def of(folder: str) -> bytes:
    """Return something that is the same for folders that pass the same on."""
    return b"\0".join([_inherited_entries(folder), *(attribute(folder, name) for name in _WHOLE)])


def has_own_list(folder: str) -> bool:
    """Whether the server sets a new file's permissions, which a chmod would then spoil."""
    return bool(_inherited_entries(folder))


def differs(staged: str, folder: str) -> bool:
    return has_own_list(folder) or of(os.path.dirname(staged)) != of(folder)


def make_again(staged: str, folder: str, umask: int) -> None:
    """Replace a staged tree by a copy that was made in `folder`."""
    draft, made = f"{folder}/.tessel-copy-{os.urandom(8).hex()}", dict[int, str]()
    if lstat(folder or "/").st_dev != lstat(os.path.dirname(staged)).st_dev:
        return  # It has to be copied there anyway.
    with unwatched:
        try:
            for name, status in (items := tree.walk(staged)):
                if S_ISDIR(status.st_mode):
                    os.mkdir(draft + name)
                elif S_ISLNK(status.st_mode):
                    os.symlink(readlink(staged + name), draft + name)
                elif (first := made.setdefault(status.st_ino, name)) != name:
                    os.link(draft + first, draft + name)
                else:
                    _copy(staged + name, draft + name)
            for name, status in reversed(items):
                _finish(draft + name, status, umask)
            tree.remove(staged)
            tree.move(draft, staged)
        finally:
            tree.remove(draft)


def attribute(path: str, name: str) -> bytes:
    with suppress(OSError), unwatched:
        return os.getxattr(path or "/", name)
    return b""


def _inherited_entries(folder: str) -> bytes:
    entries, found, at = attribute(folder, _LIST), b"", 4
    while at + _ENTRY.size <= len(entries):
        _, flags, _, length = _ENTRY.unpack_from(entries, at)
        end = at + _ENTRY.size + length + -length % 4
        found += entries[at:end] if flags & _INHERIT else b""
        at = end
    return found


def _copy(source: str, target: str) -> None:
    with open(source, "rb") as old, open(target, "xb") as new:
        while block := old.read(len(_ZEROS)):
            new.seek(len(block), os.SEEK_CUR) if block == _ZEROS else new.write(block)
        new.truncate()


def _finish(path: str, status: os.stat_result, umask: int) -> None:
    usual = (0o777 if S_ISDIR(status.st_mode) else 0o666) & ~umask
    if not S_ISLNK(status.st_mode) and S_IMODE(status.st_mode) != usual:
        os.chmod(path, S_IMODE(status.st_mode))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns), follow_symlinks=False)
