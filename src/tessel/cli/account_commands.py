"""Commands with which a cluster's owner shares it."""

import grp
import os
import re
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from tessel.cli import options, tables
from tessel.cli.options import command, flag, option
from tessel.cli.survey import ask_any_head, ask_heads
from tessel.launch.accounts import find_entry
from tessel.net.cluster import Cluster
from tessel.protocol.accounts import Account, Admission
from tessel.protocol.heads import Admit, Admitted, ListAdmitted, NodeView, Overview, Survey
from tessel.protocol.wording import some_of
from tessel.system.errors import ClusterError

_NAME = re.compile(r"\w[\w.@$-]{0,99}")
_NO_ID = 2**32 - 1
_USER = option("user", metavar="USER", help="a login name, or an account's number")


@command(
    _USER,
    options.CLUSTER,
    option("--to", type=Path, metavar="FILE", help="a new file (default: ./USER.credential)"),
    flag("--as-owner", "run USER's tasks as the nodes' own account, with all that it may do"),
)
def admit(user: str, directory: Path, to: Path | None, as_owner: bool) -> None:
    """Write a credential with which another account can run jobs on a cluster.

    Nodes that run as root run those jobs as that account. Other nodes cannot, and need --as-owner.
    """
    cluster = Cluster(directory)
    settings = cluster.owners_settings()
    if not (settings.tls or settings.is_private):
        raise ClusterError(
            f"{cluster.path} has no TLS, so others could listen in; to share a cluster, make it"
            " without --no-tls"
        )
    account, known = _account(user, as_owner), _admitted(cluster)
    _check_distinct(account, known)
    if account.ids:
        _check_nodes(cluster, account.user, account.ids[0])
    if not all(head.port for head in settings.heads):
        cluster.let_others_pass()  # To where the heads publish their addresses.
    file = to or Path(f"{account.user}.credential")
    try:
        descriptor = os.open(file, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    except OSError as error:
        raise ClusterError(
            f"cannot make {file}: {error.strerror}; name another with --to"
        ) from None
    with open(descriptor, "wb") as written:
        old = next((one for one in known if one.account.tag == account.tag), None)
        try:
            admission = old if old and not old.is_revoked else _replace(cluster, account, old)
        except BaseException:
            file.unlink()
            raise
        written.write(msgspec.json.format(msgspec.json.encode(cluster.settings_for(admission))))
        with suppress(PermissionError):  # Only root can give a file away.
            os.fchown(descriptor, *account.ids or (-1, -1))
    if as_owner:
        print(f"{account.user}'s tasks will run as the nodes' account, and can do all that it can.")
    print(f"Give {file} to {account.user} alone, for `tessel run --cluster {file.name} SCRIPT`.")


@command(_USER, options.CLUSTER)
def revoke(user: str, directory: Path) -> None:
    """End an account's credential, and stop its jobs.

    Their data is kept, until they are discarded or the account is admitted again and resumes them.
    """
    cluster = Cluster(directory)
    known = [one for one in _admitted(cluster) if one.account.user in (user, _login_name(user))]
    if not known:
        raise ClusterError(f"{user!r} was never admitted; `tessel accounts` lists those who were")
    for old in known:
        if not old.is_revoked:
            _replace(cluster, old.account, old, is_revoked=True)
    name = known[0].account.user
    print(f"Revoked the credential of {name}.")
    views = _node_views(cluster)
    away = {node.name for node in cluster.settings().nodes} | {
        v.presence.member.name for v in views
    }
    if away := away - {view.presence.member.name for view in views if view.alive}:
        print(
            f"Out of reach: {some_of(sorted(away))}. They stop serving {name} on their return, or"
            " after half an hour with no head."
        )
    owners = {view.presence.uid for view in views}
    if any(one.account.ids is None or one.account.ids[0] in owners for one in known):
        print(
            f"{name}'s tasks ran as the nodes' account, so {name} may have copied the cluster's key"
            " or that account's other secrets, which still work, or changed its files. To be sure,"
            " check what that account runs and who can log in to it, replace those secrets, and"
            " make a new cluster in place of this one."
        )


@command(options.CLUSTER)
def accounts(directory: Path) -> None:
    """List the accounts that have been admitted to a cluster."""
    tables.show_accounts(_admitted(Cluster(directory)))


def _admitted(cluster: Cluster) -> list[Admission]:
    cluster.owners_settings()
    answer = ask_any_head(cluster, ListAdmitted())
    assert isinstance(answer, Admitted)
    return answer.admissions


def _replace(
    cluster: Cluster, account: Account, old: Admission | None, *, is_revoked: bool = False
) -> Admission:
    from tessel.net.certificates import make_lone_certificate  # Slow, and `--help` loads us.

    # The clock orders this after any that the heads have lost, and nodes still know.
    serial = max(time.time_ns() // 1000, old.serial + 1 if old else 0)
    new = Admission(account, serial, make_lone_certificate(account.tag), is_revoked)
    ask_any_head(cluster, Admit(new))
    ask_heads(cluster, ListAdmitted())  # Each head acts on it now, and not at its next sweep.
    return new


def _login_name(user: str) -> str:
    if not _NAME.fullmatch(user):
        raise ClusterError(f"{user!r} is no login name")
    if find_entry(user) or not user.isdecimal():
        return user
    return entry.pw_name if (entry := find_entry(int(user))) else str(int(user))


def _account(user: str, as_owner: bool) -> Account:
    entry = find_entry(name := _login_name(user))
    if as_owner:
        return Account(name, None)
    if entry and not entry.pw_uid:
        raise ClusterError(f"{name} could do all that the owner can; add --as-owner if you mean it")
    if entry:
        return Account(name, (entry.pw_uid, entry.pw_gid))
    if not name.isdecimal() or not 0 < int(name) < _NO_ID:
        raise ClusterError(f"this machine has no account {user!r}; check it, or give its number")
    with suppress(KeyError):
        raise ClusterError(
            f"account {name} has no entry here, and the group of that number is"
            f" {grp.getgrgid(int(name)).gr_name}'s; make the account first"
        )
    return Account(name, (int(name), int(name)))


def _check_distinct(account: Account, known: list[Admission]) -> None:
    for other in known:
        is_namesake = other.account.user == account.user
        if is_namesake and other.account != account and not other.is_revoked:
            raise ClusterError(
                f"{account.user} is admitted on other terms; first `tessel revoke {account.user}`"
            )
        if other.account.tag == account.tag and not is_namesake:
            raise ClusterError(f"this cluster cannot tell {account.user} from {other.account.user}")


def _node_views(cluster: Cluster) -> list[NodeView]:
    answers = ask_heads(cluster, Survey(nodes=True)).values()
    return [view for one in answers if isinstance(one, Overview) for view in one.nodes]


def _check_nodes(cluster: Cluster, user: str, uid: int) -> None:
    views = _node_views(cluster)
    unable = {v.presence.member.name for v in views if v.alive and v.presence.uid not in (0, uid)}
    if unable:
        raise ClusterError(
            f"only root could run tasks as {user}, and these nodes are not root:"
            f" {some_of(sorted(unable))}. To let {user} act as their account, with all its files,"
            " keys and jobs, add --as-owner"
        )
