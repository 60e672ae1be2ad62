"""The connection over which a call's other nodes get their commands and variables."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from tessel.net.certificates import make_lone_certificate
from tessel.worker.ranks.lines import Line


def pair():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return socket.create_connection(server.getsockname()), server.accept()[0]


def relay(source, target):
    seen = bytearray()
    while data := source.recv(2**16):
        seen += data
        target.sendall(data)
    return seen


def test_it_carries_nothing_in_clear_and_both_ways_at_once():
    key, secret = make_lone_certificate("test").encode(), "made-up-token" * 10**6
    (near, left), (right, far) = pair(), pair()
    with left, right, ThreadPoolExecutor(6) as pool:
        taps = [pool.submit(relay, left, right), pool.submit(relay, right, left)]
        served = pool.submit(Line, far, key, is_server=True)
        lines = Line(near, key, is_server=False), served.result()
        for line in lines:
            pool.submit(line.send, secret)
        assert list(pool.map(Line.receive, lines)) == [(secret,)] * 2
        for line in lines:
            assert line._sock.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            assert line._sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
            line.close()
        assert not any(b"made-up-token" in tap.result() for tap in taps)


def test_another_calls_key_is_refused():
    keys, (near, far) = [make_lone_certificate("test").encode() for _ in range(2)], pair()
    with ThreadPoolExecutor() as pool:
        served = pool.submit(Line, far, keys[0], is_server=True)
        with pytest.raises(ConnectionError):
            Line(near, keys[1], is_server=False)
        assert isinstance(served.exception(), ConnectionError)
