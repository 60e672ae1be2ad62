"""Following objects through calls: which ones a task changed, and which its outputs took over.

The script needs this to tell when two copies of one object part ways; see `objects.sharing.copies`.
An object is named by its version and its *tag*, which is its number in that version's stored form.
No version knows whether it has been copied from, so every written object is followed until it first
changes. A *review* compares the followed objects with their outlines, and looks for them, and for
what the task read, in the outputs.

Followed objects are compared after every call, and after each log of a replay, since the next may
undo a change. A version that is handed on without being stored keeps a *trail* of them. Searching a
growing list at each link of a chain would take quadratic time, so such links are searched only
within an allowance.
"""

import sys
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from tessel.cpython.instances import own_dict
from tessel.objects.sharing import raw_arrays
from tessel.protocol.work import HELPER_PREFIX, REPLAY, REPLAY_EACH, Call
from tessel.values import arrays, codec, hooks, recorder, tensors
from tessel.values._digest import Sample, doubtful
from tessel.values.errors import Unfit
from tessel.values.members import (
    all_objects,
    blocks_of,
    column_arrays,
    count_inside,
    decoded_identities,
    frame_blocks,
    identities,
    mutable_objects,
    parts_of,
    values_of,
)
from tessel.values.nodes import ATOMS
from tessel.values.outlines import Allowance, is_same, outline, take_digest
from tessel.values.report import Link, Review, Run, View
from tessel.values.windows import may_overlap, window_of
from tessel.worker.appends import appended_to
from tessel.worker.arguments import Arguments
from tessel.worker.columns import RawUses
from tessel.worker.programs import Program
from tessel.worker.versions import Versions

_OWN_REFERENCES = 2  # The group's, and that of the call which counts them.
_REVIEWING_SHARE = 0.02
_SAMPLES = 64
_SHORT_TRAIL = 16
_NO_LOGS: list[int] = []


class Source(Sample):
    """An object that an output may hold."""

    __slots__ = ("outline", "tag", "where")

    def __init__(self, instance: Any, where: int | None, tag: int, outline: object = None) -> None:
        self.instance, self.tag = instance, tag
        self.where = where  #: As in a `Review`. None if nothing else can have a copy of it.
        self.outline = outline  #: None if no task has had it to write.


class Trail(NamedTuple):
    ticket: int  #: Of the call that made the version.
    group: list[Any]
    sources: dict[int, Source]  #: By id.
    is_behind: bool  #: That call's outputs were not searched.


def may_share(group: list[Any]) -> bool:
    """Return False for an output that is immutable, or is one object which nothing else holds."""
    cls = type(group[0])
    if len(group) > 1:
        return True
    if cls in ATOMS or issubclass(cls, np.number) or (cls is tuple and _is_flat(group[0])):
        return False
    if cls is recorder.Handle:
        return bool(recorder.offered(group[0]))
    if sys.getrefcount(group[0]) > _OWN_REFERENCES:
        return True
    if cls is np.ndarray:
        return group[0].base is not None or group[0].dtype.hasobject
    return not (
        _is_flat(group[0], group[0].values()) if cls is dict else cls is list and _is_flat(group[0])
    )


def _is_flat(*parts: Iterable[Any]) -> bool:
    return all(ATOMS.issuperset(map(type, part)) for part in parts)


