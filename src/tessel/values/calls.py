"""Turning a task call into a kind, argument bytes and inputs.

A call with one result and only atoms for arguments is those atoms, as a marshalled tuple (see
`flat`). Any other is a list:

    written groups, dynamic places, function, positional arguments, keyword arguments,
    array table, blocks, file description, file inputs, written inputs, process state

The first five are the nodes of one encoder, so whatever they share stays shared. The call's inputs
are those of its files, then those that it writes, then those that it reads, then blobs. Whatever is
large goes into a blob, which is sent only once for as long as its contents recur.
"""

import dataclasses
import os
import sys
from collections.abc import Callable, Sequence
from types import FunctionType
from typing import Any, Protocol

from tessel.values import builtin, codec, definitions, hooks, nodes, process, reach
from tessel.values.arrays import INLINE_BYTES
from tessel.values.catalog import catalog
from tessel.values.encoder import Encoder, Refer
from tessel.values.errors import CannotTravel
from tessel.values.kinds import Code, parameter_name
from tessel.values.marks import Blob, Unchanged
from tessel.values.members import numbered
from tessel.values.modules import library_folders
from tessel.values.nodes import ATOMS, Node
from tessel.values.reach import Reach
from tessel.values.reducers import is_compiled_function
from tessel.wire.work import Kind

MAX_INLINE_BYTES = 4096
_LARGE_ARRAY_BYTES = 64 * 1024
_MAX_STATES = 16  #: For one task. Further process states travel with each call.
_MAX_PASSING = 8
_MAX_BLOBS, _MIN_BLOBS, _MAX_BLOB_BYTES = 256, 8, 2**28
NO_FILES = None, (), 0

Files = tuple[Any, list[int], int]


class Link(Protocol):
    @property
    def drop(self) -> Callable[[int], None]: ...
    def define(self, kind: Kind) -> int: ...
    def put(self, buffers: Sequence[codec.Buffer]) -> int: ...
    def submit(
        self, kind: int, site: int, arguments: bytes, inputs: list[int], outputs: int
    ) -> int: ...


class Note(Protocol):
    def __call__(
        self, ticket: int, site: int, inputs: list[int], writes: Sequence[Any], first: int,
        objects: dict[int, Any], written: int = 0, checksums: dict[int, int] = ...,
    ) -> None:  # fmt: skip
        """Told of each call just after it is submitted, unless it is all atoms with one result.

        `first` is the output of the first of `writes`. `objects` has the mutable objects that the
        call carries, by number; those below `written` it writes. `checksums` are of large arrays.
        """


@dataclasses.dataclass(frozen=True)
class Options:
    results: int = 1
    split: bool = False
    cores: int = 1
    memory: int = 0
    timeout: float = 0.0
    retries: int = 0


class Packer:
    """One job's calls."""

    def __init__(self, link: Link, refer: Refer, note: Note) -> None:
        self.link, self.refer, self.note = link, refer, note
        self._programs: dict[tuple[Any, ...], Program | None] = {}
        self._kinds: dict[tuple[int, Options], int] = {}
        self._blobs: dict[tuple[int, int], Blob] = {}  # By checksum and size, oldest use first.
        self._blob_bytes = 0

    def task(self, function: Any, **options: Any) -> "PackedTask":
        """Prepare calls of a function. `options` are the fields of `Options`."""
        chosen = Options(**options)
        name = getattr(function, "__qualname__", type(function).__qualname__)
        if function is builtin.identity or function is builtin.replay:
            name = f"tessel.{name}"
        identity = getattr(function, "__code__", type(function)), name, chosen
        if definitions.is_wrapper(type(function)) or (
            type(function) is FunctionType and identity not in self._programs
        ):
            self._programs[identity] = None
            return PackedTask(self, Program(self, name, chosen, function), None)
        # Closures made in a loop share one program, and each call brings its own closure.
        program = self._programs.get(identity) or Program(self, name, chosen, None)
        self._programs[identity] = program
        return PackedTask(self, program, function)

    def define(self, name: str, digest: int, code: bytes, options: Options) -> int:
        key = codec.checksum(codec.dumps((name, digest, code))), options
        if key not in self._kinds:
            limits = options.cores, options.memory, options.timeout, options.retries
            self._kinds[key] = self.link.define(Kind(name, digest, code, *limits))
        return self._kinds[key]

    def blob(self, data: codec.Buffer, *, recurring: bool = True) -> Blob:
        """Return a blob with these bytes."""
        if not recurring:
            return Blob(self.link.put([data]), 0, self.link.drop)
        key = codec.checksum(data), len(data)
        blob = self._blobs.pop(key, None)
        if blob is None:
            blob = Blob(self.link.put([data]), key[0], self.link.drop)
            self._blob_bytes += len(data)
        self._blobs[key] = blob
        while len(self._blobs) > (_MIN_BLOBS if self._blob_bytes > _MAX_BLOB_BYTES else _MAX_BLOBS):
            oldest = next(iter(self._blobs))
            self._blob_bytes -= oldest[1]
            del self._blobs[oldest]
        return blob


