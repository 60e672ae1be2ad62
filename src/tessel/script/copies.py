"""Objects that are one line by line and copies here, and whether a stale copy was ever used.

A task that returns or stores part of an argument makes a copy of it: there are now two, each in a
version or in the script's memory. That is harmless until one is changed. From then on the others
are *stale*, and the answer is wrong only if one of those is used: by a task that gets its version,
by a sync, or by the script, which is taken to use all that it can name.

Only workers can see sharing, and they report it long after the script has gone on. So the script
logs what it does, and this module goes through the log in program order as the reports come in
(see `tessel.worker.sharing`). It deals in numbers alone. An object in a version is its *tag*, one
in the script is its *token* (see `tessel.script.kept`), and times are tickets, with fractions
for what happens between calls. Where the time of a
change is not known exactly it is the earliest possible one, so doubt ends in an error.
"""

import collections
import itertools
import marshal
import threading
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from tessel.values import arrays
from tessel.values.codec import WHOLE
from tessel.values.nodes import MARSHAL_VERSION
from tessel.values.report import Review, Run, View, Window
from tessel.values.windows import Extent, may_overlap, phantom, within

#: Events. Each is a tuple of one of these, its time, and the other arguments of its method below.
CALL, SYNC, CHANGE, GONE, MERGE, ADJOIN, OVERWRITE, DROP = range(8)
_CHUNK = 512  # Few, so that events are gone before the collector has moved them twice.
_LOOSE_CHUNKS = 512  # About 20 MB. Beyond that, memory matters more than the time that zlib takes.


class Cause(NamedTuple):
    """The call that made a copy."""

    site: int
    parameter: str


Fault = tuple[Cause, ...]  #: The calls behind a stale copy.


class Original:
    """One object, or array's memory, of the line-by-line run."""

    __slots__ = ("cause", "home", "neighbours", "views", "whole")

    def __init__(self, cause: Cause) -> None:
        self.cause, self.whole = cause, Form(self, None)
        self.home = Copy(cause)  #: The one that the first copy was made from.
        self.views: dict[View, Form] = {}
        self.neighbours: tuple[Original, ...] = ()  #: Other views of the script's that overlap it.

    def overlapping(self, form: "Form") -> Iterator["Form"]:
        yield self.whole
        yield from filter(form.may_overlap, self.views.values())
        reached, seen = [self], {self}
        for original in reached:
            reached += set(original.neighbours) - seen
            seen.update(original.neighbours)
        for neighbour in reached[1:]:
            yield from (neighbour.whole, *neighbour.views.values())


class Copy:
    """One copy of an original's memory. The views that lie in it see each other's changes."""

    __slots__ = ("cause",)

    def __init__(self, cause: Cause) -> None:
        self.cause = cause


class Holder:
    """The copies in a version. It passes on to the version that a task makes by writing that."""

    __slots__ = ("fault", "places", "ticket", "used", "version")

    def __init__(self, version: int, ticket: int) -> None:
        self.version, self.ticket = version, ticket  #: The latest, and a call that had it.
        self.places: dict[int, Place] = {}  #: By tag.
        self.used = 0  #: When a task last got it.
        self.fault: Fault = ()  #: Set if a copy in it is stale.

    def add(self, tag: int, copy: Copy, form: "Form") -> None:
        self.places.setdefault(tag, []).append((copy, form))
        form.holders[copy] = self
        if form.changer not in (None, copy):
            self.fault = form.blame(copy, form.changer)

    def empty(self) -> None:
        for copy, form in itertools.chain.from_iterable(self.places.values()):
            if form.holders.get(copy) is self:  # It may have moved on.
                del form.holders[copy]
            form.note_end(copy, self.used)
        self.places, self.fault = {}, ()


