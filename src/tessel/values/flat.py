"""A shortcut past the encoder, for the calls that scripts make most.

A call is *flat* if its code and the process are as they were at the last call, it changes one input
version at most, and all that it reads is atoms, input versions, and lists or dicts of atoms that
each appear once. Nothing in it needs numbering. Its bytes are those that `PackedTask` would make,
except that a call with one result and only atoms is just those atoms.
"""

import marshal
from collections.abc import Sequence
from typing import Any

from tessel.values import definitions, process
from tessel.values.calls import MAX_INLINE_BYTES, NO_FILES, Files, PackedTask
from tessel.values.catalog import catalog
from tessel.values.marks import Ref
from tessel.values.nodes import ATOMS, INPUT, MARSHAL_VERSION, SLOT

Key = int | str  #: An argument's position or keyword.
_all_atoms = ATOMS.issuperset


class FlatCalls:
    """The calls of one task that have the same keys."""

    def __init__(
        self, task: PackedTask, keys: Sequence[Key], paths: Sequence[Key], written: Key | None
    ) -> None:
        self._program, self._refer = task.program, task.packer.refer
        self._send, self._applies = task.packer.link.submit, task.function is None
        self._note, options = task.packer.note, task.program.options
        self._results = options.results
        self._count = sum(type(key) is int for key in keys)
        known: dict[Key, Any] = {key: (SLOT, index) for index, key in enumerate(paths)}
        if written is not None:
            known[written] = INPUT, 0, 0
        self._known = [(at, known[key]) for at, key in enumerate(keys) if key in known]
        self._read = [at for at, key in enumerate(keys) if key not in known]
        self._groups = [] if written is None else [0]
        self._may_be_plain = options.results == 1 and not options.split
        self._may_be_plain &= len(self._read) == len(keys) == self._count

    def submit(
        self,
        site: int,
        args: tuple[Any, ...],
        kwargs: dict[str, Any],
        version: int = 0,
        files: Files | None = None,
    ) -> int:
        """Do as `PackedTask.submit`, with `version` written. Return 0 if the call is not flat."""
        program = self._program
        if program.state is None or not self._applies:
            return 0
        found = program.reach
        call: Any
        inputs: Any
        containers: tuple[Any, ...] = ()
        if self._may_be_plain and not found.dynamic and _all_atoms(map(type, args)):
            call, inputs, outputs = args, [], 1
        else:
            values, read, bound, keywords = [*args], self._read, [], None
            if kwargs:
                values += kwargs.values()
            if found.dynamic:
                read = [*range(len(values), len(values) + len(found.dynamic)), *read]
                values += [definitions.read(*place) for place in found.dynamic.values()]
            positions = {version: 0} if version else {}
            for at in read:
                value = values[at]
                cls = type(value)
                if cls in ATOMS:
                    continue
                if cls is dict or cls is list:
                    parts = (*value, *value.values()) if cls is dict else value
                    if not _all_atoms(map(type, parts)) or (containers and _has(containers, value)):
                        return 0
                    containers += (value,)
                elif type(ref := self._refer(value)) is Ref:
                    values[at] = INPUT, positions.setdefault(ref[0], len(positions)), ref[1]
                else:
                    return 0
            if positions and found.epoch != catalog.epoch:
                return 0
            for at, node in self._known:
                values[at] = node
            if len(values) > self._count:
                keywords = dict(zip(kwargs, values[self._count :], strict=False)) or None
                values, bound = values[: self._count], values[self._count + len(kwargs) :]
            description, inputs, outputs = files or NO_FILES
            written = len(self._groups)
            call = [
                self._groups, bound, None, values, keywords,
                None, None, description, len(inputs), written, None,
            ]  # fmt: skip
            inputs = [*inputs, *positions]
            outputs += self._results + written
        if not program.holds() or process.current() is not program.state:
            return 0
        try:
            data = marshal.dumps(call, MARSHAL_VERSION)
        except ValueError:
            return 0
        if len(data) > MAX_INLINE_BYTES:
            return 0
        ticket = self._send(program.kind, site, data, inputs, outputs)
        if call is not args:
            writes, first = (version,) if version else (), ticket + 1 + self._results
            self._note(ticket, site, inputs, writes, first, dict(enumerate(containers)))
        return ticket


def _has(containers: tuple[Any, ...], value: object) -> bool:
    return any(other is value for other in containers)
