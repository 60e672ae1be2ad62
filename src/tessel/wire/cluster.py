"""A cluster's directory: all that a member or a script needs in order to join it.

    cluster.json    the settings, written last, so that its presence means the rest is there
    key             the cluster key, which is as good as a login on every node
    tls/            the authority's certificate, and the certificate and key that members share
    addresses/      where each head without a fixed port is listening now
    founded         present once the heads' etcd has been set up, which must happen only once
    run/ logs/      for each member started from this directory: its process, its log
    data/           the members' data directories, unless the settings name another place

Every script imports this module, so asyncio and ssl are left until credentials are asked for.
"""

import os
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import msgspec

from tessel.wire.durable import write_durably
from tessel.wire.framing import Address

if TYPE_CHECKING:
    from tessel.wire.connection import Credentials

FORMAT = 1
LOOPBACK = "127.0.0.1"
LauncherName = Literal["local", "ssh", "slurm", "other"]


class ClusterError(RuntimeError):
    """Something that the user must put right. The text says what."""


class HeadPlan(msgspec.Struct, frozen=True):
    name: str
    host: str = LOOPBACK  #: Empty means its machine's address, whatever that is at the time.
    port: int = 0  #: 0 means any free one, published under addresses/.
    etcd_client_port: int = 0  #: 0 unless this head runs an etcd member.
    etcd_peer_port: int = 0
    machine: str = ""  #: Where `tessel up` starts it, as ssh or Slurm names it. Empty means here.


class NodePlan(msgspec.Struct, frozen=True):
    name: str
    host: str = LOOPBACK
    slots: int = 0  #: 0 means an equal share of its machine's usable cores.
    memory: int = 0  #: Likewise.
    store_size: int = 0  #: 0 means as much as the disk holds.
    machine: str = ""


class SiteEtcd(msgspec.Struct, frozen=True):
    """An etcd cluster that someone else looks after, and the files that open it."""

    urls: list[str]
    authority: str | None = None
    certificate: str | None = None
    key: str | None = None


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    id: str = msgspec.field(default_factory=lambda: os.urandom(8).hex())
    launcher: LauncherName = "local"
    tls: bool = False
    heads: list[HeadPlan]
    nodes: list[NodePlan] = []  #: Those that `tessel up` starts. Others may join.
    site_etcd: SiteEtcd | None = None
    etcd_quota: int = 16 * 2**30  #: Twice what etcd advises, but the keys are few and large.
    allocation: str | None = None  #: The Slurm job in which the members were last started.
    data: str | None = None  #: The folder, on each machine, that holds the data directories.

    @property
    def members(self) -> dict[str, HeadPlan | NodePlan]:
        plans: list[HeadPlan | NodePlan] = [*self.heads, *self.nodes]
        return {plan.name: plan for plan in plans}

    @property
    def runs_etcd(self) -> bool:
        return any(head.etcd_peer_port for head in self.heads)


class _Stamp(msgspec.Struct):
    format: int


class Cluster:
    """A cluster's private directory, or a copy of it."""

    def __init__(self, path: Path) -> None:
        self.path = Path(path).absolute()
        self.tls_folder = self.path / "tls"
        self._settings_file = self.path / "cluster.json"
        self._credentials: Credentials | None = None

    def exists(self) -> bool:
        return self._settings_file.exists()

    def check_unused(self) -> None:
        """Refuse to make a cluster where it would overwrite or take over someone's files."""
        if self.path.is_file():
            raise ClusterError(f"{self.path} is a file; --cluster names a directory")
        for name in "cluster.json", "key", "tls", "addresses", "founded", "run", "logs", "data":
            if (self.path / name).exists():
                raise ClusterError(f"{self.path} already has a {name!r}; use a new directory")

    def save(self, settings: Settings) -> None:
        """Write the settings and, for a new cluster, the keys that they call for."""
        if not self.exists():
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            if not any(self.path.iterdir()):
                self.path.chmod(0o700)  # All that we put in it is private in any case.
            write_durably(self.path / "key", os.urandom(32).hex().encode())
            if settings.tls or settings.runs_etcd:
                from tessel.wire.certificates import make_certificates

                hosts = [LOOPBACK, *(head.host for head in settings.heads if head.host)]
                make_certificates(self.tls_folder, hosts)
        write_durably(self._settings_file, msgspec.json.format(msgspec.json.encode(settings)))

    def settings(self) -> Settings:
        try:
            text = self._settings_file.read_bytes()
            found = msgspec.json.decode(text, type=_Stamp).format
            if found != FORMAT:
                raise ClusterError(
                    f"{self._settings_file} has format {found}; this Tessel reads format {FORMAT}"
                )
            return msgspec.json.decode(text, type=Settings)
        except (FileNotFoundError, NotADirectoryError):
            raise ClusterError(
                f"there is no cluster in {self.path}; start one with"
                f" `tessel up --cluster {self.path}`"
            ) from None
        except msgspec.DecodeError as error:
            raise ClusterError(f"{self._settings_file} cannot be read: {error}") from None

    def credentials(self) -> "Credentials":
        if self._credentials is None:
            from tessel.wire.connection import Credentials
            from tessel.wire.tls import client_context, server_context

            if self.settings().tls:
                contexts = client_context(self.tls_folder), server_context(self.tls_folder)
                self._credentials = Credentials(self._key(), *contexts)
            else:
                self._credentials = Credentials(self._key())
        return self._credentials

    def head_address(self, head: HeadPlan) -> Address | None:
        if head.port:
            return head.host, head.port
        try:
            host, port = (self.path / "addresses" / head.name).read_text().split()
        except FileNotFoundError:
            return None
        return host, int(port)

    def publish_address(self, head: str, address: Address) -> None:
        (self.path / "addresses").mkdir(mode=0o700, exist_ok=True)
        write_durably(self.path / "addresses" / head, f"{address[0]} {address[1]}\n".encode())

    def withdraw_address(self, head: str) -> None:
        (self.path / "addresses" / head).unlink(missing_ok=True)

    def data_dir(self, member: str) -> Path:
        settings = self.settings()
        if settings.data is None:
            return self.path / "data" / member
        return Path(settings.data, f"tessel-{settings.id}", member)

    def shared_files(self) -> list[Path]:
        """Return the files that a copy of the directory needs."""
        return [self.path / "key", *self.tls_folder.glob("*"), self._settings_file]

    def log_file(self, member: str) -> Path:
        return self.path / "logs" / f"{member}.log"

    def _key(self) -> bytes:
        file = self.path / "key"
        if file.stat().st_mode & 0o044 and self.path.stat().st_mode & 0o011:
            raise ClusterError(f"other users can read {file}; run `chmod -R go= {self.path}`")
        key = file.read_bytes().strip()
        if len(key) < 32:
            raise ClusterError(f"{file} is too short to be a cluster key")
        return key
