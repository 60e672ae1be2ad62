"""A cluster's directory: all that a member or a script needs in order to join it.

    cluster.json    the settings, written last, so that its presence means the rest is there
    started.json    the settings at the last `tessel up`, for `down` in case those are damaged
    key             the cluster key, which is as good as a login on every node
    tls/            the authority's certificate, and the certificate and key that members share
    addresses/      where each head without a fixed port is listening now
    founded         present once the heads' etcd has been set up, which must happen only once
    run/ logs/      for each member started from this directory: its process, its log
    data/           the members' data directories, unless the settings name another place

An admitted account has a file in place of the directory: settings with a `Credential` in them.

Every script imports this module, so asyncio and ssl are left until credentials are asked for.
"""

import contextlib
import os
import re
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import msgspec

from tessel.net.accounts import user_name
from tessel.protocol.accounts import Admission
from tessel.protocol.framing import Address
from tessel.system.durable import write_durably
from tessel.system.errors import ClusterError
from tessel.system.memory_files import private_memory_file
from tessel.system.passage import let_others_pass

if TYPE_CHECKING:
    from tessel.net.connection import Credentials

FORMAT = 1
LOOPBACK = "127.0.0.1"
LauncherName = Literal["local", "ssh", "slurm", "other"]
STARTED_WITH = "started.json"
_ENTRIES = "cluster.json", "key", "tls", "addresses", "founded", "run", "logs", "data"
Port = Annotated[int, msgspec.Meta(ge=0, lt=2**16)]
Amount = Annotated[int, msgspec.Meta(ge=0)]


class DamagedSettings(ClusterError):
    pass


class HeadPlan(msgspec.Struct, frozen=True):
    name: str
    host: str = LOOPBACK  #: Empty means its machine's address, whatever that is at the time.
    port: Port = 0  #: 0 means any free one, published under addresses/.
    etcd_client_port: Port = 0  #: 0 unless this head runs an etcd member.
    etcd_peer_port: Port = 0
    machine: str = ""  #: Where `tessel up` starts it, as ssh or Slurm names it. Empty means here.


class NodePlan(msgspec.Struct, frozen=True):
    name: str
    host: str = LOOPBACK
    slots: Amount = 0  #: 0 means an equal share of its machine's usable cores.
    memory: Amount = 0  #: Likewise.
    store_size: Amount = 0  #: 0 means as much as the disk holds.
    machine: str = ""
    local: str = ""  #: A folder for first copies, or "none". Empty lets Slurm's nodes find one.


class SiteEtcd(msgspec.Struct, frozen=True):
    """An etcd cluster that someone else looks after, and the files that open it."""

    urls: Annotated[list[str], msgspec.Meta(min_length=1)]
    authority: str | None = None
    certificate: str | None = None
    key: str | None = None
    login: str | None = None  #: A file that holds `USER:PASSWORD`.


class Supply(msgspec.Struct, frozen=True):
    """How to ask Slurm for nodes. See `tessel.launch.demand`."""

    options: list[str]  #: For sbatch.
    max_nodes: int
    nodes_each: int = 1  #: In one allocation, unless a call needs more.


class Credential(msgspec.Struct, frozen=True):
    admission: Admission
    key: str
    directory: str  #: The cluster's, for the addresses of heads that have no fixed port.

    def load(self) -> "Credentials":
        from tessel.net.connection import Credentials

        file = private_memory_file(self.admission.certificate.encode())
        path = Path(f"/proc/{os.getpid()}/fd/{file.fileno()}")  # Carriers read it too.
        credentials = Credentials(self.key.encode(), path, card=self.admission.card)
        weakref.finalize(credentials, file.close)
        return credentials


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    id: str = msgspec.field(default_factory=lambda: os.urandom(8).hex())
    launcher: LauncherName = "local"
    tls: bool = False
    heads: list[HeadPlan]
    nodes: list[NodePlan] = []  #: Those that `tessel up` starts. Others may join.
    site_etcd: SiteEtcd | None = None
    etcd_quota: Amount = 16 * 2**30  #: Twice what etcd advises, but the keys are few and large.
    allocation: str | None = None  #: The Slurm job in which the members were last started.
    addresses: list[str] = []  #: Of that job's machines, whose names need not resolve.
    data: str | None = None  #: The folder, on each machine, that holds the data directories.
    directory: str | None = None  #: Where ssh put this one on other machines, however it is named.
    owner: int | None = None  #: The account that made it. Unknown before 0.4.0.
    credential: Credential | None = None
    restart: bool = True  #: Whether `up` gives each member a keeper.
    supply: Supply | None = None  #: Only an embedded cluster has one.

    @property
    def members(self) -> dict[str, HeadPlan | NodePlan]:
        plans: list[HeadPlan | NodePlan] = [*self.heads, *self.nodes]
        return {plan.name: plan for plan in plans}

    @property
    def is_private(self) -> bool:
        """It is on loopback with no fixed ports, so only its directory's owner can use it."""
        return all(head.host == LOOPBACK and not head.port for head in self.heads)

    @property
    def runs_etcd(self) -> bool:
        return any(head.etcd_peer_port for head in self.heads)


