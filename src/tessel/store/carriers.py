"""A member's carriers, which move large extents so that its event loop never touches their bytes.

The first is a thread of the member itself, so a few transfers start no process and wait for none.
Under steady traffic processes take over, as many as are kept busy, because TLS holds the
interpreter's lock and so does a busy loop. They end when they are idle.
"""

import asyncio
import itertools
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from dataclasses import dataclass, field

from tessel.net.connection import Credentials
from tessel.protocol import carrying
from tessel.protocol.carrying import Give, Keys, Stretch, Take
from tessel.protocol.framing import Address
from tessel.store.carrier import Carrier
from tessel.store.disk import Carried
from tessel.system.stopped import LOOK_SECONDS, Stopped

_MOST_PROCESSES = 12  # Enough for 25 Gbit/s each way with TLS.
_PLAIN_STREAMS_A_PROCESS = 4  # With TLS it is one.
_WORTH_A_PROCESS_BYTES = 64 * 2**20  # Moving this takes about as long as starting one.
_IDLE_SECONDS = 20.0


@dataclass(eq=False)
class _Handle:
    control: socket.socket
    process: "subprocess.Popen[bytes] | None" = None
    is_ready: bool = False
    was_used: bool = True
    orders: dict[int, Callable[[Carried], None]] = field(default_factory=dict)


class Carriers:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials, self._secret = credentials, os.urandom(32)
        self._loop = asyncio.get_running_loop()
        self._own: _Handle | None = None
        self._processes: list[_Handle] = []
        self._most = min(_MOST_PROCESSES, max(1, len(os.sched_getaffinity(0)) // 2))
        self._streams = 1 if credentials.tls_folder else _PLAIN_STREAMS_A_PROCESS
        self._orders = itertools.count(1)
        self._bytes = 0  # Since a process last ended.

    def offer(self, stretch: Stretch) -> bytes:
        self._bytes += stretch.size
        return carrying.make_offer(self._secret, stretch)

    def give(self, connection: socket.socket) -> None:
        """Serve a peer's carrier, which has knocked. The caller still closes its own descriptor."""
        self._order(Give(next(self._orders)), connection.fileno(), lambda _: None)

    def take(
        self, source: Address, offer: bytes, span: range, file: int, done: Callable[[Carried], None]
    ) -> None:
        """See `tessel.store.transfer.Network`."""
        self._bytes += len(span)
        self._order(Take(next(self._orders), source, offer, span.start, len(span)), file, done)

    def _order(self, order: Give | Take, descriptor: int, done: Callable[[Carried], None]) -> None:
        try:
            handle = self._choose()
            socket.send_fds(handle.control, [carrying.encode(order)], [descriptor])
        except OSError:
            self._loop.call_soon(done, None)
        else:
            handle.orders[order.order], handle.was_used = done, True

    def _choose(self) -> _Handle:
        ready = [handle for handle in self._processes if handle.is_ready]
        for handle in ready:
            if len(handle.orders) < self._streams:
                return handle
        if (
            self._bytes >= _WORTH_A_PROCESS_BYTES
            and len(ready) == len(self._processes) < self._most
        ):
            try:
                self._start_process()
            except OSError:
                self._bytes = 0
        if ready:
            return min(ready, key=lambda handle: len(handle.orders))
        self._own = self._own or self._start_thread()
        return self._own

    def _start_thread(self) -> _Handle:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        carrier = Carrier(theirs, self._credentials, self._secret)
        threading.Thread(target=carrier.run, daemon=True).start()
        return self._watch(_Handle(ours))

    def _start_process(self) -> None:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        key, folder = self._credentials.key, self._credentials.tls_folder
        keys = Keys(key, str(folder) if folder else None, self._secret, self._credentials.card)
        with theirs:
            ours.send(carrying.encode(keys))
            process = subprocess.Popen(
                [sys.executable, "-P", "-m", "tessel.store.carrier", str(theirs.fileno())],
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
            )
        self._processes.append(handle := self._watch(_Handle(ours, process)))
        self._end_if_idle(handle)
        self._kill_if_stopped(process, Stopped())

    def _kill_if_stopped(self, process: "subprocess.Popen[bytes]", stopped: Stopped) -> None:
        """Its orders have no time limit, since it is the one that notices silence."""
        if process.poll() is None:
            if stopped.is_for_good(process.pid):
                process.kill()
            self._loop.call_later(LOOK_SECONDS, self._kill_if_stopped, process, stopped)

    def _watch(self, handle: _Handle) -> _Handle:
        handle.control.setblocking(False)
        self._loop.add_reader(handle.control, self._hear, handle)
        return handle

    def _hear(self, handle: _Handle) -> None:
        while True:
            try:
                packet = handle.control.recv(carrying.MAX_PACKET_BYTES)
            except BlockingIOError:
                return
            except ConnectionError:
                packet = b""
            if not packet:
                self._end(handle)
                return
            ended, handle.is_ready = carrying.decode_ended(packet), True
            if done := handle.orders.pop(ended.order, None):
                error = ended.errno and OSError(ended.errno, os.strerror(ended.errno))
                done(error or ended.checksum)

    def _end_if_idle(self, handle: _Handle) -> None:
        if handle not in self._processes:
            return
        if handle.was_used or handle.orders or not handle.is_ready:
            handle.was_used = False
            self._loop.call_later(_IDLE_SECONDS, self._end_if_idle, handle)
        else:
            self._end(handle)

    def _end(self, handle: _Handle) -> None:
        assert handle.process is not None, "the member's own carrier has failed"
        self._processes.remove(handle)
        self._bytes = 0
        self._loop.remove_reader(handle.control)
        handle.control.close()
        self._loop.run_in_executor(None, handle.process.wait)
        for done in handle.orders.values():
            done(None)
