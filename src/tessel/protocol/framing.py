"""Messages as bytes: a four-byte length, then MessagePack."""

import socket
from collections.abc import Iterator
from typing import Any

import msgspec

MAX_FRAME_BYTES = 256 * 2**20
_HEADER_BYTES = 4
_encoder = msgspec.msgpack.Encoder()

Address = tuple[str, int]


class Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    """The base of everything that is sent. The class name is the tag."""


class Record(msgspec.Struct, array_like=True, gc=False):
    """The base of a message's parts."""


class ProtocolError(Exception):
    """The peer is not one that we can talk to, or sent something that we cannot read."""


def append_frame(buffer: bytearray, message: Message) -> None:
    """Add one message to the end of `buffer`."""
    start = len(buffer)
    _encoder.encode_into(message, buffer, start + _HEADER_BYTES)
    size = len(buffer) - start - _HEADER_BYTES
    if size > MAX_FRAME_BYTES:
        del buffer[start:]
        raise ProtocolError(
            f"a {type(message).__name__} message of {size} bytes is over the limit"
            f" of {MAX_FRAME_BYTES}"
        )
    buffer[start : start + _HEADER_BYTES] = size.to_bytes(_HEADER_BYTES)


class FrameReader:
    """Turns a stream of bytes into messages of the `expected` type, usually a union."""

    def __init__(self, expected: Any) -> None:
        self._decode = msgspec.msgpack.Decoder(expected).decode
        self._partial = bytearray()

    def feed(self, data: bytes) -> Iterator[Any]:
        """Yield each message that `data` completes."""
        source: bytes | bytearray = data
        if self._partial:
            self._partial += data
            source = self._partial
        position = 0
        with memoryview(source) as view:
            while len(view) - position >= _HEADER_BYTES:
                start = position + _HEADER_BYTES
                size = int.from_bytes(view[position:start])
                if size > MAX_FRAME_BYTES:
                    raise ProtocolError(f"a frame of {size} bytes is over {MAX_FRAME_BYTES}")
                if start + size > len(view):
                    break
                position = start + size
                try:
                    message = self._decode(view[start:position])
                except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                    raise ProtocolError(f"malformed frame: {error}") from error
                yield message
            if position or source is data:
                self._partial = bytearray(view[position:])


class Channel:
    """A blocking, message-by-message socket to a parent or child process."""

    def __init__(self, sock: socket.socket, expected: Any) -> None:
        self.socket = sock
        self._reader = FrameReader(expected)

    def send(self, *messages: Message) -> None:
        frames = bytearray()
        for message in messages:
            append_frame(frames, message)
        if frames:
            self.socket.sendall(frames)

    def __iter__(self) -> Iterator[Any]:
        """Yield messages until the other end closes."""
        try:
            while data := self.socket.recv(2**16):
                yield from self._reader.feed(data)
        except ConnectionResetError:
            return
