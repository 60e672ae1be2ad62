"""The part of a task's report that people read. `values.report` has the whole."""

import marshal
from collections.abc import Sequence
from typing import Any, NamedTuple

FORMAT = 3
_PRINTED, _FAILURE = 0, 5  # Positions among the fields.


class Failure(NamedTuple):
    encoded: bytes  #: Empty if the exception cannot travel.
    type_name: str
    base_name: str  #: The nearest built-in class.
    message: str
    traceback: str
    logs: Sequence[tuple[str, bytes]] = ()  #: The ends of the text files that it wrote last.


def fields_of(data: bytes | memoryview) -> list[Any]:
    stamp, *fields = marshal.loads(data) if data else (FORMAT,)
    if stamp != FORMAT:
        raise ValueError(f"unknown report format {stamp}; is this another version of Tessel?")
    return fields


def last_words(data: bytes | memoryview) -> tuple[bytes, Failure]:
    """Return what a failed task printed, and what it raised. The report is under 1 GiB."""
    fields = fields_of(data)
    pieces = marshal.loads(fields[_PRINTED]) if fields[_PRINTED] else []  # See `worker.output`.
    return b"".join(map(_text_of, pieces)), Failure(*fields[_FAILURE])


def _text_of(piece: Any) -> bytes:
    """Of the events among a task's output, only log records have any; see `ambient.logs`."""
    if type(piece) is bytes:
        return piece
    lines = []
    if piece[0] == "log":
        *_, record, changes = piece
        for change in record, *changes:
            record |= change
            lines.append(f"{record['levelname']}: {record['msg']}\n")
    return "".join(lines).encode(errors="replace")
