"""One call's arguments in a worker (see `tessel.values.calls`), and what the task did to them."""

import marshal
import operator
from collections.abc import Iterable, Iterator
from itertools import repeat
from typing import Any, NamedTuple

import numpy as np

from tessel.protocol.work import Call
from tessel.values import arrays, codec, defaults, definitions, forms, hooks, places
from tessel.values._contents import count_references, risen
from tessel.values.compare import change_between, difference
from tessel.values.decoder import Decoder
from tessel.values.errors import Unfit
from tessel.values.garbage import Uncollected
from tessel.values.joins import Spot
from tessel.values.kinds import parameter_name
from tessel.values.marks import Ref
from tessel.values.members import (
    all_objects,
    column_arrays,
    decoded_identities,
    is_extension,
    mutable_objects,
)
from tessel.values.modules import is_user_class
from tessel.values.nodes import ATOMS, INPUT, MARSHAL_VERSION
from tessel.values.recorder import Handle
from tessel.values.sheaves import Sheaf
from tessel.values.snapshot import MANY_OBJECTS, Mapped, Snapshot, changed_read
from tessel.worker.programs import Program
from tessel.worker.tables import MAX_SPILL_BYTES, Decoded, Spill, spill_of
from tessel.worker.versions import Loaded, Simple, Versions

_NONE_SIMPLE, _first = Simple({}, {}), operator.itemgetter(0)


class Taken(NamedTuple):
    """An input that the call writes, or that it is the last to read."""

    position: int
    write: int | None  #: Which written group it is, unless it is only part of one or is read.
    is_written: bool
    group: list[Any]
    objects: list[Any] | None  #: By number, or None if it was handed on without being stored.


class BySpot(dict[Spot, Any]):
    """A call's objects."""

    hidden: set[Spot]  #: The arrays inside frames. Only a result's view of one makes them count.


