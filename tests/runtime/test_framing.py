"""Messages as bytes, and their limits."""

import pytest

from tessel.protocol import framing
from tessel.protocol.framing import FrameReader, ProtocolError, append_frame
from tessel.protocol.nodes import Cancel, Stderr


def frames(*messages):
    buffer = bytearray()
    for message in messages:
        append_frame(buffer, message)
    return buffer


@pytest.mark.parametrize("step", [1, 3, 7, 100, 10_000])
def test_messages_arrive_whole_however_the_stream_is_cut(step):
    messages = [Stderr(0, b""), Cancel(1), Stderr(0, b"x" * 300), Cancel(2)]
    stream, reader = bytes(frames(*messages)), FrameReader(Stderr | Cancel)
    pieces = [stream[start : start + step] for start in range(0, len(stream), step)]
    assert [message for piece in pieces for message in reader.feed(piece)] == messages


def test_a_message_over_the_limit_is_refused_and_spoils_no_other(monkeypatch):
    monkeypatch.setattr(framing, "MAX_FRAME_BYTES", 100)
    buffer = frames(Cancel(1))
    with pytest.raises(ProtocolError, match=r"Stderr message of \d+ bytes is over the limit"):
        append_frame(buffer, Stderr(0, bytes(100)))
    append_frame(buffer, Cancel(2))
    assert list(FrameReader(Cancel).feed(bytes(buffer))) == [Cancel(1), Cancel(2)]


def test_a_frame_over_the_limit_is_refused_at_its_header():
    with pytest.raises(ProtocolError, match="is over"):
        list(FrameReader(Cancel).feed((framing.MAX_FRAME_BYTES + 1).to_bytes(4)))


@pytest.mark.parametrize("frame", [bytes(4), b"\0\0\0\1\xc1", bytes(frames(Stderr(0, b"")))])
def test_a_frame_that_is_not_an_expected_message_is_refused(frame):
    with pytest.raises(ProtocolError, match="malformed frame"):
        list(FrameReader(Cancel).feed(frame))
