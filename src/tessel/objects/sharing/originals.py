"""The objects of the line-by-line run that have copies here; see `objects.sharing.copies`.

An *original* has a *form* for itself and for each view of it, and *copies* of its memory. An object
in a version or in the script is one form in one copy. A change to it makes every form that overlaps
it stale in every other copy.
"""

import itertools
from collections.abc import Hashable, Iterator, Set
from typing import NamedTuple

from tessel.objects.sharing.arenas import Arena
from tessel.values.report import View
from tessel.values.windows import Extent, may_overlap, nested, outer_extent, phantom, within


class Cause(NamedTuple):
    """The call that made a copy."""

    site: int
    parameter: str


Fault = tuple[Cause, ...]  #: The calls behind a stale copy.
view_numbers = itertools.count(1)  #: Those of the same memory are told apart by these.


class Original:
    """One object, or array's memory, of the line-by-line run."""

    __slots__ = (
        *("cause", "home", "is_table", "neighbours", "scripts", "site", "views", "whole"),
        *("anchor", "base"),
    )

    def __init__(self, cause: Cause) -> None:
        self.cause, self.whole = cause, Form(self, None)
        self.home = Copy(cause)  #: The one that the first copy was made from.
        self.home.may_be_scripts = True
        self.scripts: set[tuple[Copy, Form]] = set()  #: Such copies, while versions hold them.
        self.site: tuple[Arena, Extent] | None = None  #: Where it goes, if the script lacks it.
        self.base: Form | None = None  #: An array that it lies in, and that a task has written.
        #: If it was the script's: a token or an original that stands for its base, and its view.
        self.anchor: tuple[Hashable, View] | None = None
        self.is_table = False  #: Its unknown views are values that look-ups have added.
        self.views: dict[View, Form] = {}
        self.neighbours: tuple[Original, ...] = ()  #: Other views of the script's that overlap it.

    def add_view(self, view: View) -> "Form":
        if view:
            whole = outer_extent(view)
            self.site = self.site or (Arena([whole]), whole)
            if (extent := self.extent_of(view)) is not None:
                self.site[0].include(extent)
        form = self.views[view] = Form(self, view)
        return form

    def move_to(self, arena: Arena, extent: Extent) -> None:
        if not (self.site and self.site[0].is_in_use):
            self.site = arena, extent

    def extent_of(self, view: View) -> Extent | None:
        """Return where it or a view of it lies in its arena, if that is known."""
        if self.site is None or view == ():
            return None
        whole = self.site[1]
        if not view:
            return whole
        view = nested((*whole[1:3], 0, *whole[1:3], view[5]), view)
        return (whole[0] + view[2], *view[3:]) if view else None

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

    __slots__ = ("cause", "may_be_scripts", "names")

    def __init__(self, cause: Cause) -> None:
        self.cause = cause
        self.may_be_scripts = False  #: A sync may write it into an object that the script has.
        self.names: dict[Form, Hashable] | None = None

    def name_of(self, form: "Form") -> Hashable:
        """Two views of the same memory are one object only if this is equal."""
        if self.names and form in self.names:
            return self.names[form]
        self.set_name(form, name := form if form.view is None else next(view_numbers))
        return name

    def set_name(self, form: "Form", name: Hashable) -> None:
        if name is not form:
            self.names = self.names or {}
            self.names[form] = name


_MAX_HEIRS = 8
_NO_COPIES: Set[Copy] = frozenset()


class Holder:
    """The copies in a version. It passes on to the version that a task makes by writing that."""

    __slots__ = ("aside", "fault", "places", "ticket", "used", "version")

    def __init__(self, version: int, ticket: int) -> None:
        self.version, self.ticket = version, ticket  #: The latest, and a call that had it.
        self.places: dict[int, Place] = {}  #: By tag.
        #: Copies in members that the argument no longer holds. A task that gets it cannot see them.
        self.aside: Set[Copy] = _NO_COPIES
        self.used = 0  #: When a task last got it.
        self.fault: Fault = ()  #: Set if a copy in it is stale.

    def add(self, tag: int, copy: Copy, form: "Form") -> None:
        self.places.setdefault(tag, []).append((copy, form))
        form.holders[copy] = self
        if copy.may_be_scripts:
            form.original.scripts.add((copy, form))
        if form.is_stale(copy):
            self.fault = form.blame(copy, form.changer)

    def empty(self) -> None:
        for copy, form in itertools.chain.from_iterable(self.places.values()):
            if form.holders.get(copy) is self:  # It may have moved on.
                del form.holders[copy]
                form.original.scripts.discard((copy, form))
            if copy not in self.aside:
                form.note_end(copy, self.used)
        self.places, self.fault, self.aside = {}, (), _NO_COPIES

    def set_aside(self, first_tag: float) -> None:
        seen = [hold for tag, place in self.places.items() if tag < first_tag for hold in place]
        self.aside = {copy for place in self.places.values() for copy, _ in place}
        self.aside -= {copy for copy, _ in seen}
        stale = (form.blame(copy, form.changer) for copy, form in seen if form.is_stale(copy))
        self.fault = next(stale, ())


class Form:
    """An original itself, or one view of it, and what has become of its copies."""

    __slots__ = (
        *("changer", "heirs", "holders", "last_user", "layout", "leaver", "memory", "named"),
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
        #: The tokens of a few that a sync can use in place of a copy, newest first. Some are gone.
        self.heirs: tuple[int, ...] = ()
        self.last_user: Copy | None = None
        self.used = self.used_by_another = (
            0.0  #: When it, and any other, was last used before it went.
        )

    def name_heir(self, token: int) -> None:
        self.heirs = token, *[other for other in self.heirs if other != token][: _MAX_HEIRS - 1]

    def may_overlap(self, other: "Form") -> bool:
        if self.memory is None or other.memory is None or self.layout != other.layout:
            return True
        return may_overlap(self.memory, other.memory)

    def seen_through(self, view: View) -> "Form":
        if view is None:
            return self
        if self.view is not None:
            view = within(self.view, view) if self.view and view else ()
        return self.original.views.get(view) or self.original.add_view(view)

    def is_stale(self, copy: Copy) -> bool:
        return self.changer not in (None, copy)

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
            if other in holder.aside:
                continue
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
