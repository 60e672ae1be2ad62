"""Heads that doubt their disks do not wait for ever."""

import asyncio

from tessel.launch.etcd import client_url
from tessel.net.tls import client_context
from tessel.records.gateway import Gateway
from tests.cluster.heads import Heads
from tests.cluster.test_head_disks import Ledger


def test_disks_that_etcd_could_not_start_from_are_tried_again(etcd, tmp_path, monkeypatch):
    program, full = tmp_path / "etcd", tmp_path / "full"
    program.write_text(f'#!/bin/sh\n[ "$1" != --version -a -e {full} ] && exit 1\nexec {etcd} "$@"')
    program.chmod(0o755)
    monkeypatch.setenv("TESSEL_ETCD", str(program))
    with Heads(tmp_path, 3) as heads:
        ledger = Ledger(heads.start().wait_ready())
        ledger.append()
        heads.kill()
        full.touch()
        heads.start().wait_for_problem(0, "too few sound disks")
        full.unlink()
        ledger.check()


def test_records_are_served_though_every_copy_has_a_stray_key(etcd, tmp_path):
    async def put_a_key(cluster):
        url = client_url(cluster.settings().heads[0])
        gateway = Gateway([url], client_context(cluster.tls_folder))
        await gateway.call("kv/put", {"key": b"test", "value": b"1"})
        await gateway.close()

    with Heads(tmp_path, 3) as heads:
        ledger = Ledger(heads.start().wait_ready())
        asyncio.run(put_a_key(heads.cluster))
        ledger.append()
        heads.kill()
        heads.start()
        assert heads.run(lambda client: client.read(ledger.job.id)) == ledger.entries
        heads.wait_ready()
        ledger.append()
