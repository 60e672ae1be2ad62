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
from tessel.values.report import Review, Run, View, Window
from tessel.values.windows import Extent, may_overlap, phantom, within

#: Events. Each is a tuple of one of these, its time, and the other arguments of its method below.
CALL, SYNC, CHANGE, GONE, MERGE, ADJOIN, OVERWRITE, DROP = range(8)
_CHUNK = 4096


class Cause(NamedTuple):
    """The call that made a copy."""

    site: int
    parameter: str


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
        for neighbour in self.neighbours:
            yield from (neighbour.whole, *neighbour.views.values())


class Copy:
    """One home of an original. The views that lie in it see each other's changes."""

    __slots__ = ("cause", "ticket", "version")

    def __init__(self, cause: Cause) -> None:
        self.cause = cause
        self.version = self.ticket = 0  #: The last version that it was in, and that one's call.


class Form:
    """An original itself, or one view of it, and what has become of its copies."""

    __slots__ = (
        *(
            "changer",
            "heir",
            "last_user",
            "layout",
            "leaver",
            "memory",
            "named",
            "original",
            "used",
        ),
        *("used_by_another", "view"),
    )

    def __init__(self, original: Original, view: View) -> None:
        self.original, self.view = original, view
        self.layout = view and view[:2]  #: That of the copy from which the view was taken.
        self.memory = phantom(view[2:]) if view else None
        self.changer: Copy | None = None  #: If there is one, every other copy is stale.
        self.leaver: Copy | None = None  #: It changed this very form, and is an original now.
        self.named: dict[int, Copy] = {}  #: The copies in the script, by token.
        self.heir = 0  #: The token of one that a sync can use in place of a copy.
        self.last_user: Copy | None = None
        self.used = self.used_by_another = 0.0  #: When it, and when any other, was last used.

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

    def note_use(self, copy: Copy, time: float) -> None:
        if self.last_user is not copy:
            self.last_user, self.used_by_another = copy, self.used
        self.used = max(self.used, time)

    def rival(self, copy: Copy, since: float) -> Copy | None:
        """Return a copy that would have shown a change to this one, and may have been used."""
        if (self.used_by_another if self.last_user is copy else self.used) >= since:
            return self.last_user
        return next((other for other in self.named.values() if other is not copy), None)


#: What one object is a copy of. It is several things only if it overlaps several arrays.
Place = list[tuple[Copy, Form]]
Tokens = dict[int, int]  #: By tag.


class Log:
    """A queue of events, compressed when it is long. Any thread may `add`."""

    def __init__(self) -> None:
        self.newest: collections.deque[Any] = collections.deque()
        self.add = self.newest.append
        self._oldest: collections.deque[Any] = collections.deque()
        self._chunks: collections.deque[bytes] = collections.deque()

    def compress(self) -> None:
        while len(self.newest) > _CHUNK:
            events = [self.newest.popleft() for _ in range(_CHUNK)]
            self._chunks.append(zlib.compress(marshal.dumps(events), 1))

    def front(self) -> collections.deque[Any]:
        """Return the part that starts with the oldest event."""
        if not self._oldest and self._chunks:
            self._oldest.extend(marshal.loads(zlib.decompress(self._chunks.popleft())))
        return self._oldest or self.newest


