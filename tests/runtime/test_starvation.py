"""A member that is starved of CPU gets more time, but only while its machine answers."""

import asyncio
import socket

import pytest
import uvloop

from tessel.net import connection, starvation
from tessel.net.certificates import make_certificates
from tessel.net.connection import SILENCE_LIMIT_BEATS, Credentials, KeepAlive, connect, listen
from tessel.net.starvation import Starvation
from tessel.protocol.nodes import Ping


def forecasts(monkeypatch, *looks):
    """Each look has the time, and the seconds that the thread has run and waited by then."""
    gauge, found = Starvation(), []
    for now, *times in looks:
        monkeypatch.setattr(starvation, "_scheduled_seconds", lambda times=times: times or None)
        found.append(round(gauge.forecast(now)))
    return found


def test_the_forecast_follows_the_share_of_a_core_and_then_lapses(monkeypatch):
    looks = (0, 0, 0), (1, 0.02, 0.98), (2, 0.03, 0.98), (32, 0.1, 0.98)
    assert forecasts(monkeypatch, *looks) == [0, 25, 25, 0]


def test_a_long_silence_for_want_of_a_core_foretells_a_longer_one(monkeypatch):
    assert forecasts(monkeypatch, (0, 0, 0), (3, 1, 2)) == [0, 12]


def test_neither_a_pause_nor_hard_work_is_starvation(monkeypatch):
    assert forecasts(monkeypatch, (0, 0, 0), (20, 0.01, 0.01), (24, 3.9, 0.1)) == [0, 0, 0]


def test_a_look_that_fails_is_no_baseline(monkeypatch):
    assert forecasts(monkeypatch, (0, 9, 9), (1,), (2, 9, 9), (3, 9, 9)) == [0, 0, 0, 0]


@pytest.mark.parametrize(
    ("retransmits", "probes", "since_ack_ms", "expected"),
    [(0, 0, 9000, True), (1, 0, 900, True), (3, 0, 4500, False), (0, 2, 4500, False)],
)
def test_a_machine_answers_unless_it_has_long_been_asked_in_vain(
    retransmits, probes, since_ack_ms, expected
):
    class Socket:
        def getsockopt(self, level, option, size):
            assert (level, option) == (socket.IPPROTO_TCP, socket.TCP_INFO)
            return starvation._TCP_INFO.pack(retransmits, probes, since_ack_ms)

    assert starvation.is_acknowledged(Socket()) is expected


@pytest.mark.parametrize(("does_answer", "more"), [(True, 20), (False, 0)])
def test_patience_lasts_only_while_the_machine_answers(monkeypatch, tmp_path, does_answer, more):
    make_certificates(tmp_path / "tls", ["127.0.0.1"])
    monkeypatch.setattr(connection._Pulse, "is_eager", True)
    monkeypatch.setattr(connection._Pulse, "patience", 0)
    monkeypatch.setattr(connection._Pulse, "grace", 0)
    monkeypatch.setattr(Starvation, "forecast", lambda *_: SILENCE_LIMIT_BEATS + 20)
    if not does_answer:
        monkeypatch.setattr(connection, "is_acknowledged", lambda _: False)

    async def beats_allowed():
        keys, peers, heard = (
            Credentials(bytes(32), tmp_path / "tls"),
            asyncio.Queue(),
            asyncio.Event(),
        )
        door, port = await listen(("127.0.0.1", 0), keys, Ping, peers.put_nowait)
        master, node = await connect(("127.0.0.1", port), keys, Ping, id), await peers.get()
        master.on_message = lambda _: heard.set()
        connection._send_keep_alives([node])
        node.send(Ping())
        await heard.wait()
        master._silent_beats = 0
        while not master.closed:
            master._beat()
        node.close()
        door.cancel()
        return master._silent_beats - 1

    assert uvloop.run(beats_allowed()) == SILENCE_LIMIT_BEATS + more


def test_a_member_with_standing_grace_sends_few_keep_alives_but_prods_a_late_peer(monkeypatch):
    monkeypatch.setattr(connection._Pulse, "least_grace", 50)

    async def main():
        keys, sent = Credentials(bytes(32)), []
        door, port = await listen(("127.0.0.1", 0), keys, Ping, id)
        master = await connect(("127.0.0.1", port), keys, Ping, id)
        monkeypatch.setattr(master, "send", lambda _: sent.append(second))
        for second in range(25):
            master._silent_beats = 2 if second == 13 else 0
            master._keep_alive(KeepAlive(49 if second == 0 else 50), second)
        master.close()
        door.cancel()
        return sent

    assert asyncio.run(main()) == [0, 1, 11, 13, 23]
