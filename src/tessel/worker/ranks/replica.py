"""One machine's copy of the table behind a task's view.

During a call, entries only gain flags, so copies can be merged in any order. A flag that changes
what others find is sent at once, while its process waits. The rest are gathered at the call's end.
"""

import ctypes
from collections.abc import Callable

from tessel.intercept.preload import LIBRARY
from tessel.worker.files.table import Table


class Replica:
    def __init__(self, table: Table) -> None:
        self._table, self._library = table, ctypes.CDLL(LIBRARY)

    def set_shared(self, *, is_shared: bool) -> None:
        self._library.tessel_view_set_copies(is_shared)

    def export(self) -> tuple[list[bytes], bytes]:
        summary = ctypes.create_string_buffer(self._number("tessel_view_summary_bytes"))
        self._library.tessel_view_summarize(summary)
        return self._table.raw_entries(are_lasting=False), summary.raw

    def merge(self, entries: list[bytes], summary: bytes = b"") -> None:
        for entry in entries:
            self._library.tessel_view_merge(entry)
        if summary:
            self._library.tessel_view_merge_summary(summary)

    def copy(self) -> tuple[list[bytes], list[bytes], bytes]:
        """Return what another needs to `become` this one."""
        return self._table.raw_entries(are_lasting=True), *self.export()

    def become(self, lasting: list[bytes], entries: list[bytes], summary: bytes) -> None:
        self._library.tessel_view_clear_all()
        self.merge(lasting)
        self._library.tessel_view_keep()
        self.merge(entries, summary)

    def send_changes(self, send: Callable[[list[bytes]], object]) -> None:
        slot = ctypes.c_uint32()
        while True:
            offset = self._library.tessel_view_await_unsent(ctypes.byref(slot))
            send([self._table.raw_entry(offset)])
            self._library.tessel_view_sent(slot)

    def _number(self, name: str) -> int:
        return ctypes.c_uint.in_dll(self._library, name).value
