"""What a member and its carriers say to each other, one message to a packet."""

import hmac

import msgspec

from tessel.protocol.framing import Address, Message, ProtocolError, Record

MAX_PACKET_BYTES = 2**14
_SEAL_BYTES = 32

encode = msgspec.msgpack.Encoder().encode


class Stretch(Record):
    """Bytes of a file, and a few more to send after them."""

    path: bytes
    start: int
    size: int
    tail: bytes = b""


def make_offer(secret: bytes, stretch: Stretch) -> bytes:
    """Return what a peer must show to be sent the stretch. Only `secret`'s holders can make it."""
    text = encode(stretch)
    return hmac.digest(secret, text, "sha256") + text


def read_offer(secret: bytes, offer: bytes) -> Stretch:
    seal, text = offer[:_SEAL_BYTES], offer[_SEAL_BYTES:]
    if not hmac.compare_digest(seal, hmac.digest(secret, text, "sha256")):
        raise ProtocolError("the offer is not ours")
    return msgspec.msgpack.decode(text, type=Stretch)


class Keys(Message):
    """The first message to a carrier process."""

    key: bytes
    tls_folder: str | None
    secret: bytes
    card: bytes


class Give(Message):
    """Serve the connection that comes with the packet, until the peer closes it."""

    order: int


class Take(Message):
    """Write what a peer has offered into the file that comes with the packet."""

    order: int
    source: Address
    offer: bytes
    position: int
    size: int


class Ended(Message):
    """The carrier has finished with an order, and writes no more for it. Order 0 is its start."""

    order: int
    checksum: int | None = None  #: Of the bytes, if all were taken.
    errno: int = 0  #: If the trouble was with our own file.


decode_keys = msgspec.msgpack.Decoder(Keys).decode
decode_order = msgspec.msgpack.Decoder(Give | Take).decode
decode_ended = msgspec.msgpack.Decoder(Ended).decode
