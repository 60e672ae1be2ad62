"""One suite for every record store, through real heads."""

import asyncio
import contextlib
import os
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from tessel.launch.network import lasting_ports
from tessel.net.cluster import LOOPBACK
from tessel.net.head_client import Fenced
from tessel.protocol import heads as wire
from tessel.protocol import volumes
from tests.cluster.heads import Heads, until


@contextlib.contextmanager
def site_etcd(program, folder, *more):
    client, peer = (f"http://{LOOPBACK}:{port}" for port in lasting_ports(2, LOOPBACK))
    options = [f"--data-dir={folder}", f"--initial-cluster=default={peer}"]
    options += [f"--{name}-urls={client}" for name in ("listen-client", "advertise-client")]
    options += [f"--{name}-urls={peer}" for name in ("listen-peer", "initial-advertise-peer")]
    with subprocess.Popen([program, *options, *more], stderr=subprocess.DEVNULL) as process:
        try:
            yield client
        finally:
            process.kill()


@pytest.fixture(scope="module", params=["sqlite", "etcd", "site-etcd"])
def heads(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("heads")
    with contextlib.ExitStack() as stack:
        if request.param == "sqlite":
            shape = [1]
        elif request.param == "etcd":
            request.getfixturevalue("etcd")
            shape = [3, "--tls"]
        else:
            url = stack.enter_context(site_etcd(request.getfixturevalue("etcd"), folder / "site"))
            shape = [2, "--etcd", url]
        yield stack.enter_context(Heads(folder, *shape)).start().wait_ready()


@pytest.fixture
def name(request):
    return request.node.name


def test_a_later_run_reads_the_ledger_and_fences_the_earlier(heads, name):
    entries = [b"", os.urandom(wire.MAX_ENTRY_BYTES), *(b"%d" % i for i in range(150))]

    async def scenario(client):
        first = await client.open_job(name, "ann", fresh=False)
        assert (first.epoch, first.length, await client.read(first.id)) == (1, 0, [])
        await asyncio.gather(*(client.append(first, *pair) for pair in enumerate(entries)))
        await client.fence(first)
        second = await client.open_job(name, "ann", fresh=False)
        assert (second.id, second.epoch, second.length) == (first.id, 2, len(entries))
        for stale in client.append(first, 152, b"late"), client.fence(first), client.finish(first):
            with pytest.raises(Fenced, match="took the job over"):
                await stale
        assert await client.read(second.id) == entries

    heads.run(scenario)


def test_a_long_ledger_is_folded_and_reads_the_same_from_anywhere(heads, name, monkeypatch):
    monkeypatch.setattr(volumes, "MAX_VOLUME_ENTRIES", 3)
    entries = [b"%d" % i for i in range(210)]
    entries[99:101] = os.urandom(volumes.VOLUME_BYTES - 1), os.urandom(wire.MAX_ENTRY_BYTES)

    async def scenario(client):
        async def spans(first):
            page = await client.ask(wire.ReadLedger(job.id, first))
            return [one if type(one) is bytes else (one.first, one.end) for one in page.entries]

        job = await client.open_job(name, "ann", fresh=False)
        for index, entry in enumerate(entries):
            await client.append(job, index, entry)
            if index % 20 == 0:  # While volumes are landing.
                assert await client.read(job.id) == entries[: index + 1]
        while await spans(204) != [(203, 206), (206, 209), b"209"]:
            await asyncio.sleep(0.01)
        while (await spans(100))[0] != (99, 101):
            await asyncio.sleep(0.01)
        later = await client.open_job(name, "ann", fresh=False)
        await client.ask(wire.Fold(job, volumes.fold(209, [b"of a run that was replaced"])))
        await client.ask(wire.Fold(later, volumes.fold(209, [b"209", b"past the end"])))
        assert await client.read(job.id) == entries

    heads.run(scenario)


def test_a_repeated_append_succeeds_but_a_different_or_skipping_one_does_not(heads, name):
    async def scenario(client):
        job = await client.open_job(name, "ann", fresh=False)
        for index, entry in (0, b"a"), (0, b"a"), (1, b"b"), (0, b"a"):
            await client.append(job, index, entry)
        for index in 1, 3:
            with pytest.raises(Fenced, match="does not hold"):
                await client.append(job, index, b"other")
        with pytest.raises(ValueError, match="limited"):
            await client.append(job, 2, bytes(wire.MAX_ENTRY_BYTES + 1))
        assert await client.read(job.id) == [b"a", b"b"]

    heads.run(scenario)


def test_a_late_copy_of_a_fresh_open_cannot_discard_a_later_run(heads, name):
    async def scenario(client):
        request = wire.OpenJob(name, "ann", True, b"token", None)
        opened = (await client.ask(request)).job
        again = (await client.ask(request)).job
        # That count is the cluster's, and a head raises it at any time, as when it settles.
        assert again.departures >= opened.departures
        assert again == replace(opened, departures=again.departures)
        later = await client.open_job(name, "ann", fresh=False)
        assert isinstance(await client.ask(request), wire.Found)
        await client.fence(later)
        await client.finish(later)
        assert isinstance(await client.ask(request), wire.Found)

    heads.run(scenario)


def test_of_runs_that_open_together_one_owns_the_job(heads, name):
    async def scenario(client):
        runs = await asyncio.gather(*(client.open_job(name, "ann", False) for _ in range(6)))
        assert len({run.id for run in runs}) == 1
        assert len({run.epoch for run in runs}) == 6
        outcomes = await asyncio.gather(*map(client.fence, runs), return_exceptions=True)
        assert outcomes.count(None) == 1

    heads.run(scenario)


def test_finishing_fresh_and_other_users_all_give_new_jobs(heads, name):
    async def scenario(client):
        first = await client.open_job(name, "ann", fresh=False)
        others = await client.open_job(name, "bob", fresh=True)
        await client.append(first, 0, b"a")
        second = await client.open_job(name, "ann", fresh=True)
        with pytest.raises(Fenced, match="--fresh"):
            await client.append(first, 1, b"b")
        await client.finish(second)
        await client.finish(second)
        with pytest.raises(Fenced, match="finished"):
            await client.read(second.id)
        third = await client.open_job(name, "ann", fresh=False)
        assert len({job.id for job in (first, others, second, third)}) == 4
        assert (third.epoch, third.length) == (1, 0)
        await client.fence(others)

    heads.run(scenario)


def test_a_cancelled_master_is_told_and_its_job_can_be_resumed(heads, name):
    async def scenario(client):
        job, told = await client.open_job(name, "ann", fresh=False), []
        await client.append(job, 0, b"a")
        client.report_job(job, lambda: wire.JobStatus(0, 0, 0, 0, 0), told.append)
        cancel = wire.CancelJob(job.id, job.epoch, discard=False)
        await client.ask(cancel)
        await until(lambda: told)
        assert "cancelled" in str(told[0])
        resumed = await client.open_job(name, "ann", fresh=False)
        assert (resumed.id, resumed.length) == (job.id, 1)
        with pytest.raises(Fenced):
            await client.ask(cancel)
        await client.fence(resumed)

    heads.run(scenario)


def test_a_node_is_told_to_delete_only_jobs_with_a_tombstone(heads, name):
    async def scenario(client):
        ended, live = [await client.open_job(name + n, "ann", fresh=False) for n in "12"]
        status = wire.NodeStatus(1, 0, 0, dict.fromkeys([live.id, "0" * 32, ended.id], 1))
        told = []
        member = wire.Member("holder", "machine", (LOOPBACK, 1), 1, 1)
        client.join(member, Path("data"), lambda: status, told.extend)
        await client.finish(ended)
        await until(lambda: len(told) > 2 * len(heads.numbers))
        assert set(told) == {ended.id}

    heads.run(scenario)


def test_every_append_lands_once_while_heads_are_killed(heads, name):
    def kill_each_in_turn():
        for number in heads.numbers:
            heads.kill(number)
            heads.start(number).wait_ready()

    async def scenario(client):
        job, entries = await client.open_job(name, "ann", fresh=False), []
        faults = asyncio.create_task(asyncio.to_thread(kill_each_in_turn))
        while not faults.done():
            entries.append(os.urandom(100))
            await client.append(job, len(entries) - 1, entries[-1])
            await asyncio.sleep(0.002)
        await faults
        assert await client.read(job.id) == entries

    heads.run(scenario)
