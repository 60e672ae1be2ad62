"""A head's process."""

import asyncio
import contextlib
import errno
import logging
import os
import re
import signal
import socket
import ssl
import time
from pathlib import Path
from typing import TYPE_CHECKING

import uvloop

from tessel.head.server import Head
from tessel.launch.network import listening_address
from tessel.launch.processes import lock
from tessel.net.cluster import Cluster, HeadPlan, SiteEtcd
from tessel.net.connection import listen
from tessel.net.loop import log_only_bugs
from tessel.protocol import heads as wire
from tessel.records.checked import CheckedStore
from tessel.records.jobs import Jobs
from tessel.records.sqlite import SqliteStore
from tessel.system.durable import sync_path
from tessel.system.errors import ClusterError

if TYPE_CHECKING:
    from tessel.head.keeper import Keeper
    from tessel.head.site_room import SiteRoom

_ETCD_ENTRY = re.compile(r"member|voter|\.voter\.\d+|\.touch|\.nfs\w+")
_PORT_SECONDS = 10.0  # For the member of a head that was killed to end.

log = logging.getLogger(__name__)


def run_head(cluster: Cluster, plan: HeadPlan, data_dir: Path) -> None:
    """Serve until SIGTERM."""
    if cluster.settings().runs_etcd:
        _refuse_others_etcd(data_dir)
    if lock(data_dir / "head.lock") is None:
        raise ClusterError(f"another head is using {data_dir}")
    sync_path(data_dir.parent)
    with _hold_etcd_ports(plan) if plan.etcd_peer_port else contextlib.nullcontext():
        uvloop.run(_serve(cluster, plan, data_dir))


def _hold_etcd_ports(plan: HeadPlan) -> socket.socket:
    """A copy of the cluster has our keys and ports. We would take its etcd member for our own.

    That may not be running yet, so each head also holds the UDP port of the same number.
    """
    host, deadline = listening_address(plan.host), time.monotonic() + _PORT_SECONDS
    token = socket.socket(type=socket.SOCK_DGRAM)
    while True:
        try:
            for port in plan.etcd_client_port, plan.etcd_peer_port:
                socket.create_server((host, port)).close()
            token.bind((host, port))
            return token
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise ClusterError(f"cannot listen as {plan.host}:{port}: {error}") from None
            if time.monotonic() > deadline:
                raise ClusterError(
                    f"{plan.name} needs port {port} of {plan.host}, which is taken; if a copy of"
                    " this cluster runs on this machine, stop it with `tessel down` first"
                ) from None
            time.sleep(0.05)


def _refuse_others_etcd(data_dir: Path) -> None:
    """A head wipes its `etcd` folder whenever it finds no sound records there."""
    folder = data_dir / "etcd"
    was_a_heads = (data_dir / "head.lock").exists() or (folder / "voter").exists()
    for name in sorted(os.listdir(folder)) if folder.is_dir() else ():
        if not (was_a_heads and _ETCD_ENTRY.fullmatch(name)):
            raise ClusterError(
                f"{folder} holds {name!r}, which Tessel did not make. Give the head a --data-dir"
                " of its own, or move that away"
            )


async def _serve(cluster: Cluster, plan: HeadPlan, data_dir: Path) -> None:
    asyncio.get_running_loop().set_exception_handler(log_only_bugs)
    records, keeper, site = _open_records(cluster, plan, data_dir)
    head = Head(cluster, plan.name, data_dir, Jobs(records), keeper, site)
    duties: list[asyncio.Task[object]] = []
    try:
        await _listen(cluster, plan, head)
        duties += map(asyncio.create_task, (_until_signalled(), head.sweep_forever()))
        if carer := keeper or site:
            duties.append(asyncio.create_task(carer.run_forever()))
        ended, _ = await asyncio.wait(duties, return_when=asyncio.FIRST_COMPLETED)
        ended.pop().result()
    finally:
        cluster.withdraw_address(plan.name)
        await head.stop_answering()  # First, since a keeper closes the records as it ends.
        for duty in duties:
            duty.cancel()
        await asyncio.gather(*duties, return_exceptions=True)
        await records.unchecked.close()


def _open_records(
    cluster: Cluster, plan: HeadPlan, data_dir: Path
) -> tuple[CheckedStore, "Keeper | None", "SiteRoom | None"]:
    # What etcd needs is imported late: it would double the start-up time of an embedded cluster.
    settings = cluster.settings()
    if settings.runs_etcd:
        from tessel.head.keeper import Keeper

        cluster.check_certificates()
        keeper = Keeper(cluster, plan, data_dir)
        return keeper.records, keeper, None
    if settings.site_etcd is not None:
        from tessel.head.site_room import SiteRoom
        from tessel.records.etcd import EtcdStore
        from tessel.records.gateway import Gateway

        site = settings.site_etcd
        gateway = Gateway(site.urls, _site_context(site), _site_login(site))
        store = EtcdStore(gateway, settings.id)
        return CheckedStore(store), None, SiteRoom(gateway, store)
    return CheckedStore(SqliteStore(data_dir / "records.sqlite")), None, None


def _site_context(site: SiteEtcd) -> ssl.SSLContext:
    files = [file for file in (site.authority, site.certificate, site.key) if file]
    try:
        context = ssl.create_default_context(cafile=site.authority)
        if site.certificate is not None:
            context.load_cert_chain(site.certificate, site.key)
    except OSError as error:
        named = ", ".join([file for file in files if not Path(file).exists()] or files)
        raise ClusterError(f"cannot load {named}, for the site's etcd: {error}") from None
    # Python 3.13 began to refuse authorities that etcd's own clients accept.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


def _site_login(site: SiteEtcd) -> dict[str, str] | None:
    if site.login is None:
        return None
    try:
        name, password = Path(site.login).read_text("utf-8-sig").strip("\n").split(":", 1)
    except OSError as error:
        raise ClusterError(f"cannot read {site.login}: {error.strerror}") from None
    except ValueError:
        raise ClusterError(f"{site.login} must hold USER:PASSWORD, as UTF-8 text") from None
    return {"name": name, "password": password}


async def _listen(cluster: Cluster, plan: HeadPlan, head: Head) -> None:
    address, credentials = (listening_address(plan.host), plan.port), cluster.credentials()
    try:
        _, port = await listen(
            address, credentials, wire.ToHead, head.accept, on_card=head.admissions.on_card
        )
    except OSError as error:
        raise ClusterError(f"cannot listen as {plan.host}:{plan.port}: {error}") from None
    cluster.publish_address(plan.name, (plan.host, port))
    log.info("listening on %s:%d", plan.host, port)


async def _until_signalled() -> None:
    signalled = asyncio.Event()
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, signalled.set)
    await signalled.wait()
    log.info("stopping")
