"""A head's process."""

import asyncio
import logging
import signal
from pathlib import Path

import uvloop

from tessel.head.server import Head
from tessel.records.jobs import Jobs
from tessel.records.sqlite import SqliteStore
from tessel.wire import heads as wire
from tessel.wire.cluster import Cluster, HeadPlan, sync_folder
from tessel.wire.connection import listen

log = logging.getLogger(__name__)


def run_head(cluster: Cluster, plan: HeadPlan, data_dir: Path) -> None:
    """Serve until SIGTERM."""
    data_dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    sync_folder(data_dir.parent)
    uvloop.run(_serve(cluster, plan, data_dir))


async def _serve(cluster: Cluster, plan: HeadPlan, data_dir: Path) -> None:
    store = SqliteStore(data_dir / "records.sqlite")
    head = Head(cluster, plan.name, data_dir, Jobs(store), lambda: "")
    _, port = await listen((plan.host, plan.port), cluster.credentials(), wire.ToHead, head.accept)
    cluster.publish_address(plan.name, (plan.host, port))
    log.info("listening on %s:%d", plan.host, port)
    sweeping = asyncio.create_task(head.sweep_forever())
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, sweeping.cancel)
    try:
        await sweeping
    except asyncio.CancelledError:
        log.info("stopping")
    finally:
        cluster.withdraw_address(plan.name)
        await store.close()
