"""Marking all of a stopped etcd's write-ahead log as committed, which etcd has no call for.

`--force-new-cluster` drops the entries past the saved commit index. That index is saved only along
with later entries, so those may be confirmed, and already in the member's database. Members that
join later are given the log, and would differ from this one for good.

A log is a series of frames: a length, a protobuf record and padding. A record has a type, data, and
the CRC-32C of all the data so far.
"""

import os
from pathlib import Path

_TYPE, _CRC, _DATA = 1, 2, 3  # A record's fields.
_STATE = 3  # The type of a record whose data has the term, the vote and the commit index.
_COMMIT = 3  # That field.
_WORD = 8
_ONES, _CASTAGNOLI = 0xFFFFFFFF, 0x82F63B78


def commit_up_to(folder: Path, index: int) -> None:
    """Raise ValueError, and change nothing, if the log is not in the form that we know."""
    path = max(folder.glob("member/wal/*.wal"))
    records, end = _read_records(path.read_bytes())
    at = max(at for at, record in enumerate(records) if record.startswith(bytes([8, _STATE])))
    before, latest, last = (_decode(records[each]) for each in (at - 1, at, -1))
    if _crc(before[0].get(_CRC, 0), latest[1]) != latest[0].get(_CRC):
        raise ValueError(f"{path} has checksums of an unknown kind")
    state, _ = _decode(latest[1])
    if state.get(_COMMIT, 0) >= index:
        return
    data = _encode(state | {_COMMIT: index})
    record = _encode({_TYPE: _STATE, _CRC: _crc(last[0].get(_CRC, 0), data)})
    record += bytes([_DATA << 3 | 2, len(data)]) + data
    padding = -len(record) % _WORD
    length = len(record).to_bytes(_WORD - 1, "little") + bytes([padding and 0x80 | padding])
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), length + record + bytes(padding), end)
        os.fsync(file.fileno())


def _read_records(log: bytes) -> tuple[list[bytes], int]:
    """Return them, and where the zeros after them begin."""
    records, at = [], 0
    while size := int.from_bytes(log[at : at + _WORD - 1], "little"):
        start = at + _WORD
        at = start + size + -size % _WORD
        if at > len(log):
            raise ValueError("the log ends within a record")
        records.append(log[start : start + size])
    return records, at


def _decode(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return the numbers by field, and the one string of bytes, which comes last."""
    numbers: dict[int, int] = {}
    at = 0
    while at < len(message):
        tag, value = message[at], 0
        for shift, byte in enumerate(message[at + 1 : at + 11]):
            value |= (byte & 0x7F) << 7 * shift
            at += 1
            if byte < 0x80:
                break
        at += 1
        if tag & 7:
            return numbers, message[at : at + value]
        numbers[tag >> 3] = value
    return numbers, b""


def _encode(numbers: dict[int, int]) -> bytes:
    message = bytearray()
    for field, value in numbers.items():
        message.append(field << 3)
        while value >= 0x80:
            message.append(value & 0x7F | 0x80)
            value >>= 7
        message.append(value)
    return bytes(message)


def _crc(so_far: int, data: bytes) -> int:
    crc = so_far ^ _ONES
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ _CASTAGNOLI * (crc & 1)
    return crc ^ _ONES
