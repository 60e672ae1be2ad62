"""Ordered connections with delays, which stall in a partition and close after a long silence."""

import itertools
import os
from collections import deque

import msgspec

from tessel.net.connection import SILENCE_LIMIT_BEATS
from tessel.protocol.nodes import Reply
from tessel.store.parts import checksum

_CLOSE = None
_decoders = {}


class End:
    def __init__(self, process, expected):
        self.process = process
        self.other = None
        self.closed = False
        self.on_message = self.on_close = None
        self._decoder = _decoders.get(expected) or msgspec.msgpack.Decoder(expected)
        _decoders[expected] = self._decoder
        self._outgoing = deque()
        self._arrival = 0.0
        self._silent = 0
        process.ends[self] = None

    def send(self, message):
        if not self.closed:
            self._transmit(msgspec.msgpack.encode(message))

    def close(self):
        if not self.closed:
            self.die(silently=False)
            self.process.after(0, self.on_close)

    def die(self, silently):
        self.closed = True
        del self.process.ends[self]
        if silently:
            self._outgoing.clear()
        else:
            self._transmit(_CLOSE)

    def beat(self):
        """Stands for a second of keep-alives."""
        peer = self.other.process
        heard = not (self.other.closed or peer.paused or peer.world.is_cut(peer, self.process))
        self._silent = 0 if heard else self._silent + 1
        if self._silent > SILENCE_LIMIT_BEATS:
            self.close()

    def _transmit(self, data):
        world = self.process.world
        self._outgoing.append(data)
        delay = world.latency(self.process) + world.latency(self.other.process)
        self._arrival = max(self._arrival, world.clock.now + delay)
        world.clock.after(self._arrival - world.clock.now, self._arrive)

    def _arrive(self):
        other, world = self.other, self.process.world
        if other.closed or not self._outgoing:
            return
        if world.is_cut(self.process, other.process):
            world.clock.after(0.5, self._arrive)
        else:
            data = self._outgoing.popleft()
            other.process.do(lambda: other._receive(data))

    def _receive(self, data):
        if self.closed:
            return
        if data is _CLOSE:
            self.close()
        else:
            self.on_message(self._decoder.decode(data))


def connect(process, address, expected):
    """Return the caller's end, or None if the connection is refused."""
    server = process.world.listeners.get(address)
    if server is None or not server.alive:
        return None
    ours, theirs = End(process, expected), End(server, server.expected)
    ours.other, theirs.other = theirs, ours
    server.accept(theirs)
    return ours


def keep_alive(process):
    process.every(1.0, lambda: [end.beat() for end in list(process.ends)])


class Peers:
    """Stands in for `tessel.store.peers.Peers`."""

    def __init__(self, process):
        self._process = process
        self._links = {}
        self._requests = itertools.count()

    def tell(self, address, message):
        if link := self._link(address):
            link[0].send(message)

    def ask(self, address, message, answer):
        if not (link := self._link(address)):
            self._process.after(0.001, lambda: answer(None))
            return
        end, answers = link
        message.request = next(self._requests)
        answers[message.request] = answer
        end.send(message)

    def offer(self, stretch):
        return msgspec.msgpack.encode(stretch)

    def take(self, source, offer, span, file, done):
        """A stream that breaks leaves half of its span behind."""
        process, world = self._process, self._process.world
        path, start, size, _ = msgspec.msgpack.decode(offer)
        path = path.decode()
        server, data = world.listeners.get(source), b""
        if server and server.alive and os.path.exists(path):
            with open(path, "rb") as given:
                data = os.pread(given.fileno(), size, start)
        is_silent = server and (
            server.paused or world.is_cut(server, process) or world.is_cut(process, server)
        )
        data = data[: size // 2] if is_silent else data
        os.pwrite(file, data, span.start)
        delay = SILENCE_LIMIT_BEATS + 1 if is_silent else 2 * world.latency(process)
        process.after(delay, lambda: done(checksum(data) if len(data) == size else None))

    def _link(self, address):
        if address not in self._links or self._links[address][0].closed:
            end, answers = connect(self._process, address, Reply), {}
            if end is None:
                return None
            end.on_message = lambda reply: answers.pop(reply.request)(reply.data)
            end.on_close = lambda: [waiting(None) for waiting in answers.values()]
            self._links[address] = end, answers
        return self._links[address]