class Matching:
    """One review. `where` counts from the call's ticket, so its first output is 1."""

    def __init__(self, changes: list[Run], same: list[Source]) -> None:
        self.review, self.same = Review(changes, [], [], [], ""), same
        #: By `where` and then by tag: what the outputs took over, and what of that is shared.
        self.taken: dict[int, dict[int, Any]] = defaultdict(dict)
        self.shared: dict[int, set[int]] = defaultdict(set)
        self.aside: list[tuple[int, int]] = []  #: As in a `Review`.
        self.is_apart = False  #: Two outputs share something.
        self.example: Any = None  #: A shared object.
        self.links: list[Link] = []
        self.live_columns: list[Source] = []  #: Those of inputs that were handed on to be read.

    def search(self, outputs: dict[int, list[Any]], reads: list[Source], results: int = 0) -> None:
        """Look in the outputs for the unchanged objects, the read ones and each other's."""
        owners: dict[int, int] = {}  # The output that each followed object went to.
        earlier: list[Source] = []
        for where, group in outputs.items():
            objects, columns, blocks = _contents(group)
            others = [each for each in (*earlier, *reads) if each.where is not None]
            self._link([*others, *self.live_columns], where, objects, columns, blocks)
            every = objects | columns if where > results else objects
            for source, tag, view in _meetings(self.same, every, all_overlaps=False):
                if owners.setdefault(id(source), where) == where:
                    self.taken[where][tag] = every[tag]
                    _extend(self.review.moves, source, where, tag, view)
            seen = {id(source.instance) for source in earlier}
            sources = [*earlier, *(read for read in reads if id(read.instance) not in seen)]
            for source, tag, view in _meetings(sources, objects, all_overlaps=True):
                self.shared[where].add(tag)
                if source.where is not None:
                    self.taken[where][tag], self.example = objects[tag], source.instance
                    _extend(self.review.shares, source, where, tag, view)
                    if source.where > 0:
                        self.is_apart = True
                        self.shared[source.where].add(source.tag)
            if len(outputs) > 1:
                earlier += [Source(instance, where, tag) for tag, instance in every.items()]

    def _link(
        self, sources: list[Source], where: int, objects: dict[int, Any], columns: dict[int, Any],
        blocks: list[Any],
    ) -> None:  # fmt: skip
        """Note the memory that an output shares by way of frames; see `objects.sharing.frames`."""
        if not (sources and "pandas" in sys.modules):
            return
        by_id = {id(source.instance): source for source in sources}
        tags = {id(column): tag for tag, column in columns.items()}
        found, alone = [], dict[int, Any]()
        given = set(map(id, frame_blocks([source.instance for source in sources])))
        for block in blocks:
            own = [tags[id(part)] for part in parts_of(block.values) if id(part) in tags]
            parts = (part for each in blocks_of(block.refs) for part in parts_of(values_of(each)))
            is_new = id(block) not in given
            if is_new and not block.refs.has_reference():
                alone |= {tag: columns[tag] for tag in own}
                continue
            for source in filter(None, map(by_id.get, dict.fromkeys(map(id, parts)))):
                found += [(source, tag, is_new, is_new) for tag in own]
        for source, tag, _ in _meetings(sources if alone else [], alone, all_overlaps=True):
            found.append((source, tag, False, True))
        framed = column_arrays([source.instance for source in sources])
        known = [*(sources[at] for at in framed), *self.live_columns]
        for source, tag, _ in _meetings(known, objects, all_overlaps=True):
            found.append((source, tag, True, False))
        for source, tag, was_framed, is_framed in found:
            self.links.append((source.where or 0, source.tag, where, tag, was_framed, is_framed))
            self.example = self.example if self.review.shares else source.instance

    def conclude(self, continued: list[int]) -> Review | None:
        """Return None if each written version has the tags of the one before, and nothing more."""
        review = self.review._replace(links=self.links) if self.links else self.review
        stayed = sum(
            count
            for origin, first, count, where, tag, view in review.moves
            if (origin, first, view) == (where, tag, None)
        )
        is_usual = stayed == len(self.same) == sum(run[2] for run in review.moves)
        has_news = review.changes or review.shares or review.has_raw_write or review.has_compared
        if (is_usual or not (continued or review.moves)) and not (has_news or review.links):
            return None
        return review._replace(replaced=continued)


def _extend(runs: list[Run], source: Source, where: int, tag: int, detail: Any) -> None:
    """Add one object to a list of runs, as part of the last if it follows on."""
    assert source.where is not None
    if runs:
        origin, first, count, to, start, known = runs[-1]
        following = origin, first + count, to, start + count, known
        if following == (source.where, source.tag, where, tag, detail):
            runs[-1] = origin, first, count + 1, to, start, known
            return
    runs.append((source.where, source.tag, 1, where, tag, detail))


def _meetings(
    sources: list[Source], objects: dict[int, Any], *, all_overlaps: bool
) -> Iterator[tuple[Source, int, View]]:
    """Yield each source that is one of the objects, or shares memory with one."""
    if not sources:
        return
    tags = {id(instance): tag for tag, instance in objects.items()}
    found = set()
    for source in sources:
        if (tag := tags.get(id(source.instance))) is not None:
            found.add(tag)
            yield source, tag, None
        # An object's `__dict__` is a view of it, and not the object.
        names = own_dict(source.instance)
        if names is not None and id(names) in tags:
            yield source, tags[id(names)], ()
    ours = [
        tag
        for tag, instance in objects.items()
        if isinstance(instance, np.ndarray) and (all_overlaps or tag not in found)
    ]
    theirs = [source for source in sources if isinstance(source.instance, np.ndarray)]
    both = [*(objects[tag] for tag in ours), *(source.instance for source in theirs)]
    plain = [a if type(a) is np.ndarray else np.ndarray.view(a, np.ndarray) for a in both]
    for part in arrays.overlapping(plain) if ours and theirs else ():
        for near in (at for at in part if at < len(ours)):
            for far in (at for at in part if at >= len(ours) and both[at] is not both[near]):
                if may_overlap(plain[near], plain[far]):
                    yield theirs[far - len(ours)], ours[near], window_of(both[near], both[far])