class Form:
    """An original itself, or one view of it, and what has become of its copies."""

    __slots__ = (
        *("changer", "heir", "holders", "last_user", "layout", "leaver", "memory", "named"),
        *("original", "used", "used_by_another", "view"),
    )

    def __init__(self, original: Original, view: View) -> None:
        self.original, self.view = original, view
        self.layout = view and view[:2]  #: That of the copy from which the view was taken.
        self.memory = phantom(view[2:]) if view else None
        self.changer: Copy | None = None  #: If there is one, every other copy is stale.
        self.leaver: Copy | None = None  #: It changed this very form, and is an original now.
        self.holders: dict[Copy, Holder] = {}  #: The copies in versions.
        self.named: dict[int, Copy] = {}  #: The copies in the script, by token.
        self.heir = 0  #: The token of one that a sync can use in place of a copy.
        self.last_user: Copy | None = None
        self.used = self.used_by_another = (
            0.0  #: When it, and any other, was last used before it went.
        )

    def may_overlap(self, other: "Form") -> bool:
        if self.memory is None or other.memory is None or self.layout != other.layout:
            return True
        return may_overlap(self.memory, other.memory)

    def seen_through(self, view: View) -> "Form":
        if view is None:
            return self
        if self.view is not None:
            view = within(self.view, view) if self.view and view else ()
        views = self.original.views
        return views.get(view) or views.setdefault(view, Form(self.original, view))

    def note_end(self, copy: Copy, used: float) -> None:
        if used >= self.used:
            if self.last_user is not copy:
                self.last_user, self.used_by_another = copy, self.used
            self.used = used
        elif self.last_user is not copy:
            self.used_by_another = max(self.used_by_another, used)

    def note_change(self, copy: Copy, since: float) -> Copy | None:
        """Make the other copies stale. Return one that may have been used since, if any."""
        # If two copies have each changed a part of it, then none is right.
        self.changer = copy if self.changer in (None, copy) else Copy(copy.cause)
        rivals = [other for other in self.named.values() if other is not copy]
        for other, holder in self.holders.items():
            if other is not self.changer:
                holder.fault = self.blame(other, copy)
            if other is not copy and holder.used >= since:
                rivals.append(other)
        if (self.used_by_another if self.last_user is copy else self.used) >= since:
            return self.last_user
        return rivals[0] if rivals else None

    def blame(self, copy: Copy, other: Copy | None) -> Fault:
        return self.original.cause, (other or copy).cause, copy.cause


#: What one object is a copy of. It is several things only if it overlaps several arrays.
Place = list[tuple[Copy, Form]]
Tokens = dict[int, int]  #: By tag.


class Log:
    """A queue of events, compressed when it is long. Any thread may `add`."""

    def __init__(self) -> None:
        self.newest: collections.deque[Any] = collections.deque()
        self.add = self.newest.append
        self._oldest: collections.deque[Any] = collections.deque()
        self._chunks: collections.deque[tuple[int, bool, bytes]] = collections.deque()

    def compress(self) -> None:
        while len(self.newest) >= _CHUNK:
            events = list(itertools.starmap(self.newest.popleft, itertools.repeat((), _CHUNK)))
            last_call = next((event[1] for event in reversed(events) if event[0] == CALL), 0)
            data, is_packed = (
                marshal.dumps(events, MARSHAL_VERSION),
                len(self._chunks) >= _LOOSE_CHUNKS,
            )
            self._chunks.append(
                (last_call, is_packed, zlib.compress(data, 1) if is_packed else data)
            )

    def skip(self, ticket: int) -> bool:
        """Drop the chunks whose calls are all before `ticket`. Say whether a chunk comes next."""
        while not self._oldest and self._chunks and self._chunks[0][0] < ticket:
            self._chunks.popleft()
        return bool(self._chunks and not self._oldest)

    def front(self) -> collections.deque[Any]:
        """Return the part that starts with the oldest event."""
        if not self._oldest and self._chunks:
            _, is_packed, data = self._chunks.popleft()
            events = marshal.loads(zlib.decompress(data) if is_packed else data)
            self._oldest.extend(events)
        return self._oldest or self.newest


