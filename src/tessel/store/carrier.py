"""A carrier: it moves stretches of files over connections of its own, with a thread for each.

It decides nothing. A connection starts with the knock, then TLS if the cluster has it, then each
end's proof of the cluster key. After that the taker shows an offer, the giver sends its bytes bare,
and so on. Whatever goes wrong closes the connection.
"""

import contextlib
import hmac
import os
import queue
import signal
import socket
import ssl
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

import xxhash

from tessel.net.connection import GO_ON, KEEP_ALIVE_SECONDS, KNOCK, SILENCE_LIMIT_BEATS, Credentials
from tessel.protocol import carrying
from tessel.protocol.carrying import Ended, Give, Stretch, Take
from tessel.protocol.framing import Address, ProtocolError

_SILENCE_SECONDS = (SILENCE_LIMIT_BEATS + 1) * KEEP_ALIVE_SECONDS
_GIVER_PATIENCE_SECONDS = 60.0  # A taker reads nothing while its disk stalls.
# A connection is used again for this long. So few are open, however many peers there are, and busy
# ones keep being dealt out afresh among the giver's carriers.
_REUSE_SECONDS = 2.0
_PIECE_BYTES = 256 * 1024  # It stays in the processor's cache from the socket to the file.
_NONCE_BYTES, _LENGTH_BYTES = 24, 2

_Errand = tuple[Take, int]  # With the file's descriptor.


class _FileError(Exception):
    """Our own file cannot be written, which is no fault of the source."""


class Carrier:
    def __init__(self, control: socket.socket, credentials: Credentials, secret: bytes) -> None:
        self._control, self._credentials, self._secret = control, credentials, secret
        self._idle: defaultdict[Address, list[queue.SimpleQueue[_Errand]]] = defaultdict(list)
        self._lock = threading.Lock()

    def run(self) -> None:
        """Take orders until the member hangs up."""
        self._report(Ended(0))
        with contextlib.suppress(ConnectionError):
            while True:
                packet, descriptors, _, _ = socket.recv_fds(
                    self._control, carrying.MAX_PACKET_BYTES, 1
                )
                if not packet:
                    return
                order = carrying.decode_order(packet)
                if not descriptors:  # The process has run out of them.
                    self._report(Ended(order.order))
                elif isinstance(order, Give) or not self._hand_on(order, descriptors[0]):
                    self._start_thread(order, descriptors[0])

    def _start_thread(self, order: Give | Take, descriptor: int) -> None:
        work = self._give_all if isinstance(order, Give) else self._take_all
        try:
            threading.Thread(target=work, args=(order, descriptor), daemon=True).start()
        except RuntimeError:  # The user may have no more threads.
            os.close(descriptor)
            self._report(Ended(order.order))

    def _hand_on(self, order: Take, file: int) -> bool:
        """Pass the order to a thread that has an idle connection to its source, if there is one."""
        with self._lock:
            if not (idle := self._idle.get(order.source)):
                return False
            idle.pop().put((order, file))
            return True

    def _report(self, ended: Ended) -> None:
        with contextlib.suppress(OSError):  # The member has gone, and `run` is about to see that.
            self._control.send(carrying.encode(ended))

    def _give_all(self, order: Give, descriptor: int) -> None:
        with contextlib.suppress(OSError, ProtocolError), socket.socket(fileno=descriptor) as bare:
            bare.settimeout(_SILENCE_SECONDS)
            bare.recv(len(KNOCK))
            with self._secure(bare, is_giver=True) as stream:
                stream.settimeout(_GIVER_PATIENCE_SECONDS)
                while True:
                    offer = _read(stream, int.from_bytes(_read(stream, _LENGTH_BYTES)))
                    _send_stretch(stream, carrying.read_offer(self._secret, offer))
        self._report(Ended(order.order))

    def _take_all(self, order: Take, file: int) -> None:
        """Connect for one order, and stay for those that soon follow it."""
        inbox: queue.SimpleQueue[_Errand] = queue.SimpleQueue()
        source, piece = order.source, memoryview(bytearray(_PIECE_BYTES))
        with contextlib.ExitStack() as stack:
            stream, closes_at = None, time.monotonic() + _REUSE_SECONDS
            while True:
                ended = Ended(order.order)
                try:
                    stream = stream or stack.enter_context(self._connect(source))
                    ended.checksum = _take_stretch(stream, order, file, piece)
                except _FileError as error:
                    ended.errno = error.args[0]
                except (OSError, ProtocolError):
                    pass
                try:
                    os.close(file)
                except OSError as error:  # On NFS, this is where a full disk shows.
                    ended = Ended(order.order, errno=error.errno or 0)
                if stays := ended.checksum is not None and time.monotonic() < closes_at:
                    with self._lock:
                        self._idle[source].append(inbox)
                self._report(ended)
                if not (stays and (errand := self._await_errand(source, inbox, closes_at))):
                    return
                order, file = errand

    def _await_errand(
        self, source: Address, inbox: queue.SimpleQueue[_Errand], until: float
    ) -> _Errand | None:
        with contextlib.suppress(queue.Empty):
            return inbox.get(timeout=max(0.0, until - time.monotonic()))
        with self._lock:
            if not inbox.empty():
                return inbox.get()
            self._idle[source].remove(inbox)
            return None

    def _connect(self, source: Address) -> socket.socket:
        with contextlib.ExitStack() as stack:
            bare = stack.enter_context(socket.create_connection(source, _SILENCE_SECONDS))
            bare.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._credentials.card:
                bare.sendall(self._credentials.card)
                if _read(bare, len(GO_ON)) != GO_ON:
                    raise ProtocolError("the peer turns our card down")
            bare.sendall(KNOCK)
            stream = self._secure(bare, is_giver=False)
            stack.pop_all()
            return stream

    def _secure(self, stream: socket.socket, *, is_giver: bool) -> socket.socket:
        credentials = self._credentials
        if tls := credentials.server_tls if is_giver else credentials.client_tls:
            stream = tls.wrap_socket(stream, server_side=is_giver)
        role, other = (b"giver", b"taker") if is_giver else (b"taker", b"giver")
        try:
            stream.sendall(ours := os.urandom(_NONCE_BYTES))
            theirs = _read(stream, _NONCE_BYTES)
            stream.sendall(credentials.prove(role + theirs + ours))
            expected = credentials.prove(other + ours + theirs)
            if not hmac.compare_digest(_read(stream, len(expected)), expected):
                raise ProtocolError("the peer holds a different cluster key")
        except (OSError, ProtocolError):
            stream.close()
            raise
        return stream


