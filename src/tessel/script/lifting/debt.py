"""A lifted operation puts a wait off, and does not cancel it.

Line by line, nothing after a failed `assert` or `print` runs. So before the script does what cannot
be taken back, it waits for the operations that it has lifted, and raises the first failure. A
removal can be taken back: see `tessel.script.files.spares`.
"""

import os
from typing import Any

from tessel.script import engine
from tessel.script.failures import Failures
from tessel.script.files import hooks
from tessel.script.files.spares import Spares
from tessel.script.files.stashes import exists
from tessel.script.files.uses import is_importing
from tessel.script.link import Link
from tessel.script.printing.output import Output

_MAX_OWN_PATHS = 100_000


class Debt:
    def __init__(self, link: Link, failures: Failures, output: Output, spares: Spares) -> None:
        self._link, self._failures, self._output = link, failures, output
        self._spares, self._ticket = spares, 0
        self._own: set[object] = set()  # Paths that the script has written before.
        self._handlers: dict[str, hooks.Handler] = {
            "open": lambda event: self._open(event[0], event[2]),
            "os.rename": lambda event: self._rename(event[1], event[3]),
            "os.remove": lambda event: self._remove(*event),
            **dict.fromkeys(hooks.SPAWNS, lambda _: self.pay()),
        }

    def owe(self) -> None:
        """The last call was a lifted operation."""
        if not self._ticket:
            hooks.listen(self._handlers)
        self._ticket = self._link.owed = self._link.next_ticket - 1

    def pay(self) -> None:
        if not self._ticket or self._output.is_replaying() or is_importing():
            return
        ticket = self._ticket
        self.cancel()
        if engine.is_plain():
            return
        self._link.wait(ticket)
        self.raise_if_doomed()

    def raise_if_doomed(self) -> None:
        """Any other task's failure is left for a sync, which may catch it."""
        if self._failures.doomed and (report := self._failures.earliest_unseen()):
            self._link.wait(report.ticket)
            self._output.catch_up()
            self._failures.raise_error(report, implicit=True)

    def cancel(self) -> None:
        self._ticket = 0
        hooks.stop_listening(self._handlers)

    def _open(self, path: Any, flags: int) -> None:
        """Only the first overwriting of a path counts: from then on, the file is the script's."""
        if flags & os.O_TRUNC and type(path) in (str, bytes) and self._is_first_write(path):
            if not exists(real := _real(path, -1, follow=True)):
                self._spares.saw_creation(real)
            elif os.path.isfile(real):
                self._keep(real, leaving=False)

    def _rename(self, target: Any, folder: int) -> None:
        """What it moves there may be the only copy, so no spare may come back over it."""
        real = _real(target, folder)
        if self._spares.are_at(real) or (self._is_first_write(real) and os.path.isfile(real)):
            self.pay()

    def _remove(self, path: Any, folder: int) -> None:
        self._own.discard(os.fspath(path))
        self._keep(_real(path, folder), leaving=True)

    def _keep(self, path: str, *, leaving: bool) -> None:
        is_over = engine.is_plain() or self._failures.doomed
        if is_over or not self._spares.keep(path, self._ticket, leaving=leaving):
            self.pay()

    def _is_first_write(self, path: object) -> bool:
        if len(self._own) >= _MAX_OWN_PATHS:
            self._own.clear()
        is_first = path not in self._own
        self._own.add(path)
        return is_first


def _real(path: Any, folder: int, *, follow: bool = False) -> str:
    text = os.path.join(f"/proc/self/fd/{folder}" if folder >= 0 else "", os.fsdecode(path))
    head, name = (text, "") if follow else os.path.split(text)
    return f"{os.path.realpath(head)}/{name}".rstrip("/")
