"""Running an inner call apart from its task, and finding all that it does to its values.

What it does to the process is in its report. It can use no file; see `intercept/nested.c`.
"""

import ctypes
import inspect
from collections.abc import Callable
from types import FunctionType
from typing import Any

from tessel.ambient.installed import importing
from tessel.intercept import variables
from tessel.intercept.preload import loaded
from tessel.values import arrays, codec, definitions, literals
from tessel.values.catalog import Body, catalog
from tessel.values.members import mutable_objects
from tessel.worker.nested import originals, packing
from tessel.worker.nested.packing import Head, NotPlain, Outcome
from tessel.worker.programs import Program

_is_sealed = ctypes.c_bool.in_dll(loaded(), "tessel_is_sealed")
#: It grows whenever this process does what would end a sealed call.
unsealed_uses = ctypes.c_uint32.in_dll(loaded(), "tessel_unsealed_uses")

_CHANGES = (
    "They change an argument or a global, other than the items of a declared array. Return the new"
    " value instead"
)
_SHARES = "Their results hold part of an argument or a global. Return a copy"


class InnerRun:
    def __init__(self, head: Head, inputs: list[Any], program: Program) -> None:
        """It fills the program's dynamic places."""
        self.head, self._program = head, program
        self._values, bound = packing.unpack(head, inputs)
        for place, value in zip(program.dynamic, bound, strict=True):
            definitions.write(*place, value)
        self._written = packing.written_arrays(self._values, head.written)
        self._old = [each.copy(order="K") for each in self._written]
        self._before = self._look()

    def __call__(self) -> Any:
        body: Body = catalog.get(self.head.body)
        code, values = body.running, list(self._values)
        cells = tuple(values.pop() for _ in code.co_freevars)[::-1]
        kwargs = {**values.pop()} if code.co_flags & inspect.CO_VARKEYWORDS else {}
        rest = values.pop() if code.co_flags & inspect.CO_VARARGS else ()
        count = code.co_argcount
        kwargs.update(zip(code.co_varnames[count:], values[count:], strict=False))
        function = FunctionType(code, body.namespace.names, None, None, cells)
        _is_sealed.value = True
        try:
            return function(*values[:count], *rest, **kwargs)
        finally:
            _is_sealed.value, self._touches = False, variables.take()

    def outcome(self, result: Any, seconds: float) -> Outcome:
        try:
            if any(sets or not key[1:] for sets, key in self._touches):
                raise NotPlain("They set a variable of the environment, or list them all")
            encoded, reads = self._encode_result(result), tuple(key for _, key in self._touches)
            return Outcome("", seconds, encoded, self._take_changes(), reads)
        except NotPlain as reason:
            return Outcome(str(reason))

    def _group(self) -> list[Any]:
        return packing.group_of(self._values, self._program)

    def _look(self) -> tuple[list[int], list[Any]]:
        """Return the checksums of all that the call was given, and the objects in that."""
        group = self._group()
        return [*map(codec.checksum, codec.Encoding(group).pieces())], mutable_objects(group)

    def _encode_result(self, result: Any) -> bytes | int:
        given = self._before[1]
        if any(result is each for each in given):
            at = next((at for at, each in enumerate(self._values) if each is result), None)
            if at is None:
                raise NotPlain(_SHARES)
            return at

        def refer(item: Any) -> None:
            packing.require_plain(item, allows_libraries=self.head.is_stateless)

        marks = originals.marks_for(result, self._group(), self._program)
        with literals.singling_out(marks):
            encoding = codec.Encoding([result], refer)
        pieces, theirs = packing.pieces_of(encoding), codec.Encoding(self._group()).encoder
        own = [array for _, array in encoding.encoder.arrays]
        parts = arrays.overlapping([*own, *(array for _, array in theirs.arrays)])
        has_view = any(min(part) < len(own) <= max(part) for part in parts)
        if has_view or not {*map(id, theirs.objects)}.isdisjoint(map(id, encoding.encoder.objects)):
            raise NotPlain(_SHARES)
        return b"".join(pieces if marks else codec.encode_simple([result]) or pieces)

    def _take_changes(self) -> bytes:
        """Put the written arrays' old items back. Everything must then be as it was."""
        pairs, changed = list(enumerate(zip(self._written, self._old, strict=True))), {}
        for at, (array, old) in pairs:
            if (array.shape, array.dtype) != (old.shape, old.dtype):
                raise NotPlain(_CHANGES)
            if array.tobytes() != old.tobytes() and array.flags.writeable:
                changed[at] = array.copy()
        for at in changed:
            self._written[at][...] = self._old[at]
        (checksums, objects), (old_checksums, old_objects) = self._look(), self._before
        if checksums != old_checksums or [*map(id, objects)] != [*map(id, old_objects)]:
            raise NotPlain(_CHANGES)
        return b"".join(packing.pieces_of(codec.Encoding([changed]))) if changed else b""


def _before_import() -> Callable[[], None]:
    """A search for a module may pass any folder. The call's report has the user's among those."""
    was_sealed, uses, _is_sealed.value = _is_sealed.value, unsealed_uses.value, False

    def after() -> None:
        _is_sealed.value, unsealed_uses.value = was_sealed, uses

    return after


def watch_imports() -> None:
    if _before_import not in importing.listeners:
        importing.listen(_before_import)