class Arguments(Decoder):
    __slots__ = (
        *("_before", "_call", "_counts", "_first", "_groups", "_held", "_inputs", "_kept"),
        *("_own", "_paths", "_program", "_snapshot", "_versions", "_written", "_writing"),
        *("args", "bound", "function", "has_live", "kwargs", "mapped", "writes"),
        *("_carried", "_read_tables", "_spill", "_taken", "_traced", "_unsettled", "defaults"),
        *("_are_unchanged", "_decoded", "_simple"),
    )

    def __init__(self, call: Call, program: Program, versions: Versions, paths: Any) -> None:
        self._call, self._program, self._versions, self._paths = call, program, versions, paths
        self._inputs = call.inputs
        self._spill: Spill | None = None  # The large argument that is being decoded.
        self._decoded: list[Decoded] = []  # Those that a later task may have too.
        self._are_unchanged = False
        self._groups: dict[int, list[Any]] = {}
        self._taken: dict[int, list[Any] | None] = {}  # Inputs that end here: objects by position.
        self._kept: dict[Any, Any] = {}  # Inputs that later tasks can use too, by key.
        self._simple = _NONE_SIMPLE
        self._traced: list[Any] = []  # Keys of those in which the task has left traces.
        self._read_tables: list[tuple[int, dict[int, Any]]] = []  # Each with its input's position.
        self.mapped: list[Mapped] = []
        self.defaults: list[Any] = []  #: See `worker.defaults`.
        self.has_live = False  #: Whether it reads an input that is not watched.

    def decode(self, parts: list[Any], *, binding: bool = True) -> None:
        writes, bound, function, args, kwargs, table, blocks, _, self._first, self._written = parts[
            :10
        ]
        Decoder.__init__(self, table, blocks)
        if binding and len(self._inputs) >= MANY_OBJECTS:
            self._borrow_simple()
        self._writing, self._carried = True, writes
        self.writes: list[Any] = [
            group if type(group) is int else self.each(group) for group in writes
        ]
        self._writing, self._own, self.flat = False, len(self.objects), 0
        self.wrappers.clear()
        self.bound = self.each(bound) if bound else bound
        if bound and binding:
            for (owner, name), value in zip(self._program.dynamic, self.bound, strict=True):
                definitions.write(owner, name, value)
        for index, group in enumerate(writes):
            if type(group) is int:
                self.writes[index] = self._group(group)
        self.function = function and self.value(function)
        self.args = self.each(args)
        self.kwargs = dict(zip(kwargs, self.each(kwargs.values()), strict=True)) if kwargs else {}

    def member(self, position: int, index: int) -> Any:
        return self._group(position)[index]

    def path(self, index: int) -> Any:
        return self._paths[index]

    def buffer(self, index: int) -> np.ndarray:
        version = self._inputs[index]
        if self._writing:
            block = np.frombuffer(self._versions.read(version), np.uint8)
            return block if block.flags.writeable else block.copy()
        key, kept = self._versions.block(version)
        self._kept[key] = kept
        if isinstance(kept, bytes):
            return np.frombuffer(kept, np.uint8).copy()
        self.mapped.append(kept)
        return kept.block

    def spilled(self, index: int) -> Any:
        data = self.buffer(index).data
        if self._writing or len(data) > MAX_SPILL_BYTES:
            return self.value(marshal.loads(data))
        self._spill = spill = spill_of(data)
        try:
            return spill.decode(self, self._decoded)
        finally:
            self._spill = None

    def items(self, items: Any) -> list[Any]:
        if self._simple.groups and (values := self._run_of_simple(items)):
            self.borrowed += values
            return values
        return self.each(items) if self._spill is None else self._spill.items(items, self)

    def entries(self, keys: Any, values: Any) -> Any:
        if self._spill is not None and type(keys) is type(values) is int:
            return self._spill.entries(keys, values, self)
        return zip(self.items(keys), self.items(values), strict=True)

    def watch(self) -> None:
        """Remember what the task may only read."""
        if self._program.compared and self._groups:
            self._refuse_copies()
        own = self.objects[self._own :]
        self._snapshot = self._before = self._unsettled = None
        if own and self.flat == len(own):
            self._before = marshal.dumps(own, MARSHAL_VERSION)
        elif own:
            # No variable here may refer to the values, since their references are counted below.
            count = len(self.borrowed)
            self._snapshot = Snapshot(self._values(), self._foreign(), self.mapped, own, count)
            self._unsettled = forms.unsettled(self.objects, self._own)
            own += arrays.bases(own)
        own += self.wrappers
        for kept in self._kept.values():
            if type(kept) is Loaded:
                own += kept.objects
        if self._simple.alike:
            own += (array for _, array in self._simple.arrays())
        self._held = own
        self._counts = count_references(own)

    def verify(self) -> None:
        """Raise TaskMisuse if the task changed something that it may only read."""
        if self.bound:
            for place, value in zip(self._program.dynamic, self.bound, strict=True):
                if definitions.read(*place) is not value:
                    raise changed_read(places.describe(*place), "", is_argument=False)
        if self._before is not None:
            try:
                same = self._before == marshal.dumps(self.objects[self._own :], MARSHAL_VERSION)
            except ValueError:
                same = False
            if not same:
                self._compare_own()
        elif self._snapshot is not None and not self._snapshot.holds():
            self._compare_own()
        else:
            self._are_unchanged = True
        for kept in list(self._kept.values()) if self._kept else ():
            if type(kept) is Loaded and not kept.snapshot.holds():
                self._traced.append(kept.key)
                self._compare_input(kept.version, kept.group, kept.objects)
            if type(kept) is Loaded and kept.unsettled:
                self._tell_forms(kept)
        for position in self._simple.changed() if self._simple.alike else ():
            group = self._groups[position]
            self._compare_input(self._inputs[self._first + position], group, group)
        if self._unsettled:
            hooks.tell(forms.EVENT, {at: forms.of(self.objects[at]) for at in self._unsettled})

    def may_have_kept(self) -> bool:
        """Return whether anything new refers to an object that the task may only read."""
        return bool(self._held and risen(self._held, self._counts))

    def release(self, *, reusable: bool) -> None:
        """End the call, once its outputs are stored and its result is dropped."""
        if (self._kept or self._decoded) and reusable and not self.may_have_kept():
            for decoded in self._decoded if self._are_unchanged else ():
                decoded.spill.spare = decoded
            for key in self._traced:
                self._kept.pop(key, None)
            for key, kept in self._kept.items():
                self._versions.keep(key, kept)
        if self.bound:
            self._program.unbind_dynamic()

    def named(self) -> Iterator[tuple[str, Any, bool]]:
        """Yield each value that the task was given, with its name and whether it is an argument."""
        function = self._program.function if self.function is None else self.function
        for position, value in enumerate(self.args):
            yield parameter_name(function, position), value, True
        for name, value in self.kwargs.items():
            yield name, value, True
        for place, value in zip(self._program.dynamic, self.bound, strict=True):
            yield places.describe(*place), value, False
        yield "a closure variable", self.function, False

    def name_of(self, value: Any) -> str:
        return next((f"`{name}`" for name, given, _ in self.named() if given is value), "an array")

    def groups(self) -> dict[int, list[Any]]:
        """Return its inputs' values, by position."""
        return self._groups

    def inputs_taken(self) -> Iterator[Taken]:
        for position, objects in self._taken.items():
            write = self._carried.index(position) if position in self._carried else None
            is_written = position < self._written
            yield Taken(self._first + position, write, is_written, self._groups[position], objects)

    def written_by_value(self) -> dict[int, Any]:
        """Return, by tag, the written objects that came with the call and are not a bare array."""
        groups = [group for group in self.writes if not _is_opaque(group)]
        if not (self._own and groups):
            return {}
        found = decoded_identities([*groups, None], self.objects[: self._own])
        found |= column_arrays(self.objects[: self._own])
        opaque = {id(group[0]) for group in self.writes if _is_opaque(group)}
        return {tag: item for tag, item in found.items() if id(item) not in opaque}

    def read_objects(self) -> Iterator[tuple[int, Iterable[tuple[int, Any]]]]:
        """Yield where, as a review puts it, and the tags and objects that were decoded to read."""
        yield 0, enumerate(self.objects[self._own :], self._own)
        positions = {id(group): at for at, group in reversed(self._groups.items())}
        for kept in self._kept.values():
            if type(kept) is Loaded:
                position = positions[id(kept.group)]
                is_bare = codec.is_bare(kept.group)
                objects = [(codec.WHOLE, kept.group[0])] if is_bare else enumerate(kept.numbered)
                yield ~(self._first + position), objects
        for position, array in self._simple.arrays():
            yield ~(self._first + position), [(codec.WHOLE, array)]

    def written_objects(self) -> Iterator[tuple[int, Iterable[tuple[int, Any]]]]:
        """The same for what it writes, unless that was handed on: no other call has read that."""
        yield 0, enumerate(self.objects[: self._own])
        for position, objects in self._taken.items():
            yield ~(self._first + position), enumerate(objects or ())

    def tables(self, live: dict[int, dict[int, Any]]) -> list[tuple[defaults.Place, Any, bool]]:
        """Return each `defaultdict` with its place, and whether the call may write it.

        `live` has those of versions that were handed on, by version and tag.
        """
        own = defaults.among(self.objects).items() if self.objects else ()
        found = [((0, tag), table, tag < self._own) for tag, table in own]
        for position, objects in self._taken.items():
            at = self._first + position
            tables = live.pop(self._inputs[at], {}) if objects is None else defaults.among(objects)
            found += [((~at, tag), each, position < self._written) for tag, each in tables.items()]
        for at, tables in self._read_tables:
            found += [((~at, tag), each, False) for tag, each in tables.items()]
        return found

    def marked_inputs(self, *, are_all: bool) -> set[int]:
        """Return where the inputs are that may hold a copy, or something that has one."""
        found, marked = set(), self._versions.marked
        groups = {id(k.group) for k in self._kept.values() if type(k) is Loaded and k.is_marked}
        for position, group in self._groups.items() if are_all or groups or marked else ():
            at = self._first + position
            # To write a bare array makes each copy of it stale, and the script refuses those.
            is_plain = type(group[0]) in ATOMS or (position < self._written and _is_opaque(group))
            if not is_plain and (are_all or id(group) in groups or self._inputs[at] in marked):
                found.add(~at)
        return found

    def by_key(self) -> dict[Any, Any]:
        """Return the arguments but for accumulators, by position or keyword. Globals by place."""
        named = zip(self._program.dynamic_keys, self.bound or (), strict=False)
        pairs = *named, *enumerate(self.args), *self.kwargs.items()
        return {key: each for key, each in pairs if type(each) is not Handle}

    def given_objects(self) -> list[Any]:
        return _inside(self._values())

    def own_objects(self) -> dict[Spot, Any]:
        """Return those that came with the call, and not in an input."""
        shown = _inside(self._values(), [*self.borrowed, *(self._paths or ())])
        ids = {*map(id, shown), *map(id, self.objects[: self._own])}
        return {(0, n): item for n, item in enumerate(self.objects) if id(item) in ids}

    def by_spot(self, unseen: int) -> BySpot:
        """Return the objects that could have copies, but for those of one input."""
        found = self.own_objects()
        columns = column_arrays(self.objects).items()
        hidden = {(0, n): item for n, item in columns if (0, n) not in found}
        numbered = {id(k.group): k.numbered for k in self._kept.values() if type(k) is Loaded}
        for position, group in self._groups.items():
            if (where := ~(self._first + position)) != unseen and type(group[0]) not in ATOMS:
                objects = self._taken.get(position) or numbered.get(id(group)) or all_objects(group)
                tagged = decoded_identities(group, objects)
                found |= {(where, tag): item for tag, item in tagged.items()}
                for tag, item in () if codec.is_bare(group) else enumerate(objects):
                    is_array = type(item) is np.ndarray or is_extension[type(item)]
                    if is_array and tag not in tagged:
                        hidden[where, tag] = item
        every = BySpot({s: item for s, item in found.items() if type(item) is not Handle} | hidden)
        every.hidden = set(hidden)
        return every

    def live_values(self) -> list[Any]:
        return [self._groups[position] for position in self._taken if position >= self._written]

    def kept_objects(self) -> list[Any]:
        """Return the read objects, and the blocks of arrays, that something new refers to."""
        return risen(self._held, self._counts)

    def holder_of(self, instance: Any) -> str:
        """Name a value that the task was given and that holds this object."""
        given = sorted(self.named(), key=lambda entry: self.is_written(entry[1]))
        for name, value, is_argument in given:
            inside = _inside(value)
            frames = [item for item in inside if hasattr(type(item), "iloc")]
            if id(instance) in map(id, inside) or id(instance) in map(id, all_objects(frames)):
                return f"`{name}`" if is_argument else name
        return "something else"

    def is_written(self, value: Any) -> bool:
        return any(group[0] is value for group in self.writes)

    def _group(self, position: int) -> list[Any]:
        group = self._groups.get(position)
        if group is None:
            version = self._inputs[self._first + position]
            if position < self._written:
                group, self._taken[position] = self._versions.take(version)
            elif isinstance(found := self._versions.borrow(version), Loaded):
                self._note_loaded(self._first + position, found)
                group = found.group
            else:
                group = found
                if type(group[0]) not in ATOMS and not isinstance(group[0], Sheaf):
                    self.has_live, self._taken[position] = True, None
            self._groups[position] = group
        return group

    def _borrow_simple(self) -> None:
        with Uncollected():
            read = self._inputs[self._first + self._written :]
            self._simple = self._versions.borrow_simple(read, self._written)
        self._groups |= self._simple.groups

    def _run_of_simple(self, items: Any) -> list[Any] | None:
        """Return the values of nodes that name simple inputs in a row, as a list of results."""
        if type(items) is not list or not items or type(items[0]) is not tuple:
            return None
        positions = range(first := items[0][1], first + len(items)) if items[0][0] == INPUT else ()
        expected = zip(repeat(INPUT), positions, repeat(0))
        if not (positions and all(map(operator.eq, items, expected))):
            return None
        try:
            return list(map(_first, map(self._simple.groups.__getitem__, positions)))
        except KeyError:
            return None

    def _note_loaded(self, at: int, loaded: Loaded) -> None:
        self._kept[loaded.key] = loaded
        if loaded.tables:
            self._read_tables.append((at, loaded.tables))

    def _refuse_copies(self) -> None:
        """Raise if the code tests for a global's identity, and an input may hold a copy of it."""
        tested = [(self._program.dynamic[at], self.bound[at]) for at in self._program.compared]
        tested = [(place, value) for place, value in tested if _equals_only_itself(type(value))]
        originals = set(map(id, self.bound))
        for found in mutable_objects(list(self._groups.values())) if tested else ():
            for place, value in tested:
                alike = type(found) is type(value) and id(found) not in originals
                if alike and difference(found, value) is None:
                    raise Unfit(
                        f"the task compares {places.describe(*place)} by identity, but an object"
                        " that comes from another task can only be a copy of it. Make it an Enum"
                        " member, or give its class an __eq__ and use =="
                    )

    def _values(self) -> list[Any]:
        values = [*self.args, *self.kwargs.values(), *self.bound, self.function]
        return [value for value in values if type(value) not in ATOMS]

    def _foreign(self) -> dict[int, Any]:
        """Return the objects that the task may write or that belong to an input, by id."""
        foreign = [*self.borrowed, *self.objects[: self._own], *(self._paths or ())]
        if self._own and self.table:
            written = {block for number, block, _ in self.table if number < self._own}
            foreign += [self.objects[number] for number, block, _ in self.table if block in written]
        return {id(value): value for value in foreign if type(value) not in ATOMS}

    def _compare_own(self) -> None:
        self._kept = {key: kept for key, kept in self._kept.items() if type(kept) is Loaded}
        self.mapped = []
        untouched = Arguments(self._call, self._program, self._versions, self._paths)
        untouched._groups = self._groups
        untouched.decode(marshal.loads(self._call.arguments), binding=False)
        # Both decodings have the very same inputs, so one that is in another's place is a change.
        inputs = set(map(id, untouched.borrowed)).difference(map(id, self.objects))
        foreign = self._foreign().keys() - inputs
        for (_, old, _), (name, new, is_argument) in zip(
            untouched.named(), self.named(), strict=True
        ):
            if change := change_between(old, new, foreign):
                raise change.classify(changed_read(name, change.path, is_argument=is_argument))

    def _tell_forms(self, kept: Loaded) -> None:
        position = next(at for at, group in self._groups.items() if group is kept.group)
        left = {at: forms.of(kept.numbered[at]) for at in kept.unsettled}
        risen = {at: form for at, form in left.items() if form > kept.unsettled[at]}
        hooks.tell(forms.INPUTS_EVENT, self._first + position, risen)

    def _compare_input(self, version: int, group: list[Any], objects: list[Any]) -> None:
        untouched = codec.decode(self._versions.read(version))
        for old, new in zip(untouched, group, strict=True):
            if change := change_between(old, new):
                raise change.classify(self._blame(objects, new, change.path))

    def _blame(self, decoded: list[Any], changed: Any, path: str) -> Exception:
        """Return an error that names the argument through which the task reached an input."""
        for name, value, is_argument in self.named():
            if value is changed:
                return changed_read(name, path, is_argument=is_argument)
        known = set(map(id, decoded))
        for name, value, is_argument in self.named():
            objects = [] if self.is_written(value) else _inside(value)
            bases = [value.base for value in objects if isinstance(value, np.ndarray)]
            if not known.isdisjoint(map(id, objects + bases)):
                return changed_read(name, "", is_argument=is_argument)
        return changed_read("?", path, is_argument=True)


