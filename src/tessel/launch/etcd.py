"""Finding the etcd program, and the command lines of one head's member."""

import functools
import os
import platform
import re
import shutil
import subprocess
import sys
from pathlib import Path

from tessel.launch.network import listening_address
from tessel.net.cluster import Cluster, HeadPlan
from tessel.net.tls import AUTHORITY, CERTIFICATE, KEY
from tessel.system.errors import ClusterError

# By etcd's changelogs. Earlier ones can corrupt their data, or fail to recover beside a learner.
_OLDEST_VERSION = (3, 4, 14)
_OLDEST_ALONE = (3, 4, 21)  # Before it, a lone member confirms a write that is not yet on disk.
#: The first and last release of each range, and what is wrong with them.
_BROKEN_VERSIONS = {
    ("3.5.0", "3.5.5"): "can lose confirmed writes when they are killed; use 3.5.6 or later",
    ("3.6.0", "3.6.3"): "can fail to start once a head has rejoined; use 3.6.6 or later",
}
_HOW_TO_INSTALL = (
    "Install it with `apt install etcd-server` or `conda install -c conda-forge etcd`, and put it"
    " on PATH or name it in TESSEL_ETCD. One head (--heads 1) needs no etcd."
)


def find_etcd() -> str:
    named = os.environ.get("TESSEL_ETCD")
    path = os.pathsep.join([*os.get_exec_path(), os.path.dirname(sys.executable)])
    program = shutil.which(named or "etcd", path=path)
    if program is None:
        missing = f"TESSEL_ETCD names {named}, which is not a program" if named else "it is missing"
        raise ClusterError(f"several heads need etcd, but {missing}. {_HOW_TO_INSTALL}")
    program = os.path.abspath(program)
    if _version(program) < _OLDEST_VERSION:
        raise ClusterError(f"{program} is not etcd 3.4.14 or later. {_HOW_TO_INSTALL}")
    for (first, last), fault in _BROKEN_VERSIONS.items():
        if _numbers(first) <= _version(program) <= _numbers(last):
            raise ClusterError(
                f"{program} is one of etcd {first} to {last}, which {fault}. {_HOW_TO_INSTALL}"
            )
    return program


def check_alone(program: str) -> None:
    if _version(program) < _OLDEST_ALONE:
        raise ClusterError(
            f"{program} can lose writes while it is the only member; restart this head with etcd"
            " 3.4.21 or later in TESSEL_ETCD"
        )


def _numbers(version: str) -> tuple[int, ...]:
    return tuple(map(int, version.split(".")))


@functools.cache
def _version(program: str) -> tuple[int, ...]:
    result = subprocess.run([program, "--version"], capture_output=True, env=environment())
    said = (result.stdout + result.stderr).decode(errors="replace").strip()
    version = re.search(r"etcd Version: (\d+\.\d+\.\d+)", said)
    if version is None:
        raise ClusterError(
            f"{program} is not etcd 3.4.14 or later, or cannot run here: asked for its version,"
            f" it said {said[:200]!r}. {_HOW_TO_INSTALL}"
        )
    return _numbers(version[1])


def environment() -> dict[str, str]:
    """Return ours, without the variables from which etcd would take settings or a proxy."""
    # etcd 3.4 exits on ARM unless told to go on. Later releases support it.
    arm = {"ETCD_UNSUPPORTED_ARCH": "arm64"} if platform.machine() == "aarch64" else {}
    return arm | {
        name: value
        for name, value in os.environ.items()
        if not name.upper().endswith("_PROXY")
        and (not name.startswith("ETCD_") or name == "ETCD_UNSUPPORTED_ARCH")
    }


def client_url(head: HeadPlan) -> str:
    return f"https://{head.host}:{head.etcd_client_port}"


def peer_url(head: HeadPlan) -> str:
    return f"https://{head.host}:{head.etcd_peer_port}"


def member_options(
    cluster: Cluster, head: HeadPlan, folder: Path, members: list[HeadPlan], *, new: bool
) -> list[str]:
    """`members` and `new` count only while `folder` is empty."""
    settings, address = cluster.settings(), listening_address(head.host)
    trial = "experimental-" if _version(find_etcd()) < (3, 6) else ""
    options = [
        *_common_options(head, folder),
        f"--listen-client-urls=https://{address}:{head.etcd_client_port}",
        f"--listen-peer-urls=https://{address}:{head.etcd_peer_port}",
        f"--advertise-client-urls={client_url(head)}",
        f"--initial-advertise-peer-urls={peer_url(head)}",
        "--initial-cluster=" + ",".join(f"{one.name}={peer_url(one)}" for one in members),
        f"--initial-cluster-state={'new' if new else 'existing'}",
        f"--initial-cluster-token={settings.id}",
        f"--quota-backend-bytes={settings.etcd_quota}",
        # The check would hold every return up for 5 s. A head removes only its own member, and
        # only after the others have shown a majority without it.
        "--strict-reconfig-check=false",
        "--snapshot-count=5000",  # That many entries, each of up to 1 MB, stay in memory.
        "--log-level=error",
        # A machine with several addresses may dial from one that the certificate does not name.
        # The certificate is still checked, and the cluster's authority has signed no other.
        f"--{trial}peer-skip-client-san-verification",
    ]
    for side in "--", "--peer-":  # TLS even on loopback: nothing else keeps other users out.
        options += [
            f"{side}client-cert-auth",
            f"{side}trusted-ca-file={cluster.tls_folder / AUTHORITY}",
            f"{side}cert-file={cluster.tls_folder / CERTIFICATE}",
            f"{side}key-file={cluster.tls_folder / KEY}",
        ]
    return options


def isolated_options(head: HeadPlan, folder: Path) -> list[str]:
    """For a start that only reads the disk: with no certificate and no port, it cannot vote."""
    return [
        *_common_options(head, folder),
        "--listen-client-urls=unix://client:0",
        "--advertise-client-urls=unix://client:0",
        "--listen-peer-urls=unix://peer:0",
        "--initial-cluster-state=existing",
    ]


def _common_options(head: HeadPlan, folder: Path) -> list[str]:
    return [f"--name={head.name}", f"--data-dir={folder}", "--pre-vote", "--logger=zap"]
