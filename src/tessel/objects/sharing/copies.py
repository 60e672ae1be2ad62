"""Objects that are one line by line and copies here, and whether a stale copy was ever used.

A task that returns or stores part of an argument makes a copy of it: there are now two, each in a
version or in the script's memory. That is harmless until one is changed. From then on the others
are *stale*, and the answer is wrong only if one of those is used: by a task that gets its version,
by a sync, or by the script, which is taken to use all that it can name.

Only workers can see sharing, and they report it long after the script has gone on. So the script
logs what it does, and this module goes through the log in program order as the reports come in
(see `tessel.worker.sharing`). It deals in numbers alone. An object in a version is its *tag*, one
in the script is its *token* (see `objects.sharing.kept`), and times are tickets, with fractions
for what happens between calls. Where the time of a
change is not known exactly it is the earliest possible one, so doubt ends in an error.
"""

import collections
import itertools
import marshal
import threading
import zlib
from collections.abc import Container, Hashable, Iterable, Iterator
from typing import Any

from tessel.objects.sharing.arenas import Arena
from tessel.objects.sharing.frames import Frames, Roots
from tessel.objects.sharing.originals import Cause, Copy, Fault, Form, Holder, Original, Place
from tessel.objects.sharing.twins import Given, Twins
from tessel.values import arrays
from tessel.values._marshal import dumps
from tessel.values.codec import WHOLE
from tessel.values.joins import Joins
from tessel.values.report import OF_A_TABLE, Review, Run, View, Window
from tessel.values.windows import Extent, may_overlap, nested, phantom

#: Events. Each is a tuple of one of these, its time, and the other arguments of its method below.
CALL, SYNC, CHANGE, GONE, MERGE, ADJOIN, OVERWRITE, WAKE, SWEPT, DROP, EXPOSE = range(11)
IN_PLACE, SEEN, COMPARE, HAND_OVER, UNFRAME, LET_GO = range(11, 17)  #: These are for `Frames`.
_CHUNK = 512  # Few, so that events are gone before the collector has moved them twice.
_LOOSE_CHUNKS = 512  # About 20 MB. Beyond that, memory matters more than the time that zlib takes.
Tokens = dict[int, int]  #: By tag.
#: By tag, for each view among a call's objects: its base's token, where it lies in that, and a
#: number for it if its own token is that of another object, which views the same memory.
Bases = dict[int, tuple[int, View, int]]


class Log:
    """A queue of events, compressed when it is long. Any thread may `add`."""

    def __init__(self) -> None:
        self.newest: collections.deque[Any] = collections.deque()
        self.add = self.newest.append
        self._oldest: collections.deque[Any] = collections.deque()
        self._last_of_oldest = 0  # The ticket of the last call there.
        #: Each with the ticket of its last call, and whether zlib has packed it.
        self._chunks: collections.deque[tuple[int, bool, bytes]] = collections.deque()

    def compress(self) -> None:
        while len(self.newest) >= _CHUNK:
            events = list(itertools.starmap(self.newest.popleft, itertools.repeat((), _CHUNK)))
            last_call = next((event[1] for event in reversed(events) if event[0] == CALL), 0)
            data, is_packed = dumps(events), len(self._chunks) >= _LOOSE_CHUNKS
            self._chunks.append(
                (last_call, is_packed, zlib.compress(data, 1) if is_packed else data)
            )

    def skip(self, ticket: int) -> bool:
        """Drop the chunks whose calls are all before `ticket`. Say whether a chunk comes next."""
        if self._oldest and self._last_of_oldest < ticket:
            self._oldest.clear()
        while not self._oldest and self._chunks and self._chunks[0][0] < ticket:
            self._chunks.popleft()
        return bool(self._chunks or self._oldest)

    def front(self) -> collections.deque[Any]:
        """Return the part that starts with the oldest event."""
        if not self._oldest and self._chunks:
            self._last_of_oldest, is_packed, data = self._chunks.popleft()
            events = marshal.loads(zlib.decompress(data) if is_packed else data)
            self._oldest.extend(events)
        return self._oldest or self.newest


