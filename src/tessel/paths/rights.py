"""Who may use a published file: what it takes from the file that it replaces, or from its folder.

Versions hold only modes. Owners, groups and access lists are the disk's.
"""

import os
import struct
from contextlib import suppress
from os import access, lstat, stat_result  # By name, because the ones in `os` get wrapped.
from stat import S_IMODE, S_ISDIR, S_ISGID, S_ISLNK, S_ISREG, S_IWUSR

from tessel.paths import inheritance
from tessel.trees import tree

_ACCESS, _DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
_OWNER, _GROUP, _MASK, _OTHERS = 0x01, 0x04, 0x10, 0x20


def is_forbidden(path: str, status: stat_result) -> bool:
    """Whether it is another's file, which this process may not write."""
    return S_ISREG(status.st_mode) and status.st_uid != os.geteuid() and not access(path, os.W_OK)


def is_protected(path: str, status: stat_result) -> bool:
    """Whether a file's mode keeps this process from writing it, as it would not keep root."""
    return not status.st_mode & S_IWUSR and not access(path, os.W_OK)


def can_pass_for(status: stat_result) -> bool:
    """Whether a new file of this account can have that owner and group."""
    return status.st_uid == os.geteuid() and status.st_gid in (os.getegid(), *os.getgroups())


def default_list(folder: str) -> bytes:
    return inheritance.attribute(folder, _DEFAULT)


def has_list(folder: str) -> bool:
    """Whether a folder has a say in its new files' permissions."""
    return bool(default_list(folder)) or inheritance.has_own_list(folder)


def usual_mode(default: bytes, umask: int) -> int:
    """Return a new folder's mode. A `default` access list overrides the umask."""
    if not default:
        return 0o777 & ~umask
    bits: dict[int, int] = dict(struct.iter_unpack("<HH4x", default[4:]))
    return bits[_OWNER] << 6 | bits.get(_MASK, bits[_GROUP]) << 3 | bits[_OTHERS]


def is_special(folder: str, staged: str) -> bool:
    """Whether a staged tree may differ from one that is made in a folder."""
    is_plain = not (default_list(folder) or lstat(folder or "/").st_mode & S_ISGID)
    return not is_plain or inheritance.differs(staged, folder)


def mode_in(folder: str, mode: int, umask: int) -> int:
    """Return the permissions that a task's new file or folder would have got in `folder`."""
    most, permissions = 0o777 if S_ISDIR(mode) else 0o666, S_IMODE(mode)
    if permissions & ~S_ISGID == most & ~umask:
        permissions = permissions & S_ISGID | most & usual_mode(default_list(folder), umask)
    return permissions | (lstat(folder or "/").st_mode & S_ISGID if S_ISDIR(mode) else 0)


def mode_over(path: str, old_mode: int, mode: int, umask: int) -> int:
    """Return the permissions of a file that a task has written over one that had `old_mode`."""
    is_usual = S_IMODE(old_mode) == 0o666 & usual_mode(default_list(os.path.dirname(path)), umask)
    return S_IMODE(old_mode if is_usual and S_IMODE(mode) == 0o666 & ~umask else mode)


def take_from_folder(staged: str, folder: str, umask: int) -> None:
    """Make a staged tree as it would be if it had been made in `folder`."""
    if inheritance.differs(staged, folder):
        inheritance.make_again(staged, folder, umask)
    for name, status in tree.walk(staged):
        if S_ISLNK(status.st_mode):
            continue
        place, above = staged + name, os.path.dirname(staged + name) if name else folder or "/"
        parent, default = lstat(above), default_list(above)
        group = parent.st_gid if parent.st_mode & S_ISGID else os.getegid()
        if group != status.st_gid:
            with suppress(OSError):
                os.chown(place, -1, group)
        for attribute in (_ACCESS, _DEFAULT) if S_ISDIR(status.st_mode) else (_ACCESS,):
            _set(place, attribute, default)
        if not inheritance.has_own_list(above):
            os.chmod(place, mode_in(above, status.st_mode, umask))


def take_from_file(staged: str, old: str, path: str, umask: int) -> None:
    """Make a staged file as `old`, the one from `path`, would be if it had been overwritten."""
    before, status = lstat(old), lstat(staged)
    if before.st_gid != status.st_gid:
        with suppress(OSError):
            os.chown(staged, -1, before.st_gid)
    with suppress(OSError):
        for name in {*os.listxattr(old), _ACCESS} - {"security.capability"}:
            _set(staged, name, inheritance.attribute(old, name))
    mode = mode_over(path, before.st_mode, status.st_mode, umask)
    if mode != S_IMODE(lstat(staged).st_mode):  # An NFSv4 server may drop the list at any chmod.
        os.chmod(staged, mode)


def _set(path: str, attribute: str, value: bytes) -> None:
    with suppress(OSError):  # It had none, or the file system keeps none.
        if value:
            os.setxattr(path, attribute, value)
        else:
            os.removexattr(path, attribute)