class Copies:
    """Hold `lock` around each method."""

    def __init__(self) -> None:
        self.lock, self.log = threading.Lock(), Log()
        self.reviews: dict[int, list[Review]] = {}  #: By ticket.
        self.in_script: dict[int, Place] = {}  #: By token.
        self.has_shared = False
        self.fault: Fault = ()  #: For the first stale copy that was used.
        self._holders: dict[int, Holder] = {}  # By version.
        self._synced: dict[int, Tokens] = {}  # For syncs still in the log.
        self._handlers: list[Any] = [
            *(self._call, self._sync, self._script_changed),
            *(self._gone, self._merged, self._adjoined, self._overwritten, self._dropped),
        ]

    def advance(self, settled: int) -> float:
        """Go through the log as far as calls have settled. Return a ticket that it has reached."""
        if not (self.has_shared or self.reviews or self._synced) and self.log.skip(settled):
            return settled
        while events := self.log.front():
            for _ in range(len(events)):
                event = events[0]
                if (kind := event[0]) == CALL and event[1] >= settled:
                    return int(event[1])
                events.popleft()
                # Until something is shared there are no copies, and most events change nothing.
                if self.has_shared or kind == SYNC or (kind == CALL and event[1] in self.reviews):
                    self._handlers[kind](*event[1:])
        return float("inf")

    def heirs(self, version: int) -> Iterator[tuple[int, int, Window | None]]:
        """Yield a tag, and the token of that very object or of an array with it in this window."""
        for tag, place in self._places(version).items():
            for _, form in _current(place):
                if form.view != ():
                    yield tag, form.heir, None
                if form.view:
                    yield tag, form.original.whole.heir, form.view

    def sources(self, version: int, last: int) -> set[int]:
        """Return the versions, made up to ticket `last`, that this one's copies came from."""
        originals = {form.original for place in self._places(version).values() for _, form in place}
        holders = [one.whole.holders.get(one.home) for one in originals if not one.whole.named]
        return {holder.version for holder in holders if holder and holder.ticket <= last} - {
            version
        }

    def has_copies(self, version: int) -> bool:
        return bool(self._places(version))

    def expect_sync(self, version: int, tokens: Tokens) -> None:
        """Let later syncs use these objects, though the log has yet to reach this one."""
        self._synced[version] = tokens
        self._name_heirs(version)

    def _call(
        self, ticket: int, site: int, inputs: list[int], writes: Any, first: int, tokens: Tokens
    ) -> None:
        """`writes` has the version, or 0, that each output from `first` on carries on from."""
        if holders := self._holders:
            # A replay never looks at what its inputs hold, and acts as of its first log.
            is_replay = first == ticket + 1 and len(inputs) > 1
            for version in () if is_replay else inputs:
                if (holder := holders.get(version)) is not None:
                    holder.used, self.fault = ticket, self.fault or holder.fault
            for new, old in enumerate(writes, first):
                self._overwritten(inputs[1] if is_replay else ticket, old)
                if (holder := holders.pop(old, None)) is not None:
                    holders[new], holder.version, holder.ticket = holder, new, ticket
        for review in self.reviews.pop(ticket, ()):
            self.has_shared |= bool(review.shares)
            if self.has_shared:
                self._review(review, ticket, inputs, tokens, Cause(site, review.parameter))
        if self._synced and holders:
            for version in (*inputs, *range(ticket + 1, first + len(writes))):
                self._name_heirs(version)

    def _review(
        self, review: Review, ticket: int, inputs: list[int], tokens: Tokens, cause: Cause
    ) -> None:
        def objects(runs: list[Run]) -> Iterator[tuple[int, int, Place, int, int, Any]]:
            """Yield each one's version or 0, its tag or token, its place, and the rest."""
            for where, first, count, to, tag, detail in runs:
                version = where and (ticket + where if where > 0 else inputs[~where])
                if version and version not in self._holders and runs is not review.shares:
                    continue
                for offset in range(count):
                    key = first + offset if version else tokens.get(first + offset)
                    if key is not None:
                        place = (self._places(version) if version else self.in_script).get(key, [])
                        yield version, key, _current(place), ticket + to, tag + offset, detail

        for _, _, place, _, _, age in objects(review.changes):
            self._change(place, ticket - age)
        moves = [move for move in objects(review.moves) if move[2]]
        for where in review.replaced:
            if holder := self._holders.get(ticket + where):
                holder.empty()
        for _, _, place, to, tag, view in moves:
            for copy, form in place:
                self._enter(ticket, to, tag, copy, form.seen_through(view))
        made: dict[tuple[Copy, int], Copy] = {}  # Views of one copy stay one.
        for version, key, place, to, tag, view in objects(review.shares):
            for source, form in place or self._originate(ticket, version, key, cause):
                copy = made.setdefault((source, to), Copy(cause))
                self._enter(ticket, to, tag, copy, form.seen_through(view))

    def _originate(self, ticket: int, version: int, key: int, cause: Cause) -> Place:
        """Enter an object that is copied for the first time since it last changed."""
        original = Original(cause)
        place = [(original.home, original.whole)]
        if version:
            self._enter(ticket, version, key, *place[0])
        else:
            self.in_script[key] = place
            original.whole.named[key], original.whole.heir = original.home, key
        return place

    def _enter(self, ticket: int, version: int, tag: int, copy: Copy, form: Form) -> None:
        holder = self._holders.get(version) or Holder(version, ticket)
        self._holders[version] = holder
        if not any(other.original is form.original for _, other in holder.places.get(tag, ())):
            holder.add(tag, copy, form)

    def _places(self, version: int) -> dict[int, Place]:
        return self._holders[version].places if version in self._holders else {}

    def _name_heirs(self, version: int) -> None:
        if tokens := self._synced.get(version):
            for tag, place in self._places(version).items():
                for _, form in _current(place) if tag in tokens else ():
                    form.heir = tokens[tag]

    def _sync(self, time: float, version: int, tokens: Tokens, healed: list[int]) -> None:
        """`healed` has the tags for which the script's own objects stood in."""
        self._synced.pop(version, None)
        places = self._places(version)
        for tag in places.keys() - healed:
            for copy, form in places[tag]:
                self._refuse_if_stale(copy, form)
                if tag not in tokens:
                    form.note_end(copy, time)
                elif form.leaver is not copy:
                    self.in_script.setdefault(tokens[tag], []).append((copy, form))
                    form.named[tokens[tag]], form.heir = copy, tokens[tag]

    def _script_changed(self, since: float, token: int) -> None:
        self._change(self.in_script.get(token, []), since)

    def _gone(self, time: float, token: int) -> None:
        for copy, form in self.in_script.pop(token, ()):
            form.note_end(copy, time)
            form.named.pop(token, None)

    def _merged(self, time: float, view: int, base: int) -> None:
        for copy, form in _current(self.in_script.pop(view, [])):
            form.named.pop(view, None)
            unknown = form.seen_through(())
            unknown.named[base] = copy
            self.in_script.setdefault(base, []).append((copy, unknown))

    def _adjoined(self, time: float, extents: dict[int, Extent]) -> None:
        """These views of one array are going, and after that nothing would tell that they meet."""
        places = [_current(self.in_script.get(token, [])) for token in extents]
        shared = [(place, phantom(e)) for place, e in zip(places, extents.values()) if place]  # noqa: B905
        for part in arrays.overlapping([memory for _, memory in shared]):
            for (near, ours), (far, theirs) in itertools.permutations(
                map(shared.__getitem__, part), 2
            ):
                for _, form in near if may_overlap(ours, theirs) else ():
                    form.original.neighbours += tuple(other.original for _, other in far)

    def _overwritten(self, time: float, version: int) -> None:
        """No worker looks at what a task does to a version that is one array."""
        if place := self._places(version).get(WHOLE):
            self._change(place, time)
            self._holders[version].empty()

    def _dropped(self, time: float, versions: Iterable[int]) -> None:
        for version in versions if self._holders else ():
            if holder := self._holders.pop(version, None):
                holder.empty()

    def _change(self, place: Place, since: float) -> None:
        for copy, form in _current(place):
            self._refuse_if_stale(copy, form)
            for other in form.original.overlapping(form):
                if (rival := other.note_change(copy, since)) is not None:
                    self.fault = self.fault or form.blame(copy, rival)
            form.leaver = copy

    def _refuse_if_stale(self, copy: Copy, form: Form) -> None:
        if form.changer not in (None, copy):
            self.fault = self.fault or form.blame(copy, form.changer)


def _current(place: Place) -> Place:
    return [(copy, form) for copy, form in place if form.leaver is not copy]
