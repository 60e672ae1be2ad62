"""Objects that are one line by line and copies here, and whether a stale copy was ever used.

A task that returns or stores part of an argument makes a copy of it: there are now two, each in a
version or in the script's memory. That is harmless until one is changed. From then on the others
are *stale*, and the answer is wrong only if one of those is used: by a task that gets its version,
by a sync, or by the script, which is taken to use all that it can name.

Only workers can see sharing, and they report it long after the script has gone on. So the script
logs what it does, and this module goes through the log in program order as the reports come in
(see `tessel.worker.sharing`). It deals in numbers alone. An object in a version is its *tag*, one
in the script is its *token* (see `tessel.script.kept`), and times are tickets. Where the time of a
change is not known exactly it is the earliest possible one, so doubt ends in an error.
"""

import collections
import marshal
import threading
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from tessel.values.codec import WHOLE
from tessel.values.report import Review, Run, View, Window

#: Events. Each is a tuple of one of these, its time, and the other arguments of its method below.
CALL, SYNC, CHANGE, GONE, MERGE, OVERWRITE, DROP = range(7)
_CHUNK = 4096


class Cause(NamedTuple):
    """The call that made a copy."""

    site: int
    parameter: str


class Form:
    """Which object a copy is: the original, or one of the views of its memory."""

    __slots__ = ("window",)

    def __init__(self, window: Window | None = None) -> None:
        self.window = window  #: Where it lies in the original, if that is known.


ORIGINAL = Form()


class Original:
    """One object, or piece of memory, of the line-by-line run."""

    __slots__ = ("cause", "changer", "heirs", "last_user", "named", "used", "used_by_another")

    def __init__(self, cause: Cause) -> None:
        self.cause = cause
        self.changer: Copy | None = None  #: If there is one, every other copy is stale.
        self.named = 0  #: How many of the copies are in the script.
        self.heirs: dict[Form, int] = {}  #: The tokens of those, which a sync can use instead.
        self.last_user: Copy | None = None
        self.used = self.used_by_another = 0  #: When it, and when any other, was last used.


class Copy:
    __slots__ = ("cause", "original", "tokens")

    def __init__(self, original: Original, cause: Cause) -> None:
        self.original, self.cause = original, cause
        self.tokens = 0  #: How many of the script's objects show it.

    def note_use(self, time: int) -> None:
        original = self.original
        if original.last_user is not self:
            original.last_user, original.used_by_another = self, original.used
        original.used = max(original.used, time)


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
            *(self._gone, self._merged, self._overwritten, self._dropped),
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
            for copy, form in _current(place):
                heirs = copy.original.heirs
                if form in heirs:
                    yield tag, heirs[form], None
                if form.window is not None and ORIGINAL in heirs:
                    yield tag, heirs[ORIGINAL], form.window

    def expect_sync(self, version: int, tokens: Tokens) -> None:
        """Let later syncs use these objects, though the log has yet to reach this one."""
        self._synced[version] = tokens
        for tag, place in self._in_versions.get(version, {}).items():
            self._name_heirs(version, tag, place)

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
                    for tag, place in versions[new].items() if new in self._synced else ():
                        self._name_heirs(new, tag, place)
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
        for place, version, to, tag, view in moves:
            if version:
                made |= {(copy, to): copy for copy, _ in place}
            self._derive(place, to, tag, view, made, None)
        made.clear()
        for table, key, version, to, tag, view in origins(review.shares):
            if not (place := _current(table.get(key, []))):
                place = table[key] = [(Copy(Original(cause), cause), ORIGINAL)]
                if version:
                    place[0][0].note_use(ticket)
                    self._name_heirs(version, key, place)
                else:
                    self._show(place[0][0], ORIGINAL, key)
            self._derive(place, to, tag, view, made, cause)

    def _derive(
        self, place: Place, version: int, tag: int, view: View,
        made: dict[tuple[Copy, int], Copy], cause: Cause | None,
    ) -> None:  # fmt: skip
        """Enter an object that came from `place`. Views of one copy stay one, by way of `made`."""
        for source, form in _current(place):
            target = self._in_versions.setdefault(version, {}).setdefault(tag, [])
            if view is not None:
                form = Form(view if view and form is ORIGINAL else None)
            if (copy := made.get((source, version))) is None:
                copy = made[source, version] = Copy(source.original, cause or source.cause)
            if not any(other.original is copy.original for other, _ in target):
                target.append((copy, form))
                self._name_heirs(version, tag, target)

    def _name_heirs(self, version: int, tag: int, place: Place) -> None:
        if token := self._synced.get(version, {}).get(tag):
            for copy, form in place:
                copy.original.heirs[form] = token

    def _sync(self, time: int, version: int, tokens: Tokens, healed: list[int]) -> None:
        """`healed` has the tags for which the script's own objects stood in."""
        self._synced.pop(version, None)
        made: dict[Copy, Copy] = {}
        places = self._in_versions.get(version, {})
        for tag in places.keys() - healed:
            self._use(places[tag], time)
            for source, form in _current(places[tag]) if tag in tokens else ():
                copy = made.setdefault(source, Copy(source.original, source.cause))
                self.in_script.setdefault(tokens[tag], []).append((copy, form))
                self._show(copy, form, tokens[tag])

    def _show(self, copy: Copy, form: Form, token: int) -> None:
        copy.original.named += not copy.tokens
        copy.tokens += 1
        copy.original.heirs[form] = token

    def _script_changed(self, since: int, token: int) -> None:
        self._change(self.in_script.get(token, []), since)

    def _gone(self, time: int, token: int) -> None:
        for copy, _ in self.in_script.pop(token, ()):
            copy.note_use(time)
            copy.tokens -= 1
            copy.original.named -= not copy.tokens

    def _merged(self, _: int, view: int, base: int) -> None:
        if place := self.in_script.pop(view, None):
            self.in_script.setdefault(base, []).extend((copy, Form()) for copy, _ in place)

    def _overwritten(self, time: int, version: int) -> None:
        """No worker looks at what a task does to a version that is one array."""
        self._change(self._in_versions.get(version, {}).pop(WHOLE, []), time)

    def _dropped(self, _: int, versions: Iterable[int]) -> None:
        for version in versions if self._in_versions else ():
            self._in_versions.pop(version, None)

    def _use(self, place: Place, time: int) -> None:
        for copy, _ in place:
            if (changer := copy.original.changer) is None:
                copy.note_use(time)
            elif changer is not copy:
                self._refuse(copy, changer)

    def _change(self, place: Place, since: int) -> None:
        for copy, _ in _current(place):
            original, user = copy.original, copy.original.last_user
            used = original.used_by_another if user is copy else original.used
            if original.changer or original.named > bool(copy.tokens) or used >= since:
                self._refuse(copy, original.changer or user or copy)
            original.changer = copy

    def _refuse(self, copy: Copy, other: Copy) -> None:
        self.fault = self.fault or (copy.original.cause, other.cause, copy.cause)


def _current(place: Place) -> Place:
    """Leave out a copy that has been changed: it is an original of its own now."""
    return [(copy, form) for copy, form in place if copy.original.changer is not copy]