class _Stamp(msgspec.Struct):
    format: int


def _faults(settings: Settings, written: dict[str, Any]) -> Iterator[str]:
    """Yield what is wrong with settings whose types are right."""
    if not settings.heads:
        yield '"heads" is empty, and a cluster needs a head'
    if len(settings.members) < len(settings.heads) + len(settings.nodes):
        yield "two members have the same name"
    for name in settings.members:
        if not name.strip(". ") or "/" in name or not name.isprintable():
            yield f"{name!r} cannot name a member, since files are named after it"
    parts: list[tuple[type[msgspec.Struct], list[Any]]] = [
        (Settings, [written]),
        (HeadPlan, written["heads"]),
        (NodePlan, written.get("nodes", [])),
        (SiteEtcd, [written.get("site_etcd") or {}]),
    ]
    for kind, objects in parts:  # JSON has no comments, so other fields may be remarks.
        for field in set().union(*objects).difference(kind.__struct_fields__):
            from difflib import get_close_matches

            for meant in get_close_matches(field.lower(), kind.__struct_fields__, 1, 0.8):
                yield f'there is no field "{field}", but there is "{meant}"'


class Cluster:
    """A cluster's private directory, or a copy of it, or an account's credential for it."""

    def __init__(self, path: Path, settings_name: str = "cluster.json") -> None:
        self.path = Path(path).absolute()
        self.tls_folder = self.path / "tls"
        self.is_credential = os.path.isfile(self.path)
        self._settings_file = self.path if self.is_credential else self.path / settings_name
        self._credentials: Credentials | None = None

    def exists(self) -> bool:
        return self._settings_file.exists()

    def check_unused(self) -> None:
        """Refuse to make a cluster where it would overwrite or take over someone's files."""
        if self.path.is_file():
            raise ClusterError(f"{self.path} is a file; --cluster names a directory")
        for name in _ENTRIES:
            if (self.path / name).exists():
                raise ClusterError(f"{self.path} already has a {name!r}; use a new directory")

    def save(self, settings: Settings) -> None:
        """Write the settings and, for a new cluster, the keys that they call for."""
        if not self.exists():
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            if not any(self.path.iterdir()):
                self.path.chmod(0o700)  # All that we put in it is private in any case.
            write_durably(self.path / "key", os.urandom(32).hex().encode())
            self.certify(settings)
        write_durably(self._settings_file, msgspec.json.format(msgspec.json.encode(settings)))

    def certify(self, settings: Settings) -> None:
        """Make new certificates, if the settings call for any."""
        if settings.tls or settings.runs_etcd:
            from tessel.net.certificates import make_certificates

            hosts = [LOOPBACK, *(head.host for head in settings.heads if head.host)]
            make_certificates(self.tls_folder, hosts)

    def settings(self) -> Settings:
        try:
            text = self._settings_file.read_text("utf-8-sig").encode()
            found = msgspec.json.decode(text, type=_Stamp, strict=False).format
            if found != FORMAT:
                raise ClusterError(
                    f"{self._settings_file} has format {found}; this Tessel reads format {FORMAT}"
                )
            settings = msgspec.json.decode(text, type=Settings, strict=False)
        except (FileNotFoundError, NotADirectoryError):
            raise ClusterError(
                f"there is no cluster in {self.path}; start one with"
                f" `tessel up --cluster {self.path}`"
            ) from None
        except UnicodeDecodeError:
            raise self._damage("it is not UTF-8 text") from None
        except msgspec.DecodeError as error:
            byte = re.search(r"\(byte (\d+)\)", said := str(error))
            if byte is not None:
                line = text.count(b"\n", 0, int(byte[1])) + 1
                said = said.replace(byte[0], f"(line {line})")
            raise self._damage(said) from None
        for fault in _faults(settings, msgspec.json.decode(text)):
            raise self._damage(fault)
        if self.is_credential and not settings.credential:
            raise self._damage("it holds a cluster's own settings")
        return settings

    def owners_settings(self) -> Settings:
        """Return the settings, for what only the owner may do."""
        settings = self.settings()
        if settings.credential:
            raise ClusterError(
                f"{self.path} is a credential for jobs; only the cluster's owner can do this"
            )
        return settings

    def user(self) -> str:
        """Return the name that our jobs go by."""
        credential = self.settings().credential
        return credential.admission.account.user if credential else user_name()

    def credential_for(self, admission: Admission) -> Credential:
        """Its key follows from the cluster's, so a site's etcd can neither use nor forge one."""
        facts = admission.account.user, admission.account.ids, admission.serial
        key = self.credentials().prove(b"account" + msgspec.json.encode(facts))
        return Credential(admission, key.hex(), str(self.path))

    def settings_for(self, admission: Admission, *, are_heads_fixed: bool = False) -> Settings:
        """Return all that an account is told. Fixed heads are where they listen just now."""
        settings, heads = self.settings(), []
        for head in settings.heads:
            address = are_heads_fixed and self.head_address(head)
            heads.append(HeadPlan(head.name, *address or (head.host, head.port)))
        credential = self.credential_for(admission)
        return Settings(
            id=settings.id, launcher="other", tls=True, heads=heads, credential=credential
        )

    def let_others_pass(self) -> None:
        """All that is in the directory stays private, but for the heads' addresses."""
        let_others_pass(self.path, (*_ENTRIES, STARTED_WITH), public="addresses")

    def _damage(self, cause: str) -> ClusterError:
        if self.is_credential:
            return ClusterError(
                f"{self.path} is a file; --cluster names a directory, or a credential as `tessel"
                f" admit` wrote it ({cause})"
            )
        spare = self.path / STARTED_WITH
        fix = f", or copy {spare} over it" if spare.exists() else ""
        return DamagedSettings(f"{self._settings_file} cannot be read: {cause}. Correct it{fix}.")

    def check_certificates(self) -> None:
        """Name a missing or damaged file, as ssl and etcd do not."""
        from tessel.net.tls import AUTHORITY, CERTIFICATE, KEY, client_context

        fix = "copy tls/ from another of the cluster's machines, or make a new cluster"
        for name in AUTHORITY, CERTIFICATE, KEY:
            if not (self.tls_folder / name).exists():
                raise ClusterError(f"TLS needs {self.tls_folder / name}, which is missing; {fix}")
        self._check_secret(self.tls_folder / KEY)  # It alone opens the heads' etcd.
        try:
            client_context(self.tls_folder)
        except OSError as error:
            raise ClusterError(
                f"the certificates in {self.tls_folder} cannot be loaded ({error}); {fix}"
            ) from None

    def credentials(self) -> "Credentials":
        if self._credentials is None:
            from tessel.net.connection import Credentials

            settings = self.settings()
            if settings.credential:
                self._credentials = self._load(settings.credential)
                return self._credentials
            key = self._key()
            if settings.tls:
                self.check_certificates()
                self._credentials = Credentials(key, self.tls_folder)
            elif all(head.host in (LOOPBACK, "localhost") for head in settings.heads):
                owners = {0, os.geteuid(), (self.path / "key").stat().st_uid}
                self._credentials = Credentials(key, accounts=owners)
            else:
                self._credentials = Credentials(key)
        return self._credentials

    def head_address(self, head: HeadPlan) -> Address | None:
        if head.port:
            return head.host, head.port
        credential = self.settings().credential if self.is_credential else None
        file = Path(credential.directory if credential else self.path, "addresses", head.name)
        try:
            host, port = file.read_text().split()
        except FileNotFoundError:
            return None
        except PermissionError:
            raise PermissionError(
                f"its address is in {file}; the cluster's owner must `chmod o+x` the folders above"
            ) from None
        return host, int(port)

    def publish_address(self, head: str, address: Address) -> None:
        (folder := self.path / "addresses").mkdir(mode=0o700, exist_ok=True)
        with contextlib.suppress(OSError):  # Not every file system has modes.
            folder.chmod(0o755)
        write_durably(folder / head, f"{address[0]} {address[1]}\n".encode(), is_public=True)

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

    def _check_secret(self, file: Path) -> None:
        is_in_reach = all(folder.stat().st_mode & 0o011 for folder in {self.path, file.parent})
        if is_in_reach and file.stat().st_mode & 0o044:
            raise ClusterError(f"other users can read {file}; run `chmod -R go= {self.path}`")

    def _load(self, credential: Credential) -> "Credentials":
        if self.path.stat().st_mode & 0o044:
            raise ClusterError(f"other users can read {self.path}; run `chmod go= {self.path}`")
        try:
            return credential.load()
        except OSError as error:
            raise self._damage(f"its certificate cannot be loaded: {error}") from None

    def _key(self) -> bytes:
        file = self.path / "key"
        if not file.exists():
            raise ClusterError(f"the cluster's key, {file}, is missing; copy it with cluster.json")
        self._check_secret(file)
        key = file.read_bytes().strip()
        if len(key) < 32:
            raise ClusterError(f"{file} is too short to be a cluster key")
        return key
