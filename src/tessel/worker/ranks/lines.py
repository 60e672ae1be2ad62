"""The connection between a leader and an assistant: mutual TLS, with a key made for that call."""

import marshal
import select
import socket
import ssl
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from tessel.net.tls import client_context, server_context
from tessel.system.memory_files import private_memory_file

T = TypeVar("T")
_LENGTH_BYTES, _CHUNK_BYTES = 8, 2**14
#: A line that is cut for 15 s counts as lost.
_TCP_OPTIONS = {
    socket.TCP_NODELAY: 1,
    socket.TCP_KEEPIDLE: 5,
    socket.TCP_KEEPINTVL: 2,
    socket.TCP_USER_TIMEOUT: 15_000,
}


class Line:
    """Any thread may send while one receives. OpenSSL takes one at a time, so none waits in it."""

    def __init__(self, sock: socket.socket, certificate: bytes, *, is_server: bool) -> None:
        """Take the socket over. Raise ConnectionError unless the peer has the same key."""
        self._using, self._sending = threading.Lock(), threading.Lock()
        with private_memory_file(certificate) as file:
            path = Path(f"/proc/self/fd/{file.fileno()}")
            context = server_context(path) if is_server else client_context(path)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in _TCP_OPTIONS.items():
            sock.setsockopt(socket.IPPROTO_TCP, option, value)
        sock.setblocking(False)
        self._sock = context.wrap_socket(sock, is_server, do_handshake_on_connect=False)
        try:
            self._when_ready(self._sock.do_handshake)
        except ConnectionError:
            self.close()
            raise

    def send(self, *message: Any) -> None:
        data = marshal.dumps(message)
        unsent = memoryview(len(data).to_bytes(_LENGTH_BYTES) + data)
        with self._sending:
            while unsent:
                unsent = unsent[self._when_ready(self._sock.send, unsent[:_CHUNK_BYTES]) :]

    def receive(self) -> Any:
        return marshal.loads(self._read(int.from_bytes(self._read(_LENGTH_BYTES))))

    def close(self) -> None:
        """It stays open in a process that was forked with it."""
        self._sock.close()

    def _read(self, size: int) -> bytearray:
        data = bytearray()
        while len(data) < size:
            if not (more := self._when_ready(self._sock.recv, min(size - len(data), _CHUNK_BYTES))):
                raise EOFError
            data += more
        return data

    def _when_ready(self, action: Callable[..., T], *arguments: Any) -> T:
        while True:
            watch = select.poll()
            try:
                with self._using:
                    return action(*arguments)
            except ssl.SSLWantReadError:
                watch.register(self._sock, select.POLLIN)
            except ssl.SSLWantWriteError:
                watch.register(self._sock, select.POLLOUT)
            except OSError as error:
                raise ConnectionError(str(error)) from None
            watch.poll()