class Copies:
    """Hold `lock` around each method."""

    def __init__(self) -> None:
        self._joined = 0  # The ticket of the last call whose worker has looked for twins.
        self.first_failure = float("inf")  #: A ticket. Calls from there on may never have run.
        #: The site of the first call that got twins unjoined, and the calls behind those.
        self.confusion: tuple[int, Fault] | None = None
        self.lock, self.log = threading.Lock(), Log()
        self.reviews: dict[int, list[Review]] = {}  #: By ticket.
        self.in_script: dict[int, Place] = {}  #: By token.
        self.has_shared = False
        self.fault: Fault = ()  #: For the first stale copy that was used.
        self.was_compared = False  #: That use was to ask whether two copies share memory.
        self.sound_until = float("inf")  #: The time of that use, or of the confusion.
        self._holders: dict[int, Holder] = {}  # By version.
        self.frames = Frames()
        self._handed: tuple[list[int], list[int]] = [], []  # See `_handed_over`.
        self._synced: dict[int, Tokens] = {}  # For syncs still in the log.
        self._suspects: dict[int, Place] = {}  # Synced copies that were set aside, by token.
        self._handlers: list[Any] = [
            *(self._call, self._sync, self._script_changed),
            *(self._gone, self._merged, self._adjoined, self._overwritten),
            *(self._woken, self._swept, self._dropped, self._exposed),
            *(self._in_place, self._seen, self._compared),
            *(self._handed_over, self._unframed, self._let_go),
        ]

    def advance(self, settled: int) -> float:
        """Go through the log as far as calls have settled. Return a ticket that it has reached."""
        reviews = itertools.chain.from_iterable(self.reviews.values())
        if not (self.has_shared or self._synced or any(one.shares or one.links for one in reviews)):
            self.reviews.clear()
            if self.log.skip(settled):
                return settled
        while events := self.log.front():
            for _ in range(len(events)):
                event = events[0]
                if (kind := event[0]) == CALL and event[1] >= settled:
                    return int(event[1])
                events.popleft()
                # Until something is shared there are no copies, and most events change nothing.
                if self.has_shared or kind == SYNC or (kind == CALL and event[1] in self.reviews):
                    self.frames.time = max(self.frames.time, event[1])
                    self._handlers[kind](*event[1:])
                    if (self.fault or self.confusion) and event[1]:
                        self.sound_until = min(self.sound_until, _acts_at(event))
        return float("inf")

    def places(self, version: int) -> dict[int, Place]:
        """Return, by tag, what the objects of a version are copies of."""
        found = ((tag, _current(place)) for tag, place in self._places(version).items())
        return {tag: place for tag, place in found if place}

    def named_originals(self, version: int) -> set[int]:
        """Return their tokens, as of where the log is."""
        return {token for one in self._originals(version) for token in one.whole.named}

    def sources(self, version: int, own: Container[int] = ()) -> set[int]:
        """Return the others that may hold the script's own objects, of which this has copies.

        It has the very objects at the tags in `own`.
        """
        lacking = [one for one in self._originals(version, own) if not one.whole.named]
        holders = (form.holders.get(copy) for one in lacking for copy, form in one.scripts)
        return {holder.version for holder in holders if holder} - {version}

    def _originals(self, version: int, besides: Container[int] = ()) -> set[Original]:
        places = (place for tag, place in self.places(version).items() if tag not in besides)
        return {form.original for place in places for _, form in place}

    def has_rivals(self, token: int) -> bool:
        """Say whether there is another copy of an object of the script's, or of its memory."""
        return any(
            other.holders or other.named.keys() - {token}
            for _, form in self.in_script.get(token, ())
            for other in form.original.overlapping(form)
        )

    def twins(self, inputs: list[int], tokens: Tokens, bases: Bases, unseen: int = 0) -> Twins:
        """Return those among a call's objects, but for any that are at `unseen`."""
        if len(inputs) == 1 and not tokens:
            seen = [form.original for each in self._places(inputs[0]).values() for _, form in each]
            if len({each.anchor[0] if each.anchor else each for each in seen}) == len(seen):
                return Twins([])
        found = []
        for at, version in enumerate(inputs):
            if ~at != unseen and (holder := self._holders.get(version)):
                for tag, place in holder.places.items():
                    held = (each for each in _current(place) if each[0] not in holder.aside)
                    found += [Given.of((~at, tag), *each) for each in held]
        for tag, token in tokens.items() if found else ():
            place = _current(self.in_script.get(token, []))
            own = [Given.of((0, tag), *each) for each in place]
            own = own or [Given((0, tag), (0, tag), *self._anchor(token, bases.get(tag)))]
            number = tag in bases and bases[tag][2]
            found += [each._replace(name=number) for each in own] if number else own
        return Twins(found)

    def joins_for(self, ticket: int, unseen: int) -> Joins | None:
        """Return None if it is refused. It must be in the log, and all before it have reported."""
        self.advance(ticket)
        if not (self.has_shared and (events := self.log.front())):
            return Joins()
        _, self._joined, site, inputs, _, _, tokens, bases, _ = events[0]
        assert self._joined == ticket
        twins = self.twins(inputs, tokens, bases, unseen)
        if not twins.unjoinable:
            return twins.joins
        self.confusion = self.confusion or (site, twins.unjoinable)
        self.sound_until = min(self.sound_until, ticket)
        return None

    def _anchor(self, token: int, base: tuple[int, View, int] | None) -> tuple[Hashable, View]:
        """Return what one of the script's objects is a view of, and which view."""
        token, view = base[:2] if base else (token, None)
        for each in _current(self.in_script.get(token, [])):
            outer = Given.of((0, 0), *each)
            return outer.root, nested(outer.view, view)
        return token, view

    def has_copies(self, version: int) -> bool:
        return bool(self._places(version))

    def expect_sync(self, version: int, tokens: Tokens) -> None:
        """Let later syncs use these objects, though the log has yet to reach this one."""
        self._synced[version] = tokens
        self._name_heirs(version)

    def _call(
        self, ticket: int, site: int, inputs: list[int], writes: Any, first: int, tokens: Tokens,
        bases: Bases, may_look: bool,
    ) -> None:  # fmt: skip
        """`writes` has the version, or 0, that each output from `first` on carries on from."""
        if holders := self._holders:
            # A replay never looks at what its inputs hold, and acts as of its first log.
            is_replay = first == ticket + 1 and len(inputs) > 1
            for version in () if is_replay else inputs:
                if (holder := holders.get(version)) is not None:
                    holder.used, self.fault = ticket, self.fault or holder.fault
            is_unjoined = may_look and self._joined != ticket < self.first_failure
            if inputs and is_unjoined and not (is_replay or self.confusion):
                why = self.twins(inputs, tokens, bases).causes
                self.confusion = (site, why) if why else None
            for new, old in enumerate(writes, first):
                self._overwritten(inputs[1] if is_replay else ticket, old)
                if (holder := holders.pop(old, None)) is not None:
                    holders[new], holder.version, holder.ticket = holder, new, ticket
        reviews = self.reviews.pop(ticket, [])
        if reviews or (writes and (self.frames.of or self.frames.exposed or self._handed[0])):
            roots = {tag: bases[tag][0] if tag in bases else one for tag, one in tokens.items()}
            self._call_with_frames(ticket, site, inputs, writes, first, roots, reviews)
        for review in reviews:
            self.has_shared |= bool(review.shares or review.links)
            if self.has_shared:
                self._review(review, ticket, inputs, tokens, bases, Cause(site, review.parameter))
        if self._synced and holders:
            for version in (*inputs, *range(ticket + 1, first + len(writes))):
                self._name_heirs(version)

    def _call_with_frames(
        self, ticket: int, site: int, inputs: list[int], writes: Any, first: int, roots: Tokens,
        reviews: list[Review],
    ) -> None:  # fmt: skip
        frames, (handed, exposed), self._handed = self.frames, self._handed, ([], [])
        own = [-token for token in handed]
        written = [*own, *filter(None, writes)]
        for review in reviews:
            if review.has_raw_write:
                self.fault = self.fault or frames.shared(written)
            if review.has_compared:
                self._compared(ticket, [*roots.values()], inputs)
        self.fault = self.fault or frames.write(written)
        frames.carry(own, [new for new, old in enumerate(writes, first) if not old], exposed)
        for new, old in enumerate(writes, first):
            frames.carry([old], [new], [])
        for review in reviews:
            for where, tag, to, new_tag, *kinds in review.links:
                version = where and (ticket + where if where > 0 else inputs[~where])
                if member := version or -roots.get(tag, 0):
                    cause = Cause(site, review.parameter)
                    frames.link((member, tag), (ticket + to, new_tag), kinds, cause)

    def _review(
        self, review: Review, ticket: int, inputs: list[int], tokens: Tokens, bases: Bases,
        cause: Cause,
    ) -> None:  # fmt: skip
        def objects(runs: list[Run]) -> Iterator[tuple[int, int, Place, int, int, Any]]:
            """Yield each one's version or 0, its tag, its place, and the rest."""
            for where, first, count, to, tag, detail in runs:
                version = where and (ticket + where if where > 0 else inputs[~where])
                if version and version not in self._holders and runs is not review.shares:
                    continue
                for offset in range(count):
                    key = first + offset if version else tokens.get(first + offset)
                    if key is not None:
                        place = (self._places(version) if version else self.in_script).get(key, [])
                        rest = ticket + to, tag + offset, detail
                        yield version, first + offset, _current(place), *rest

        for _, _, place, _, _, maker in objects(review.changes):
            self._change(place, inputs[~maker] if maker < 0 else ticket - maker)
        moves = [move for move in objects(review.moves) if move[2]]
        for where in review.replaced:
            if holder := self._holders.get(ticket + where):
                holder.empty()
        for _, _, place, to, tag, view in moves:
            for copy, form in place:
                self._enter(ticket, to, tag, copy, form.seen_through(view))
        made: dict[tuple[Copy, int], Copy] = {}  # Views of one copy stay one.
        for version, old, place, to, tag, view in objects(review.shares):
            key, base = (old, None) if version else (tokens[old], bases.get(old))
            for source, form in place or self._originate(ticket, version, key, base, cause):
                copy = made.setdefault((source, to), Copy(cause))
                if view is None:
                    copy.set_name(form, (base and base[2]) or source.name_of(form))
                form.original.is_table |= cause.parameter == OF_A_TABLE
                # Of two written arguments that have one object, either may have it as a member.
                copy.may_be_scripts = source.may_be_scripts and version > ticket
                self._enter(ticket, to, tag, copy, form.seen_through(view))
        for where, first_tag in review.aside:
            if holder := self._holders.get(ticket + where):
                holder.set_aside(first_tag)

    def _originate(self, ticket: int, version: int, key: int, base: Any, cause: Cause) -> Place:
        """Enter an object that is copied for the first time since it last changed."""
        original = Original(cause)
        place = [(original.home, original.whole)]
        if version:
            self._enter(ticket, version, key, *place[0])
        else:
            original.anchor = self._anchor(key, base)
            self.in_script[key] = place
            original.whole.named[key] = original.home
            original.whole.name_heir(key)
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
                    form.name_heir(tokens[tag])

    def _sync(
        self, time: float, version: int, tokens: Tokens, healed: list[int], roots: Roots
    ) -> None:
        """`healed` has the tags for which the script's own objects stood in."""
        self._synced.pop(version, None)
        if version in self.frames.of:
            self.frames.sync(version, roots)
        places = self._places(version)
        for tag in places.keys() - healed:
            for copy, form in places[tag]:
                if tag in tokens and copy in self._holders[version].aside:
                    self._suspects.setdefault(tokens[tag], []).append((copy, form))
                else:
                    self._refuse_if_stale(copy, form)
                if tag not in tokens:
                    form.note_end(copy, time)
                elif form.leaver is not copy:
                    self.in_script.setdefault(tokens[tag], []).append((copy, form))
                    form.named[tokens[tag]] = copy
                    form.name_heir(tokens[tag])
                    copy.may_be_scripts = True

    def _script_changed(self, since: float, token: int) -> None:
        self._change(self.in_script.get(token, []), since)

    def _in_place(self, time: float, token: int) -> None:
        self.fault = self.fault or self.frames.write([-token])

    def _seen(self, time: float, token: int, since: float) -> None:
        self.fault = self.fault or self.frames.seen(token, since)

    def _compared(self, time: float, tokens: list[int], versions: Iterable[int] = ()) -> None:
        if not self.fault:
            self.fault = self.frames.compared([*versions, *(-token for token in tokens)])
            self.was_compared = bool(self.fault)

    def _handed_over(self, ticket: int, tokens: list[int], exposed: list[int]) -> None:
        """The next call writes frames in these roots. The script has raw arrays of the last."""
        self._handed = tokens, exposed

    def _unframed(self, time: float, token: int) -> None:
        self.frames.unframe(-token)

    def _let_go(self, time: float, token: int) -> None:
        self.frames.drop([-token])

    def _gone(self, time: float, token: int) -> None:
        was_unseen = self._suspects.pop(token, None)
        for copy, form in self.in_script.pop(token, ()):
            if not was_unseen:
                form.note_end(copy, time)
            form.named.pop(token, None)

    def _exposed(self, ticket: int, token: int) -> None:
        """The last call may write this very object. It could read another copy, and then undo."""
        for copy, form in _current(self.in_script.get(token, [])):
            for other, holder in form.holders.items():
                if holder.used == ticket != holder.ticket and other not in holder.aside:
                    self.fault = self.fault or form.blame(copy, other)

    def _merged(self, time: float, view: int, base: int, window: Window) -> None:
        """`window` says where the base lies from the view."""
        for copy, form in _current(self.in_script.pop(view, [])):
            form.named.pop(view, None)
            if form.view is None:
                extent = 0, window[0], window[1], window[5]
                form.original.move_to(Arena([extent]), extent)
            form.original.base = wider = form.seen_through(window)
            wider.named[base] = copy
            wider.name_heir(base)
            self.in_script.setdefault(base, []).append((copy, wider))

    def _adjoined(self, time: float, extents: dict[int, Extent]) -> None:
        """These views of one array are going, and after that nothing would tell that they meet."""
        places = [_current(self.in_script.get(token, [])) for token in extents]
        shared = [(place, phantom(e), e) for place, e in zip(places, extents.values()) if place]  # noqa: B905
        for part in arrays.overlapping([memory for _, memory, _ in shared]):
            for (near, ours, _), (far, theirs, _) in itertools.permutations(
                map(shared.__getitem__, part), 2
            ):
                for _, form in near if may_overlap(ours, theirs) else ():
                    form.original.neighbours += tuple(other.original for _, other in far)
            arena = Arena([shared[at][2] for at in part])
            for place, _, extent in map(shared.__getitem__, part):
                for _, form in place:
                    if form.view is None:
                        form.original.move_to(arena, extent)

    def _overwritten(self, time: float, version: int) -> None:
        """No worker looks at what a task does to a version that is one array."""
        if place := self._places(version).get(WHOLE):
            self._change(place, time)
            self._holders[version].empty()

    def _woken(self, time: float, version: int) -> None:
        """The script has a way to a member of this version."""
        if (holder := self._holders.get(version)) is not None and holder.aside:
            holder.set_aside(float("inf"))

    def _swept(self, time: float) -> None:
        """Written objects are up to date, and the members that only they held have gone."""
        for place in self._suspects.values():
            for copy, form in place:
                self._refuse_if_stale(copy, form)
        self._suspects.clear()

    def _dropped(self, time: float, versions: Iterable[int]) -> None:
        if self.frames.of or self.frames.exposed:
            self.frames.drop(versions)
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
        if form.is_stale(copy):
            self.fault = self.fault or form.blame(copy, form.changer)


def _acts_at(event: tuple[Any, ...]) -> float:
    """A replay acts as of its first log."""
    is_replay = event[0] == CALL and event[5] == event[1] + 1 and len(event[3]) > 1
    return float(event[3][1] if is_replay else event[1])


def _current(place: Place) -> Place:
    return [(copy, form) for copy, form in place if form.leaver is not copy]
