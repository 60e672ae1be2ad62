"""`warnings.catch_warnings(record=True)` in the user's code also collects what tasks warn of.

Warnings join the list in program order. A look at it waits for earlier tasks, and so does the
start or end of the block. An update of an accumulator warns once, though each slab replays it.
"""

import functools
import sys
import warnings
from collections.abc import Callable
from typing import Any

from tessel.ambient import warned
from tessel.script.printing.output import Output
from tessel.values import hooks
from tessel.values.modules import is_user_file

_LOOKS = "__len__ __iter__ __reversed__ __getitem__ __contains__ __eq__ __repr__ clear copy pop"


class _Recording(warned.Recording):
    def __init__(self, output: Output) -> None:
        self.output = output
        self._update: tuple[int, ...] = ()  # The log and step that a slab is replaying.
        self._of_updates: set[object] = set()  # What the slabs of one batch have warned of.

    def hear_update(self, *where: int) -> None:
        if where == (0, 0, 1):
            self._of_updates.clear()
        self._update = where[1:]

    def add(self, warning: warnings.WarningMessage) -> None:
        self.output.in_turn(functools.partial(self.append, warning))

    def hear(self, encoded: bytes, file: str, line: int, is_repeated: bool) -> None:
        from tessel.values import codec  # Not earlier: it imports NumPy.

        message = codec.decode(encoded)[0]
        if self._update:
            if (mark := (self._update, str(message))) in self._of_updates:
                return
            self._of_updates.add(mark)
        earlier = ((str(each.message), each.filename, each.lineno) for each in list.__iter__(self))
        if is_repeated or (str(message), file, line) not in earlier:
            self.append(warnings.WarningMessage(message, type(message), file, line))


def _after_tasks(method: Callable[..., Any]) -> Callable[..., Any]:
    def look(self: _Recording, *arguments: Any) -> Any:
        hooks.replay_updates()
        self.output.drain()
        return method(self, *arguments)

    return look


for _name in _LOOKS.split():
    setattr(_Recording, _name, _after_tasks(getattr(list, _name)))


def watch(output: Output) -> None:
    manager: Any = warnings.catch_warnings
    enter, leave, blocks = manager.__enter__, manager.__exit__, dict[int, _Recording]()

    def entering(block: Any) -> Any:
        if not (block._record and is_user_file(sys._getframe(1).f_code.co_filename)):
            return enter(block)
        hooks.replay_updates()
        output.drain() if blocks else None
        enter(block)
        blocks[id(block)] = recording = _Recording(output)
        block._module._showwarnmsg_impl = recording.add
        hooks.state_changed()
        return recording

    def leaving(block: Any, *error: Any) -> None:
        try:
            hooks.replay_updates() if id(block) in blocks and error[0] is None else None
        finally:
            leave(block, *error)
        if id(block) in blocks:
            hooks.state_changed()
            try:
                output.drain() if error[0] is not KeyboardInterrupt else None
            finally:
                del blocks[id(block)]

    def hear(method: Callable[..., None], *event: Any) -> None:
        for recording in list(blocks.values())[-1:]:  # A resumed script may record no more.
            method(recording, *event)

    manager.__enter__, manager.__exit__ = entering, leaving
    output.listeners["warning"] = functools.partial(hear, _Recording.hear)
    output.listeners["update"] = functools.partial(hear, _Recording.hear_update)
