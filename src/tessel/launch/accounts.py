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

    One that runs no tasks stays our own account, unless that is root.
    """
    ids = _other_ids(admission.account) if runs_tasks or not os.geteuid() else None
    python = [sys.executable, "-P", "-m", module]
    options = _becoming(admission.account.user, *ids) if ids else {}
    settings = msgspec.json.encode(cluster.settings_for(admission, are_heads_fixed=True))
    with private_memory_file(settings) as credential:
        if ids:
            os.fchown(credential.fileno(), *ids)
        try:
            return subprocess.Popen(
                [*python, str(os.getpid()), str(credential.fileno()), *words],
                pass_fds=[credential.fileno(), *descriptors],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                start_new_session=True,  # Away from the owner's terminal.
                **options,
            )
        except PermissionError:
            raise ClusterError(
                f"the account may not run {sys.executable}; install Tessel where all can read it"
            ) from None


def begin_as_account() -> tuple[Cluster, list[str]]:
    """Return the cluster as the account sees it, and the words that `start_as` was given."""
    parent, credential, *words = sys.argv[1:]
    die_with(int(parent))
    for name in "TMPDIR", "SLURM_TMPDIR":
        if not os.access(os.environ.get(name, ""), os.W_OK | os.X_OK):
            os.environ.pop(name, None)
    return Cluster(Path(f"/proc/self/fd/{credential}")), words


def _other_ids(account: Account) -> tuple[int, int] | None:
    """Return those that a process must change to, if it must."""
    if account.ids is None or account.ids[0] == os.geteuid():
        return None
    if os.geteuid():
        raise ClusterError("it does not run as root; see `tessel admit --help`")
    named, numbered = find_entry(account.user), find_entry(account.ids[0])
    for entry in filter(None, (named, numbered)):
        if (entry.pw_name, entry.pw_uid) != (account.user, account.ids[0]):
            raise ClusterError(
                f"that is account {account.ids[0]} where it was admitted, but this machine has"
                f" {entry.pw_name} as {entry.pw_uid}"
            )
    return account.ids


def _becoming(user: str, uid: int, gid: int) -> dict[str, Any]:
    entry = find_entry(uid)
    environment = {name: text for name, text in os.environ.items() if _HANDED_DOWN.fullmatch(name)}
    environment |= {"USER": user, "LOGNAME": user, "HOME": entry.pw_dir if entry else "/"}
    environment["PYTHONNOUSERSITE"] = "1"  # Or one that was revoked could still run code.
    groups = os.getgrouplist(user, gid) if entry else []
    # A process keeps its session's keyring, with the owner's tickets, whatever its account.
    keyctl = partial(ctypes.CDLL(None).syscall, _KEYCTL[os.uname().machine])
    leave_keyring = partial(keyctl, _JOIN_SESSION_KEYRING, None)
    ids = {"user": uid, "group": gid, "extra_groups": groups}
    return ids | {"env": environment, "cwd": "/", "preexec_fn": leave_keyring}