class Program:
    """A task's code and all that it reaches, kept up to date as the script goes on."""

    def __init__(self, packer: Packer, name: str, options: Options, function: Any) -> None:
        self.name, self.options, self.function = name, options, function
        self.takes_versions = False
        self.state: process.State | None = None
        self.kind = 0  #: For `state`.
        self.holds: Callable[[], bool] = lambda: False
        self.reach: Reach
        self._packer = packer
        self._roots: dict[str, None] = {}
        self._passing: set[str] = set()  # Roots that calls brought, and that may be dropped.
        self._retired: set[str] = set()
        self._kinds: dict[bytes, int] = {}  # By process state.
        self._key: str | None = None
        if type(function) is FunctionType:
            self._key = catalog.add_function(function)
        elif function is not None:
            self._key = catalog.add(function, name)
        if self._key is not None:
            self._roots[self._key] = None

    def rescan(self, found: Sequence[str] = ()) -> None:
        self._roots |= dict.fromkeys(found)
        self.reach = Reach(list(self._roots), self._packer.refer, portable=self.takes_versions)
        self.holds, self.state = self.reach.holds, None
        self._kinds.clear()

    def widen(self, found: list[str]) -> None:
        """Reach the definitions in a call's values, in place of those that only old calls had.

        Otherwise each class that a loop makes would be scanned and sent again with every later one.
        One that comes back stays, so a script that takes turns with many is not scanned for ever.
        """
        found = [*found, *process.current().definitions]
        if len(self._passing) > _MAX_PASSING:
            for key in self._passing.difference(found):
                del self._roots[key]
            self._retired |= self._passing
            self._passing.clear()
        self._passing.update(k for k in found if k not in self._roots and k not in self._retired)
        self.rescan(found)

    def select(self, state: process.State) -> bool:
        """Make `kind` right for a process state. Return False if calls must bring the state."""
        if state.data not in self._kinds and len(self._kinds) >= _MAX_STATES:
            self.kind = next(iter(self._kinds.values()))
            self.state = None
            return False
        if state.data not in self._kinds:
            self._kinds[state.data] = self._define(state)
        self.kind, self.state = self._kinds[state.data], state
        return True

    def _define(self, state: process.State) -> int:
        found, options = self.reach, self.options
        shape = options.results, options.split
        compiled = [k for k in found.recipes if is_compiled_function(type(catalog.objects[k]))]
        code = Code(
            self._key,
            *shape,
            found.recipes,
            found.static,
            list(found.dynamic),
            compiled,
            [at for at, (_, name) in enumerate(found.dynamic) if name in found.compared],
            sorted(found.libraries),
            library_folders(),
            found.sources,
            found.files,
            state.data,
        )
        # The environment as a whole differs from run to run, but what the code asks for matters.
        variables = [(name, os.environ[name]) for name in sorted(found.words & os.environ.keys())]
        arguments = sys.argv[1:] if "argv" in found.words else None
        meaning = found.digest, state.digest, shape, options.cores, variables, arguments
        digest = codec.checksum(codec.dumps(meaning))
        return self._packer.define(self.name, digest, code.dump(), options)