def _tell_if_equal(result: np.ndarray, written: list[Any]) -> None:
    """The script may have taken a result for its argument; see `usercode.returned_arguments`."""
    if result.dtype.hasobject or any(item is result for item in written):
        return
    for item in written:
        if type(item) is np.ndarray and (item.shape, item.dtype) == (result.shape, result.dtype):
            step = 1 + item.size // _SAMPLES  # Most differ, and are large.
            if item.flat[::step].tobytes() == result.flat[::step].tobytes():
                hooks.tell("equal array")


class Sharing:
    def __init__(self, versions: Versions) -> None:
        self._versions = versions
        self._trails: dict[int, Trail] = {}  # By version.
        self._allowance = Allowance(_REVIEWING_SHARE)
        self._last_tag = codec.WHOLE  # Objects that join a trail unreviewed count down from here.
        # These describe the running call.
        self._followed: dict[int, Source] = {}  # By id.
        self._borrowed: dict[int, Source] = {}  # The same, for what a replay took from its logs.
        self._changes: list[Run] = []
        self._ticket, self._logs = 0, _NO_LOGS  # The versions that a replay applies.
        self._is_compared = False
        self._continued: list[int] = []  # The outputs that carry on from a written input.
        self._may_wait = True  # Whether the script can do without a review.
        self._has_copies = False  # Whether the task can reach objects that may have some.
        recorder.after_log = self._after_log
        self._raw_uses = RawUses()
        raw_arrays.listen(self._raw_uses)

    def begin(
        self, call: Call, program: Program, arguments: Arguments, *, has_copies: bool
    ) -> None:
        """Take the outlines of what a task is about to write."""
        self._followed, self._changes, self._continued = {}, [], []
        self._has_copies, self._may_wait = has_copies, not has_copies
        self._ticket, self._is_compared = call.ticket, False
        self._logs = call.inputs[1:] if program.name in (REPLAY, REPLAY_EACH) else _NO_LOGS
        self._raw_uses.may_write, self._raw_uses.has_compared = bool(arguments.writes), False
        by_value = arguments.written_by_value()
        self._follow(0, by_value)
        for position, write, is_written, group, objects in arguments.inputs_taken():
            where = ~position if write is None else 1 + program.results + write
            trail = self._trails.pop(call.inputs[position], None)
            if write is not None:
                self._continued.append(where)
                if call.inputs[position] in self._versions.marked and not codec.is_bare(group):
                    self._versions.marked.add(call.ticket + where)
            # The script takes any write to a bare array, or to one made from it, for a change.
            if is_written and codec.is_bare(group):
                is_piece = not (by_value or arguments.is_written(group[0]))
                if write is not None or is_piece:
                    continue
            if objects is not None:
                self._follow(where, decoded_identities(group, objects) | column_arrays(objects))
            elif trail is not None:
                self._follow_trail(where, trail, is_written=is_written)
        if "pandas" in sys.modules and self._followed:
            self._watch_arrays_behind_frames()

    def _watch_arrays_behind_frames(self) -> None:
        sources = [*self._followed.values()]
        if columns := column_arrays([source.instance for source in sources]):
            others = [source for at, source in enumerate(sources) if at not in columns]
            for source, _, _ in _meetings(others, columns, all_overlaps=True):
                self._raw_uses.before_raw_write(source.instance)

    def finish(
        self, call: Call, program: Program, arguments: Arguments, groups: list[list[Any]]
    ) -> Matching | None:
        """Look at a call's outputs, unless they can have nothing to do with any copy."""
        if "torch" in sys.modules and not program.name.startswith(HELPER_PREFIX):
            _refuse_views_of_tensors(groups[: program.results], arguments)
        if "pandas" not in sys.modules or not any(uses := self._raw_uses.take()):
            return self._match(call, program, arguments, groups)
        self._may_wait = False
        if uses[0]:
            hooks.tell(raw_arrays.EVENT)
        matching = self._match(call, program, arguments, groups) or Matching([], [])
        matching.review = matching.review._replace(has_raw_write=uses[0], has_compared=uses[1])
        return matching

    def _match(
        self, call: Call, program: Program, arguments: Arguments, groups: list[list[Any]]
    ) -> Matching | None:
        if program.results == 1 and arguments.writes and type(groups[0][0]) is np.ndarray:
            _tell_if_equal(groups[0][0], [group[0] for group in arguments.writes])
        if recorder.borrowed:
            self._take_borrowed()
        if not self._is_compared:
            target = None
            if len(self._followed) > _SHORT_TRAIL:
                function = program.function if arguments.function is None else arguments.function
                target = appended_to(function, arguments)
            # A replay that failed may have done what the task behind its first log did.
            self._compare(None if target is None else [target], _maker(0) if self._logs else 0)
        replayed = [*self._borrowed.values()]
        self._borrowed.clear()
        followed, self._followed = self._followed, {}
        mutable = [at for at, group in enumerate(groups, 1) if may_share(group)]
        if program.name == "tessel.identity":  # It makes a snapshot.
            mutable = []
        kept = bool(mutable) and arguments.may_have_kept()
        is_involved = followed or replayed or self._changes or kept
        if not (is_involved or len(mutable) > 1 or (mutable and arguments.has_live)):
            return None
        ticket, versions = call.ticket, self._versions
        live = [at for at in mutable if versions.stays_live(ticket + at)]
        may_wait = self._may_wait and len(mutable) == 1 and mutable == live == self._continued
        may_wait = (
            may_wait and not arguments.has_live and (not kept or len(followed) > _SHORT_TRAIL)
        )
        if may_wait and not self._allowance.is_left():
            joining = _kept_reads(arguments) if kept else []
            return self._pass_over(live[0], groups[live[0] - 1], followed, replayed, joining)
        began = time.perf_counter()
        matching = Matching(self._changes, [*followed.values(), *replayed])
        reads = _reads(arguments) if kept else []
        # Stored bytes say whether they share, so that must not depend on how inputs arrived.
        if arguments.has_live:
            inside = mutable_objects([item for group in arguments.live_values() for item in group])
            reads += [Source(item, None, 0) for item in inside]
            for taken in arguments.inputs_taken() if "pandas" in sys.modules else ():
                columns = {} if taken.is_written else identities(taken.group)[1]
                matching.live_columns += (Source(c, ~taken.position, n) for n, c in columns.items())
        if matching.same or reads or len(mutable) > 1:
            # Written arguments come first, since a result may be a view of one.
            mutable.sort(key=lambda at: at <= program.results)
            matching.search({at: groups[at - 1] for at in mutable}, reads, program.results)
        for at in mutable:
            if len(groups[at - 1]) > 1 and (matching.taken[at] or matching.shared[at]):
                matching.aside.append((at, count_inside(groups[at - 1][0])))
            is_moved = self._has_copies and matching.taken[at]
            if (matching.shared[at] or is_moved) and type(groups[at - 1][0]) is not recorder.Handle:
                versions.marked.add(ticket + at)
        for at in live:
            self._leave_trail(ticket, at, groups[at - 1], matching)
        if may_wait:
            self._allowance.spend(began)
        return matching

    def report(self, matching: Matching, arguments: Arguments) -> Review | None:
        review = matching.conclude(self._continued)
        if review is None:
            return None
        name = arguments.holder_of(matching.example) if review.shares or review.links else ""
        return review._replace(parameter=name, aside=matching.aside)

    def unused(self) -> list[int]:
        """Return the versions that have trails, and whose readers have not run."""
        return list(self._trails)

    def is_behind(self, version: int) -> bool:
        """Say whether the script has yet to learn the tags of a version that was handed on."""
        return version in self._trails and self._trails[version].is_behind

    def catch_up(self, version: int) -> tuple[int, Review] | None:
        """A version is being stored after all. Return a ticket and what its report must add."""
        trail = self._trails.pop(version, None)
        if trail is None or not trail.is_behind:
            return None
        where = version - trail.ticket
        matching = Matching([], list(trail.sources.values()))
        matching.search({where: trail.group}, [])
        review = matching.conclude([where])
        return review and (trail.ticket, review)

    def _follow(self, where: int, objects: dict[int, Any]) -> None:
        for tag, item in objects.items():
            self._followed[id(item)] = _outlined(Source(item, where, tag))
        self._may_wait &= where > 0 or not objects

    def _follow_trail(self, where: int, trail: Trail, *, is_written: bool) -> None:
        self._may_wait &= where > 0
        if trail.is_behind and next(iter(trail.sources.values())).where == where:
            # Each has an outline, since the last link wrote too.
            self._followed = self._followed | trail.sources if self._followed else trail.sources
            return
        for key, source in trail.sources.items():
            source.where = where
            self._followed[key] = _outlined(source) if is_written else source

    def _after_log(self, number: int, reached: list[Any] | None) -> None:
        self._is_compared = number == len(self._logs) - 1
        if recorder.borrowed:
            self._take_borrowed()
        if self._logs and (self._followed or self._borrowed):
            is_known = reached is not None and not any(map(_may_have_relatives, reached))
            self._compare(reached if is_known else None, _maker(number))

    def _compare(self, objects: list[Any] | None, maker: int) -> None:
        """Report which of these objects, or of all, were changed. Follow those no further."""
        for table in filter(None, (self._followed, self._borrowed)):
            sources: Iterable[Source] = table.values()
            if objects is not None:
                sources = [table[key] for key in dict.fromkeys(map(id, objects)) if key in table]
            for source in doubtful(sources):
                if source.outline is None:
                    continue
                take_digest(source)
                if not is_same(source.outline, outline(source.instance), source.instance):
                    _extend(self._changes, source, 0, source.tag, maker)
                    del table[id(source.instance)]

    def _take_borrowed(self) -> None:
        for item, log, slot, known, outlasted in recorder.borrowed:
            source = Source(item, _maker(log), slot, known)
            if outlasted:
                self._borrowed[id(item)] = source
            else:
                _extend(self._changes, source, 0, slot, _maker(log))
        recorder.borrowed.clear()
        self._versions.marked.add(self._ticket + 1)

    def _pass_over(
        self, where: int, group: list[Any], followed: dict[int, Source],
        replayed: list[Source], reads: list[Source],
    ) -> Matching:  # fmt: skip
        """Take the one output to hold all that the task kept, and leave the search for later."""
        matching, version = Matching(self._changes, []), self._ticket + where
        if reads:
            matching.example = reads[-1].instance
            self._versions.marked.add(version)
        for sources, runs in (replayed, matching.review.moves), (reads, matching.review.shares):
            for source in sources:
                self._last_tag -= 1
                _extend(runs, source, where, self._last_tag, None)
                source.where, source.tag = where, self._last_tag
                followed[id(source.instance)] = _outlined(source)
        if followed:
            self._trails[version] = Trail(self._ticket, group, followed, is_behind=True)
        self._continued = []
        return matching

    def _leave_trail(self, ticket: int, where: int, group: list[Any], matching: Matching) -> None:
        known = {id(source.instance): source for source in matching.same}
        sources = {}
        for tag, item in matching.taken[where].items():
            source = sources[id(item)] = known.get(id(item)) or Source(item, where, tag)
            source.tag = tag
        if sources and type(group[0]) is not recorder.Handle:
            self._trails[ticket + where] = Trail(ticket, group, sources, is_behind=False)