class Copies:
    """Hold `lock` around each method."""

    def __init__(self) -> None:
        self.lock, self.log = threading.Lock(), Log()
        self.reviews: dict[int, list[Review]] = {}  #: By ticket.
        self.in_script: dict[int, Place] = {}  #: By token.
        self.has_shared = False
        self.fault: tuple[Cause, ...] = ()  #: The calls behind the first stale copy that was used.
        self._in_versions: dict[int, dict[int, Place]] = {}
        self._synced: dict[int, Tokens] = {}  # For syncs still in the log.
        self._handlers: list[Any] = [
            *(self._call, self._sync, self._script_changed),
            *(self._gone, self._merged, self._adjoined, self._overwritten, self._dropped),
        ]

    def advance(self, settled: int) -> float:
        """Go through the log up to the first unsettled call, and return its ticket."""
        while events := self.log.front():
            event = events[0]
            if event[0] == CALL and event[1] >= settled:
                return int(event[1])
            events.popleft()
            self._handlers[event[0]](*event[1:])
        return float("inf")

    def heirs(self, version: int) -> Iterator[tuple[int, int, Window | None]]:
        """Yield a tag, and the token of that very object or of an array with it in this window."""
        for tag, place in self._in_versions.get(version, {}).items():
            for _, form in _current(place):
                if form.view != ():
                    yield tag, form.heir, None
                if form.view:
                    yield tag, form.original.whole.heir, form.view

    def sources(self, version: int, last: int) -> set[int]:
        """Return the versions, made up to ticket `last`, that this one's copies came from."""
        forms = [form for place in self._in_versions.get(version, {}).values() for _, form in place]
        homes = [form.original.home for form in forms if not form.original.whole.named]
        return {home.version for home in homes if home.ticket <= last} - {version}

    def has_copies(self, version: int) -> bool:
        return bool(self._in_versions.get(version))

    def expect_sync(self, version: int, tokens: Tokens) -> None:
        """Let later syncs use these objects, though the log has yet to reach this one."""
        self._synced[version] = tokens
        for tag, place in self._in_versions.get(version, {}).items():
            self._name_heirs(place, version, tag)

    def _call(
        self, ticket: int, site: int, inputs: list[int], writes: Any, first: int, tokens: Tokens
    ) -> None:
        """`writes` has the version, or 0, that each output from `first` on carries on from."""
        versions = self._in_versions
        if versions:
            # A replay, which has no result, never looks at what its logs and accumulator hold.
            for version in inputs if first > ticket + 1 else ():
                for place in versions.get(version, {}).values():
                    self._use(place, ticket)
            for new, old in enumerate(writes, first):
                if old in versions:
                    self._overwritten(ticket, old)
                    versions[new] = versions.pop(old)
                    for tag, place in versions[new].items():
                        self._arrive(place, ticket, new, tag)
        for review in self.reviews.pop(ticket, ()):
            self.has_shared |= bool(review.shares)
            if self.has_shared:
                self._review(review, ticket, inputs, tokens, Cause(site, review.parameter))

    def _review(
        self, review: Review, ticket: int, inputs: list[int], tokens: Tokens, cause: Cause
    ) -> None:
        def origins(runs: list[Run]) -> Iterator[tuple[dict[int, Place], int, int, int, int, Any]]:
            """Yield a table and key for each object, its version or 0, and the rest of its run."""
            for where, first, count, to, tag, detail in runs:
                version = where and (ticket + where if where > 0 else inputs[~where])
                table = self._in_versions.get(version) if version else self.in_script
                if table is None and runs is review.shares:
                    table = self._in_versions[version] = {}
                for offset in range(count) if table is not None else ():
                    assert table is not None
                    if version or first + offset in tokens:
                        key = first + offset if version else tokens[first + offset]
                        yield table, key, version, ticket + to, tag + offset, detail

        for table, key, _, _, _, age in origins(review.changes):
            self._change(table.get(key, []), ticket - age)
        moves: list[Any] = [(t[key], *rest) for t, key, *rest in origins(review.moves) if key in t]
        for where in review.replaced:
            self._in_versions.pop(ticket + where, None)
        made: dict[tuple[Copy, int], Copy] = {}
        for place, _, to, tag, view in moves:
            made |= {(copy, to): copy for copy, _ in place}
            self._derive(place, ticket, to, tag, view, made, None)
        made.clear()
        for table, key, version, to, tag, view in origins(review.shares):
            if not (place := _current(table.get(key, []))):
                original = Original(cause)
                place = table[key] = [(original.home, original.whole)]
                original.whole.note_use(original.home, ticket)
                if version:
                    self._arrive(place, ticket, version, key)
                else:
                    original.whole.named[key], original.whole.heir = original.home, key
            self._derive(place, ticket, to, tag, view, made, cause)

    def _derive(
        self, place: Place, ticket: int, version: int, tag: int, view: View,
        made: dict[tuple[Copy, int], Copy], cause: Cause | None,
    ) -> None:  # fmt: skip
        """Enter an object that came from `place`. Views of one copy stay one, by way of `made`."""
        for source, form in _current(place):
            target = self._in_versions.setdefault(version, {}).setdefault(tag, [])
            if not any(other.original is form.original for _, other in target):
                copy = made.setdefault((source, version), Copy(cause or source.cause))
                target.append((copy, form.seen_through(view)))
                self._arrive(target, ticket, version, tag)

    def _arrive(self, place: Place, ticket: int, version: int, tag: int) -> None:
        for copy, _ in place:
            copy.version, copy.ticket = version, ticket
        self._name_heirs(place, version, tag)

    def _name_heirs(self, place: Place, version: int, tag: int) -> None:
        if version in self._synced and (token := self._synced[version].get(tag)):
            for _, form in _current(place):
                form.heir = token

    def _sync(self, time: float, version: int, tokens: Tokens, healed: list[int]) -> None:
        """`healed` has the tags for which the script's own objects stood in."""
        self._synced.pop(version, None)
        places = self._in_versions.get(version, {})
        for tag in places.keys() - healed:
            self._use(places[tag], time)
            for copy, form in _current(places[tag]) if tag in tokens else ():
                self.in_script.setdefault(tokens[tag], []).append((copy, form))
                form.named[tokens[tag]], form.heir = copy, tokens[tag]

    def _script_changed(self, since: float, token: int) -> None:
        self._change(self.in_script.get(token, []), since)

    def _gone(self, time: float, token: int) -> None:
        for copy, form in self.in_script.pop(token, ()):
            form.note_use(copy, time)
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
        self._change(self._in_versions.get(version, {}).pop(WHOLE, []), time)

    def _dropped(self, _: int, versions: Iterable[int]) -> None:
        for version in versions if self._in_versions else ():
            self._in_versions.pop(version, None)

    def _use(self, place: Place, time: float) -> None:
        for copy, form in place:
            if form.changer is None or form.changer is copy:
                form.note_use(copy, time)
            else:
                self._refuse(form, copy, form.changer)

    def _change(self, place: Place, since: float) -> None:
        for copy, form in _current(place):
            if form.changer not in (None, copy):
                self._refuse(form, copy, form.changer)
            for other in form.original.overlapping(form):
                if (rival := other.rival(copy, since)) is not None:
                    self._refuse(form, copy, rival)
                # If two copies have each changed a part of it, then none is right.
                other.changer = copy if other.changer in (None, copy) else Copy(copy.cause)
            form.leaver = copy

    def _refuse(self, form: Form, copy: Copy, other: Copy) -> None:
        self.fault = self.fault or (form.original.cause, other.cause, copy.cause)


def _current(place: Place) -> Place:
    return [(copy, form) for copy, form in place if form.leaver is not copy]