class PackedTask:
    __slots__ = ("function", "packer", "program")

    def __init__(self, packer: Packer, program: Program, function: Any) -> None:
        """`function` is None unless each call must bring it."""
        self.packer, self.program, self.function = packer, program, function

    def submit(
        self,
        site: int,
        args: Sequence[Any],
        kwargs: dict[str, Any] | None = None,
        writes: Sequence[int | list[Any]] = (),
        files: Files | None = None,
    ) -> int:
        """Submit a call and return its ticket. Its outputs are its results, writes and files.

        An item of `writes` is an input version that the task changes, or a new group of objects.
        `files` is the sandbox's description, its input versions and its number of outputs.
        """
        program = self.program
        if not program.holds():
            program.rescan()
        state = process.current()
        if state.definitions and not program.reach.covered.issuperset(state.definitions):
            program.rescan(state.definitions)
        try:
            while not (encoded := self._encode(args, kwargs, writes)):
                pass
        except RecursionError:
            raise CannotTravel(codec.TOO_DEEP, f"an argument of {program.name}") from None
        encoder, call, written_objects, written_inputs = encoded
        description, inputs, file_outputs = files or NO_FILES
        known = state is program.state or program.select(state)
        file_inputs = len(inputs)
        inputs = [*inputs, *encoder.positions]
        blobs: list[Blob] = []  # Held until the call is in.
        table, blocks = encoder.tabulate(written_objects) if encoder.arrays else (None, None)
        checksums = {}
        if table and blocks:
            checksums = self._move_blocks(
                encoder, table, blocks, written_objects, blobs, len(inputs)
            )
        call += (
            table,
            blocks,
            description,
            file_inputs,
            written_inputs,
            None if known else state.data,
        )
        data = codec.dumps(call)
        if len(data) > MAX_INLINE_BYTES:
            self._spill(call, blobs, len(inputs))
            data = codec.dumps(call)
        if blobs:
            inputs += [blob.version for blob in blobs]
        outputs = program.options.results + len(writes) + file_outputs
        ticket = self.packer.link.submit(program.kind, site, data, inputs, outputs)
        first, objects = ticket + 1 + program.options.results, _carried(encoder)
        self.packer.note(ticket, site, inputs, writes, first, objects, written_objects, checksums)
        return ticket

    def _encode(
        self, args: Sequence[Any], kwargs: dict[str, Any] | None, writes: Sequence[Any]
    ) -> tuple[Encoder, list[Any], int, int] | None:
        """Encode a call, or return None after widening the program so that it can be."""
        program = self.program
        encoder = Encoder(self.packer.refer)
        node, positions, found = encoder.node, encoder.positions, program.reach
        groups: list[Any] = []
        bound, positional, keywords = [], [], None
        try:
            for group in writes:
                if type(group) is int:
                    groups.append(positions.setdefault(group, len(positions)))
                else:
                    groups.append(encoder.each(group, lambda _: ""))
        except CannotTravel as error:
            raise error.within(self._name_of(group[0], args, kwargs)) from None
        written = len(encoder.objects), len(positions)
        for key, place in found.dynamic.items():
            try:
                bound.append(node(definitions.read(*place)))
            except CannotTravel as error:
                reach.strand(key, definitions.read(*place), error)
                program.rescan()
                return None
        value = self.function
        try:
            function = None if value is None else node(value)
            for value in args:
                positional.append(value if type(value) in ATOMS else node(value))
            if kwargs:
                keywords = {}
                for name, value in kwargs.items():
                    keywords[name] = node(value)
        except CannotTravel as error:
            raise error.within(self._name_of(value, args, kwargs)) from None
        if (encoder.found or (positions and found.epoch != catalog.epoch)) and self._widen(encoder):
            return None
        return encoder, [groups, bound, function, positional, keywords], *written

    def _widen(self, encoder: Encoder) -> bool:
        """Make the program reach all the code that this call's values may bring."""
        program = self.program
        stale = not program.reach.covered.issuperset(encoder.found)
        if stale:
            for key in encoder.found:
                catalog.make_portable(key)
        if encoder.positions:
            stale |= program.reach.epoch != catalog.epoch
            program.takes_versions = True
        if stale:
            program.widen(encoder.found)
        return stale

    def _name_of(self, value: Any, args: Sequence[Any], kwargs: dict[str, Any] | None) -> str:
        function = self.function or self.program.function
        names = [parameter_name(function, at) for at, arg in enumerate(args) if arg is value]
        names += [name for name, arg in (kwargs or {}).items() if arg is value]
        return f"in the call of {self.program.name}, {names[0] if names else 'a closure variable'}"

    def _move_blocks(
        self,
        encoder: Encoder,
        table: list[Any],
        blocks: list[Any],
        written: int,
        blobs: list[Blob],
        first: int,
    ) -> dict[int, int]:
        """Replace each large block by the position of a blob. Return plain ones' checksums."""
        checksums = {}
        for (number, index, geometry), (_, array) in zip(table, encoder.arrays, strict=True):
            block = blocks[index]
            if type(block) is bytes or type(block) is int:
                continue
            blocks[index] = first + len(blobs)
            if type(block) is Unchanged:
                blobs.append(block.blob)
                continue
            blobs.append(self.packer.blob(block.data, recurring=number >= written))
            if number >= written and encoder.objects[number] is array:
                checksums[number] = blobs[-1].checksum
                if len(block) >= _LARGE_ARRAY_BYTES and not _is_sealed(encoder, number):
                    hooks.large_array(array, Unchanged(blobs[-1], array.dtype, geometry))
        return checksums

    def _spill(self, call: list[Any], blobs: list[Blob], first: int) -> None:
        """Move each large argument into a blob of its own, where it can recur."""

        def spill(node: Node) -> Node:
            data = codec.dumps(node)
            if len(data) < INLINE_BYTES:
                return node
            blobs.append(self.packer.blob(data))
            return nodes.SPILLED, first + len(blobs) - 1

        groups, bound, function, positional, keywords = call[:5]
        call[:5] = (
            [group if type(group) is int else list(map(spill, group)) for group in groups],
            list(map(spill, bound)),
            spill(function),
            list(map(spill, positional)),
            keywords and {name: spill(node) for name, node in keywords.items()},
        )


def _carried(encoder: Encoder) -> dict[int, Any]:
    """Return a call's objects by number, with those that something was put in place of."""
    objects = numbered(encoder) if encoder.objects else {}
    for _, value in encoder.sealed:
        number = encoder.numbers.get(id(value))
        if number is not None and hooks.is_pending(value):
            objects[number] = value
    return objects


def _is_sealed(encoder: Encoder, number: int) -> bool:
    """Return whether an object is inside a library's, whose compiled code may use it unseen."""
    return any(
        number in numbers and type(owner).__module__ not in ("types", "collections", "argparse")
        for numbers, owner in encoder.sealed
    )