def _refuse_views_of_tensors(results: list[list[Any]], arguments: Arguments) -> None:
    """Nothing follows a tensor's memory."""
    values = [e for [e] in results if type(e) not in ATOMS and type(e) is not recorder.Handle]
    made = all_objects(values) if values else []
    has_memory = any(type(each) is np.ndarray or tensors.is_tensor(each) for each in made)
    if has_memory and tensors.share_memory(made, arguments.given_objects()):
        raise Unfit(
            "the task returns a view of an argument, and one of the two is a tensor. Return a"
            " copy, as `x.clone()` gives"
        )


def _maker(log: int) -> int:
    """Return where a replay has its nth log."""
    return ~(1 + log)


def _outlined(source: Source) -> Source:
    if source.outline is None:
        take_digest(source)
        source.outline = outline(source.instance)
    return source


def _may_have_relatives(item: Any) -> bool:
    """Say whether a change to this object could show in another."""
    return isinstance(item, np.ndarray) and item.base is not None


def _kept_reads(arguments: Arguments) -> list[Source]:
    risen = arguments.kept_objects()
    held = {*map(id, risen), *map(id, mutable_objects(risen))}
    return [
        source
        for source in _reads(arguments)
        if id(item := source.instance) in held
        or (isinstance(item, np.ndarray) and id(item.base) in held)
    ]


def _reads(arguments: Arguments) -> list[Source]:
    return [
        Source(instance, where, tag)
        for where, objects in arguments.read_objects()
        for tag, instance in objects
    ]


def _contents(group: list[Any]) -> tuple[dict[int, Any], dict[int, Any], list[Any]]:
    if type(group[0]) is recorder.Handle:
        return recorder.offered(group[0]), {}, []
    return identities(group)
