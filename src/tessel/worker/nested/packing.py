"""An inner call as bytes, and what comes back from it.

A call is one group: its arguments, its closure's cells, and its program's dynamic globals. Large
pieces of that are its inputs, so that calls which share an array send it once.
"""

import marshal
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np
import xxhash

from tessel.ambient.installed import packages
from tessel.cpython.splicing import parameters_of
from tessel.protocol.nested import MOST_BYTES, InnerCall, Offer
from tessel.protocol.work import Part
from tessel.values import codec, definitions
from tessel.values.by_class import ByClass
from tessel.values.catalog import catalog
from tessel.values.members import mutable_objects
from tessel.values.modules import is_user_class
from tessel.worker.nested import originals
from tessel.worker.nested.entrances import Entrance
from tessel.worker.programs import Program

_LEAST_PIECE_BYTES = 4096
#: Their objects hold nothing of the process.
_PLAIN_PACKAGES = {"builtins", "collections", "datetime", "decimal", "fractions", "pathlib", "enum"}
_PLAIN_PACKAGES |= {"functools", "operator", "types", "typing", "abc", "numbers", "re", "numpy"}
#: They keep none that outlasts a call, or else Tessel compares it, or it is a file or a program.
_WITHOUT_STATE = _PLAIN_PACKAGES | {
    *(
        "tessel",
        "__main__",
        "__future__",
        "math",
        "cmath",
        "statistics",
        "random",
        "time",
        "itertools",
    ),
    *("dataclasses", "copy", "contextlib", "hashlib", "zlib", "base64", "struct", "array", "json"),
    *("pickle", "string", "textwrap", "pprint", "heapq", "bisect", "sys", "warnings", "logging"),
    *("os", "posix", "posixpath", "genericpath", "io", "glob", "shutil", "tempfile", "subprocess"),
}
_OF_THE_ENCODER = {"tessel.values.catalog", "tessel.values.marks", "tessel.values.definitions"}


class NotPlain(Exception):
    """A call has to run inline. The text says why, and what would change that."""


class Head(NamedTuple):
    """What the worker that runs a call needs besides its inputs. It is that call's `arguments`."""

    body: str  #: A key of the catalog.
    written: tuple[int, ...]  #: Positions among its values.
    is_stateless: bool
    depth: int  #: How many tasks are above it.
    state: bytes  #: Of the process, unless that is its program's.
    layout: tuple[
        bytes | int, ...
    ] = ()  #: The group's pieces, or their positions among the inputs.
    key: bytes = b""

    def dump(self) -> bytes:
        return codec.dumps({"inner": tuple(self)})  # No other call's arguments are a dict.


class Outcome(NamedTuple):
    """The call's one output."""

    advice: str  #: If it has any, the call has to run again, inline.
    seconds: float = 0.0
    result: bytes | int = 0  #: Or the position of the value that it has returned.
    arrays: bytes = b""  #: The `written_arrays` that have changed, by position.
    variables: tuple[str, ...] = ()  #: Of the environment, that it has read.

    def dump(self) -> bytes:
        return codec.dumps(tuple(self))

    @classmethod
    def load(cls, data: bytes) -> "Outcome":
        return cls(*marshal.loads(data))


@ByClass
def _is_plain(cls: type) -> bool:
    homes = (str(base.__module__) for base in cls.__mro__ if not is_user_class(base))
    return all(h.partition(".")[0] in _PLAIN_PACKAGES or h in _OF_THE_ENCODER for h in homes)


def library_of(item: Any) -> str:
    """Return the package of a module, a definition or an object, if that may keep state."""
    package = packages.module_of(item).partition(".")[0]
    if _WITHOUT_STATE & {package, package.removeprefix("_")} or package not in sys.modules:
        return ""
    return "" if id(sys.modules[package]) in catalog.keys else package  # Or the user's.


def require_plain(item: Any, *, allows_libraries: bool) -> None:
    """Libraries' functions and classes may be allowed, but never their objects or modules."""
    package = library_of(item)
    if package and packages.is_definition(item) and allows_libraries:
        return
    if package or not _is_plain[type(item)] or type(item) is ModuleType:
        name = package or type(item).__qualname__
        raise NotPlain(f"They take or return something of {name}. Use arrays and plain containers")


def group_of(values: tuple[Any, ...], program: Program) -> list[Any]:
    return [values, tuple(definitions.read(*place) for place in program.dynamic)]


def pieces_of(encoding: codec.Encoding) -> list[codec.Buffer]:
    pieces = [piece for piece in encoding.pieces() if len(piece)]
    if encoding.encoder.unnamed:
        raise NotPlain("They take or return a float that is NaN, whose copy would not equal it")
    if sum(map(len, pieces)) > MOST_BYTES:
        raise NotPlain(
            f"Their arguments and globals, or their results, exceed {MOST_BYTES >> 20} MiB"
        )
    return pieces


def written_positions(entrance: Entrance) -> tuple[int, ...]:
    names = parameters_of(entrance.body.code)
    return tuple(at for at, name in enumerate(names) if name in entrance.callee.written)


def written_arrays(values: tuple[Any, ...], positions: tuple[int, ...]) -> list[np.ndarray]:
    objects = mutable_objects([values[at] for at in positions]) if positions else ()
    return [each for each in objects if type(each) is np.ndarray and not each.dtype.hasobject]


class Packed:
    """A call as it is now. It holds views of its arrays."""

    def __init__(self, head: Head, group: list[Any], refer: Callable[[Any], None]) -> None:
        """`refer` is shown each object, and may raise."""
        layout: list[bytes | int] = []
        self._inputs: list[tuple[codec.Buffer, int]] = []
        for piece in pieces_of(codec.Encoding(group, refer)):
            if len(piece) < _LEAST_PIECE_BYTES:
                layout.append(bytes(piece))
            else:
                layout.append(len(self._inputs))
                self._inputs.append((piece, codec.checksum(piece)))
        self.head = head._replace(layout=tuple(layout))
        self._names = [(checksum, len(piece)) for piece, checksum in self._inputs]
        #: Equal calls have the same.
        self.digest = xxhash.xxh3_128_digest(codec.dumps((tuple(self.head), self._names)))

    def offer(self, ticket: int, name: str, key: bytes) -> Offer:
        parts = [Part(len(piece), checksum, bytes(piece)) for piece, checksum in self._inputs]
        arguments = self.head._replace(key=key).dump()
        return Offer(ticket, InnerCall(key, name, arguments, self._names), parts)


def unpack(head: Head, inputs: list[Any]) -> list[Any]:
    pieces = (inputs[each] if isinstance(each, int) else each for each in head.layout)
    return codec.decode(bytearray().join(pieces))


def take(
    outcome: Outcome, values: tuple[Any, ...], positions: tuple[int, ...], program: Program
) -> Any:
    """Make a call's writes, and return its result. Raises NotPlain before any write."""
    if isinstance(outcome.result, int):
        result = values[outcome.result]
    else:
        with originals.restoring(group_of(values, program), program):
            result = codec.decode(outcome.result)[0]
    if outcome.arrays:
        targets, changed = written_arrays(values, positions), codec.decode(outcome.arrays)[0]
        if not all(targets[at].flags.writeable for at in changed):
            raise NotPlain("They write an array that is read-only")
        for at, items in changed.items():
            targets[at][...] = items
    return result
