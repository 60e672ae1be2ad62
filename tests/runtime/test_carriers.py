"""Carriers on real sockets: whom they serve, how they fail, and what they cost when idle."""

import asyncio
import os
import signal
import socket

import psutil
import pytest

from tessel.net.certificates import make_certificates
from tessel.net.connection import Credentials, KeepAlive, listen
from tessel.protocol.carrying import Stretch
from tessel.store import carrier, carriers
from tessel.store.carriers import Carriers
from tessel.store.parts import checksum

DATA, KEY = os.urandom(3_000_001), bytes(32)
WHOLE = range(len(DATA))


class Pair:
    def __init__(self, folder, tls):
        self.source, self.target = folder / "source", folder / "target"
        self.source.write_bytes(DATA)
        if tls:
            make_certificates(folder / "tls", ["127.0.0.1"])
        self.credentials = Credentials(KEY, folder / "tls" if tls else None)
        self.knocks = 0

    async def __aenter__(self):
        self.giver, self.taker = Carriers(self.credentials), Carriers(self.credentials)
        here = "127.0.0.1", 0
        self._door, port = await listen(here, self.credentials, KeepAlive, print, self._on_knock)
        self.address = here[0], port
        return self

    async def __aexit__(self, *_):
        self._door.cancel()

    def _on_knock(self, connection):
        self.knocks += 1
        self.giver.give(connection)

    def take(self, span=WHOLE, offer=None):
        offer = offer or self.giver.offer(Stretch(bytes(self.source), span.start, len(span)))
        outcome = asyncio.get_running_loop().create_future()
        file = os.open(self.target, os.O_WRONLY | os.O_CREAT)
        self.taker.take(self.address, offer, span, file, outcome.set_result)
        os.close(file)
        return outcome


@pytest.fixture(params=[False, True], ids=["plain", "tls"])
def pair(tmp_path, request):
    return Pair(tmp_path, request.param)


def processes():
    children = [one for one in psutil.Process().children() if one.status() != "zombie"]
    return [one for one in children if "tessel.store.carrier" in one.cmdline()]


def test_a_few_spans_share_a_connection_and_start_no_process(pair, monkeypatch):
    monkeypatch.setattr(carrier, "_REUSE_SECONDS", 600)

    async def scenario():
        async with pair:
            for span in range(2**20, len(DATA)), range(2**20):
                assert await pair.take(span) == checksum(DATA[span.start : span.stop])
            assert pair.knocks == 1 and not processes()

    asyncio.run(scenario())
    assert pair.target.read_bytes() == DATA


def test_nothing_is_given_without_the_key_and_an_offer(pair):
    async def scenario():
        async with pair:
            foreign = pair.taker.offer(Stretch(bytes(pair.source), 0, len(DATA)))
            assert await pair.take(offer=foreign) is None
            pair.taker = Carriers(Credentials(b"x" * 32, pair.credentials.tls_folder))
            assert await pair.take() is None
            if pair.credentials.tls_folder:
                pair.taker = Carriers(Credentials(KEY))
                assert await pair.take() is None

    asyncio.run(scenario())
    assert not pair.target.read_bytes()


def test_a_full_disk_is_told_from_a_source_that_fails(pair, monkeypatch):
    async def scenario():
        async with pair:
            assert await pair.take(range(len(DATA) + 1)) is None
            pair.target = "/dev/full"
            assert "No space left" in str(await pair.take())
            pair.source.unlink()
            assert await pair.take() is None
            monkeypatch.setattr(carrier, "_SILENCE_SECONDS", 0.1)
            with socket.create_server(("127.0.0.1", 0)) as silent:
                pair.address = silent.getsockname()
                assert await pair.take() is None

    asyncio.run(scenario())


def test_processes_start_under_traffic_are_replaced_and_end_when_idle(pair, monkeypatch):
    monkeypatch.setattr(carriers, "_WORTH_A_PROCESS_BYTES", 1)
    monkeypatch.setattr(carriers, "_MOST_PROCESSES", 1)
    monkeypatch.setattr(carriers, "_IDLE_SECONDS", 0.2)
    end_if_idle, quiet = Carriers._end_if_idle, asyncio.Event()

    def end_only_once_quiet(self, handle):
        """A giver's new process waits longer than that for its first connection."""
        handle.was_used |= not quiet.is_set()
        end_if_idle(self, handle)

    monkeypatch.setattr(Carriers, "_end_if_idle", end_only_once_quiet)

    async def until_processes_serve():
        while True:
            taken = pair.take()
            is_ours = any(handle.orders for handle in pair.taker._processes)
            assert await taken == checksum(DATA)
            if is_ours and any(handle.orders for handle in pair.giver._processes):
                return

    async def scenario():
        async with pair, asyncio.timeout(120):
            await until_processes_serve()
            victim = pair.taker._processes[0].process
            victim.kill()
            victim.wait()
            assert await pair.take() is None
            await until_processes_serve()
            quiet.set()
            while processes():
                await asyncio.sleep(0.1)

    asyncio.run(scenario())


def test_the_orders_of_a_process_that_a_signal_has_stopped_come_back(pair, monkeypatch):
    monkeypatch.setattr(carriers, "_WORTH_A_PROCESS_BYTES", 1)
    monkeypatch.setattr(carriers, "_MOST_PROCESSES", 1)
    monkeypatch.setattr(carriers, "LOOK_SECONDS", 0.01)

    async def scenario():
        async with pair, asyncio.timeout(120):
            while not any(handle.is_ready for handle in pair.taker._processes):
                await pair.take()
            pair.taker._processes[0].process.send_signal(signal.SIGSTOP)
            assert await pair.take() is None
            assert await pair.take() == checksum(DATA)

    try:
        asyncio.run(scenario())
    finally:
        for handle in *pair.taker._processes, *pair.giver._processes:
            handle.process.kill()
            handle.process.wait()
