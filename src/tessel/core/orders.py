"""The order in which done calls wrote their files; see `tessel.worker.files.order`.

A call that runs again needs it to give the same bytes. That may be because all that it stored is
lost, so the ledger has it.
"""

from typing import ClassVar

from tessel.core.columns import Column, Table

_LENGTH_BYTES = 4


class Orders(Table):
    data: Column

    LAYOUT: ClassVar = {"data": "B"}

    def __init__(self) -> None:
        super().__init__()
        self.size = 0

    def add(self, note: bytes) -> int:
        """Return its position, which is never 0."""
        start, self.size = self.size, self.size + _LENGTH_BYTES + len(note)
        self.reserve(self.size)
        self.maps["data"][start : self.size] = len(note).to_bytes(_LENGTH_BYTES) + note
        return start + _LENGTH_BYTES

    def at(self, position: int) -> bytes:
        data = self.maps["data"]
        return data[position : position + int.from_bytes(data[position - _LENGTH_BYTES : position])]
