"""Starting a process that works for an admitted account. It has that account's credential alone."""

import ctypes
import os
import pwd
import re
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from tessel.launch.lifetime import die_with
from tessel.net.cluster import Cluster
from tessel.protocol.accounts import Account, Admission
from tessel.system.durable import sync_path
from tessel.system.errors import ClusterError
from tessel.system.memory_files import private_memory_file

#: All that another account sees of a member's environment, which may hold the owner's secrets.
_HANDED_DOWN = re.compile(
    r"PATH|LD_LIBRARY_PATH|LANG|LC_.*|PYTHON(HOME|PATH)|HOSTNAME|TMPDIR|.*_VISIBLE_DEVICES"
    r"|SLURM_(?!JWT).*"
)
_KEYCTL, _JOIN_SESSION_KEYRING = {"x86_64": 250, "aarch64": 219}, 1
_WARDEN = "tessel.launch.warden"


class Errand(msgspec.Struct):
    account: Account  #: With no ids if the process is to stay ours.
    module: str
    words: list[str]
    descriptors: list[int]  #: The credential's comes first.


def find_entry(user: str | int) -> pwd.struct_passwd | None:
    with suppress(KeyError, ValueError, OverflowError):
        return pwd.getpwuid(user) if isinstance(user, int) else pwd.getpwnam(user)
    return None


def make_folder_for(account: Account, parent: Path) -> Path:
    """Return the account's private folder in one that only we may change."""
    folder, ids = parent / account.tag, _other_ids(account)
    if not folder.exists():
        folder.mkdir(mode=0o700)
        sync_path(parent)
        sync_path(parent.parent)
    if ids:
        os.chown(folder, *ids, follow_symlinks=False)
    return folder


def start_as(
    cluster: Cluster,
    admission: Admission,
    module: str,
    *words: str,
    descriptors: Sequence[int] = (),
    runs_tasks: bool = True,
) -> "subprocess.Popen[bytes]":
    """From the main thread: run a module that calls `begin_as_account`. Its output is piped.

    One that runs tasks is behind a warden, and that is returned. One that runs none stays our own
    account, unless that is root.
    """
    ids = _other_ids(admission.account) if runs_tasks or not os.geteuid() else None
    settings = msgspec.json.encode(cluster.settings_for(admission, are_heads_fixed=True))
    streams: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with private_memory_file(settings) as credential:
        if ids:
            os.fchown(credential.fileno(), *ids)
        files = [credential.fileno(), *descriptors]
        errand = Errand(Account(admission.account.user, ids), module, list(words), files)
        if not runs_tasks:
            return start_errand(errand, **streams)
        return _start(_WARDEN, [msgspec.json.encode(errand).decode()], files, streams)


def start_errand(errand: Errand, **options: Any) -> "subprocess.Popen[bytes]":
    if errand.account.ids:
        options |= _becoming(errand.account, errand.account.ids[0])
    words = [str(errand.descriptors[0]), *errand.words]
    try:
        return _start(errand.module, words, errand.descriptors, options)
    except PermissionError:
        raise ClusterError(
            f"the account may not run {sys.executable}; install Tessel where all can read it"
        ) from None


def groups_of(account: Account) -> tuple[int, list[int]] | None:
    """Return the primary group and the others that it has now. A directory service may be slow."""
    if account.ids is None:
        return None
    if entry := find_entry(account.ids[0]):
        return entry.pw_gid, sorted(os.getgrouplist(entry.pw_name, entry.pw_gid))
    return account.ids[1], []


def begin_as_account() -> tuple[Cluster, list[str]]:
    """Return the cluster as the account sees it, and the words that `start_as` was given."""
    parent, credential, *words = sys.argv[1:]
    die_with(int(parent))
    for name in "TMPDIR", "SLURM_TMPDIR":
        if not os.access(os.environ.get(name, ""), os.W_OK | os.X_OK):
            os.environ.pop(name, None)
    return Cluster(Path(f"/proc/self/fd/{credential}")), words


def _start(
    module: str, words: list[str], descriptors: list[int], options: dict[str, Any]
) -> "subprocess.Popen[bytes]":
    return subprocess.Popen(
        [sys.executable, "-P", "-m", module, str(os.getpid()), *words],
        pass_fds=descriptors,
        stdin=subprocess.DEVNULL,
        start_new_session=True,  # Away from the owner's terminal.
        **options,
    )


def _other_ids(account: Account) -> tuple[int, int] | None:
    """Return those that a process must change to, if it must."""
    if account.ids is None or account.ids[0] == os.geteuid():
        return None
    if os.geteuid():
        raise ClusterError("it does not run as root; see `tessel admit --help`")
    if account.user == str(account.ids[0]):  # It was admitted by number, whatever its name.
        return account.ids
    named, numbered = find_entry(account.user), find_entry(account.ids[0])
    for entry in filter(None, (named, numbered)):
        if (entry.pw_name, entry.pw_uid) != (account.user, account.ids[0]):
            raise ClusterError(
                f"that is account {account.ids[0]} where it was admitted, but this machine has"
                f" {entry.pw_name} as {entry.pw_uid}"
            )
    return account.ids


def _becoming(account: Account, uid: int) -> dict[str, Any]:
    entry, groups = find_entry(uid), groups_of(account)
    assert groups is not None
    environment = {name: text for name, text in os.environ.items() if _HANDED_DOWN.fullmatch(name)}
    user = entry.pw_name if entry else account.user
    environment |= {"USER": user, "LOGNAME": user, "HOME": entry.pw_dir if entry else "/"}
    environment["PYTHONNOUSERSITE"] = "1"  # Or one that was revoked could still run code.
    # A process keeps its session's keyring, with the owner's tickets, whatever its account.
    keyctl = partial(ctypes.CDLL(None).syscall, _KEYCTL[os.uname().machine])
    leave_keyring = partial(keyctl, _JOIN_SESSION_KEYRING, None)
    ids = {"user": uid, "group": groups[0], "extra_groups": groups[1]}
    return ids | {"env": environment, "cwd": "/", "preexec_fn": leave_keyring}
