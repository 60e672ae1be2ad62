"""Scouts' lines, on real sockets: the door, and scouts that crash, hang or send nonsense."""

import asyncio
import os
import resource
import socket

import pytest

from tessel.master import scouts as lines
from tessel.protocol import ahead, script
from tessel.protocol.framing import Channel
from tessel.protocol.work import LARGE_BYTES, Part


class Bench:
    def __init__(self, folder):
        self.heard = asyncio.Queue()
        self.scouts = lines.Scouts(folder, lambda *news: self.heard.put_nowait(news))
        self.scouts.listen()
        self.door = ahead.open_door(str(folder))

    def fork(self):
        """As the script does."""
        number, line = ahead.open_line(self.door)
        self.scouts.on_forked(number)
        return number, Channel(line, script.ToScout)


def with_bench(test):
    async def run(folder):
        async with asyncio.timeout(60):
            await test(Bench(folder), folder)

    def wrapper(tmp_path):
        asyncio.run(run(tmp_path))

    return wrapper


async def read_all(channel):
    return await asyncio.to_thread(list, channel)


@with_bench
async def test_a_childs_words_wait_until_its_parent_has_told_of_it(bench, _):
    parent, parents_line = bench.fork()
    child, line = ahead.open_line(bench.door)
    Channel(line, script.ToScout).send(ahead.Word(b"child"))
    line.close()
    parents_line.send(ahead.Word(b"parent"))
    assert await bench.heard.get() == (parent, ahead.Word(b"parent"))
    parents_line.send(ahead.Forked(child))
    expected = [(parent, ahead.Forked(child)), (child, ahead.Word(b"child")), (child, None)]
    assert [await bench.heard.get() for _ in expected] == expected


@with_bench
async def test_a_child_with_no_line_ends_at_once(bench, _):
    bench.scouts.on_forked(12345)
    assert await bench.heard.get() == (12345, None)


@with_bench
async def test_a_scout_that_is_ended_finds_its_line_closed(bench, _):
    early, early_line = bench.fork()
    bench.scouts.send(early, None)  # Before its line is even set up.
    late, late_line = bench.fork()
    late_line.send(ahead.Word(b""))
    await bench.heard.get()
    bench.scouts.send(late, None)
    assert await read_all(early_line) == await read_all(late_line) == []


@pytest.mark.parametrize("data", [b"\xff" * 64, b"\0\0\0\3abc", b"\0\0\0\6\x92\xa3End\0"])
def test_nonsense_ends_only_its_own_line(tmp_path, data):
    @with_bench
    async def run(bench, _):
        (bad, bad_line), (good, good_line) = bench.fork(), bench.fork()
        bad_line.socket.sendall(data)
        assert await bench.heard.get() == (bad, None)
        good_line.send(ahead.Word(b"fine"))
        assert await bench.heard.get() == (good, ahead.Word(b"fine"))

    run(tmp_path)


@with_bench
async def test_a_scout_that_reads_nothing_is_hung_up_on(bench, _):
    number, line = bench.fork()
    line.send(ahead.Word(b""))
    await bench.heard.get()
    for request in range(200):
        bench.scouts.send(number, script.Values(request, 0, [bytes(300_000)]))
    assert await bench.heard.get() == (number, None)


@with_bench
async def test_what_is_no_line_is_turned_away_at_the_door(bench, _):
    reading, writing = os.pipe()
    own, other = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    for descriptor in writing, other.fileno():
        socket.send_fds(bench.door, [b"+"], [descriptor])
        bench.scouts.on_forked(number := ahead.number_of(descriptor))
        assert await bench.heard.get() == (number, None)
    os.close(writing)
    assert os.read(reading, 1) == b""  # The master has closed its copy.
    for each in own, other:
        each.close()
    os.close(reading)


@with_bench
async def test_a_blob_is_taken_by_its_bytes_whatever_the_scout_claims(bench, folder):
    (users := folder / "users").write_bytes(b"precious")
    _, line = bench.fork()
    data = os.urandom(LARGE_BYTES)
    await asyncio.to_thread(line.send, script.Put(Part(1, 2, data, str(users))))
    part = (await bench.heard.get())[1].part
    assert part.size == len(data) and part.checksum != 2
    assert users.exists() and not os.path.exists(part.path)  # Nobody took it.


def test_a_master_whose_address_space_is_limited_has_no_door(tmp_path, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda which: (2**34, 2**34))

    async def start():
        Bench(tmp_path)

    with pytest.raises(OSError, match="ulimit -v"):
        asyncio.run(start())