def _fill(stream: socket.socket, view: memoryview) -> None:
    filled, size = 0, len(view)
    while filled < size:
        if not (count := stream.recv_into(view[filled:])):
            raise ConnectionError("the peer has hung up")
        filled += count


def _read(stream: socket.socket, size: int) -> bytes:
    _fill(stream, view := memoryview(bytearray(size)))
    return bytes(view)


def _send_stretch(stream: socket.socket, stretch: Stretch) -> None:
    position, end = stretch.start, stretch.start + stretch.size
    with open(stretch.path, "rb", buffering=0) as file:
        if isinstance(stream, ssl.SSLSocket):
            piece = memoryview(bytearray(_PIECE_BYTES))
            # Otherwise each record of 16 kB is a packet, and wakes the taker.
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
            while count := os.preadv(file.fileno(), [piece[: end - position]], position):
                stream.sendall(piece[:count])
                position += count
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        elif stretch.size:
            position += stream.sendfile(file, position, stretch.size)
    if position < end:
        raise OSError(f"{stretch.path!r} is too short")
    if stretch.tail:
        stream.sendall(stretch.tail)


def _take_stretch(stream: socket.socket, order: Take, file: int, piece: memoryview) -> int:
    """Return the checksum of what was written."""
    stream.sendall(len(order.offer).to_bytes(_LENGTH_BYTES) + order.offer)
    digest, position, end = xxhash.xxh3_64(), order.position, order.position + order.size
    while position < end:
        _fill(stream, view := piece[: end - position])
        digest.update(view)
        while view:  # If a write falls short, the next says why.
            try:
                written = os.pwrite(file, view, position)
            except OSError as error:
                raise _FileError(error.errno) from error
            view, position = view[written:], position + written
    return digest.intdigest()


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # It ends when its member does.
    control = socket.socket(fileno=int(sys.argv[1]))
    keys = carrying.decode_keys(control.recv(carrying.MAX_PACKET_BYTES))
    tls_folder = Path(keys.tls_folder) if keys.tls_folder else None
    Carrier(control, Credentials(keys.key, tls_folder, card=keys.card), keys.secret).run()
    os._exit(0)


if __name__ == "__main__":
    main()