class JoinedArguments(Arguments):
    """A second decoding of a call, in which some objects take the place of others."""

    __slots__ = ("_own_stand_ins", "_stand_ins")

    def __init__(self, plain: Arguments, stand_ins: dict[int, codec.StandIns]) -> None:
        """`stand_ins` are by where they are. The inputs that have no entry stay as they are."""
        super().__init__(plain._call, plain._program, plain._versions, plain._paths)
        self._stand_ins, self._own_stand_ins = stand_ins, stand_ins.get(0, {})
        self._simple = plain._simple.without({~where - plain._first for where in stand_ins})
        loaded = {id(k.group): k for k in plain._kept.values() if type(k) is Loaded}
        for position, group in plain._groups.items():
            at, is_live = plain._first + position, plain._taken.get(position, ()) is None
            if ~at in stand_ins:
                if is_live:
                    self._versions.encode_live(self._inputs[at], group)
                continue
            self._groups[position] = group
            self.has_live |= is_live and position >= plain._written
            if position in plain._taken:
                self._taken[position] = plain._taken[position]
            elif found := loaded.get(id(group)):
                self._note_loaded(at, found)

    def value(self, node: Any) -> Any:
        return codec.stood_in(self, self._own_stand_ins, node)

    def spilled(self, index: int) -> Any:
        return Decoder.spilled(self, index)

    def _borrow_simple(self) -> None:
        pass  # The first decoding has.

    def _run_of_simple(self, items: Any) -> None:
        return None  # Some may have stand-ins.

    def may_have_kept(self) -> bool:
        return True  # The garbage of the first decoding spoils the counts.

    def release(self, *, reusable: bool) -> None:
        super().release(reusable=False)

    def _group(self, position: int) -> list[Any]:
        if position not in self._groups:
            version = self._inputs[at := self._first + position]
            data, stand_ins = self._versions.read(version), self._stand_ins[~at]
            if position < self._written:
                self._groups[position], self._taken[position] = codec.load(data, (), stand_ins)
            else:
                self._note_loaded(at, found := Loaded(version, at, data, stand_ins))
                self._groups[position] = found.group
        return self._groups[position]


def _inside(value: Any, besides: Iterable[Any] = ()) -> list[Any]:
    ends = set(map(id, besides))
    return mutable_objects(
        [value], lambda item: Ref(0) if type(item) is Handle or id(item) in ends else None
    )


def _is_opaque(group: list[Any]) -> bool:
    """Say whether a group is a bare array or an accumulator's handle."""
    return codec.is_bare(group) or type(group[0]) is Handle


def _equals_only_itself(cls: Any) -> bool:
    return cls.__eq__ is object.__eq__ and is_user_class(cls)
