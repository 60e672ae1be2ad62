"""Columns that several frames share line by line, though here each frame has a copy.

A write by pandas does not make the other copies stale, since it would not have shown in them. What
differs is whether a raw array sees it (see `objects.sharing.raw_arrays`). This follows the log of
`objects.sharing.copies`. A *member* is a version, or minus the token of a root in the script.
"""

from collections.abc import Iterable

from tessel.objects.sharing.originals import Cause, Fault

#: By an array's tag: the token of its root, and whether it is in a frame.
Roots = dict[int, tuple[int, bool]]
_ANY = None  # Stands for every tag: of a root, or of a version that a task has written.


class Column:
    """One block of the line-by-line run."""

    def __init__(self, cause: Cause) -> None:
        self.cause = cause
        self.members: dict[int, bool] = {}  #: Says whether each has it in a frame.
        self.is_untouched = True  #: No member can have parted from it by a write.
        self.is_shared = False  #: Until a second frame has it, views of it are ordinary copies.
        self.left = 0.0  #: When a member last went.


class Frames:
    def __init__(self) -> None:
        self.time = 0.0  #: How far the log has come.
        self.of: dict[int, dict[int | None, set[Column]]] = {}  #: By member and tag.
        #: By version: the tokens of the roots with raw arrays that a sync will write it into.
        self.exposed: dict[int, list[int]] = {}
        self._overwritten: dict[int, Fault] = {}  # By such a token, if it was shared at a write.

    def link(
        self, source: tuple[int, int], target: tuple[int, int], kinds: list[bool], cause: Cause
    ) -> None:
        """Each is a member and a tag. `kinds` are the end of a `values.report.Link`."""
        member, tag = source[0], source[1] if source[0] > 0 else _ANY
        if own := self.of.get(member, {}).get(tag):
            own -= {column for column in own if column.members.keys() <= {member}}
        if not self._at(member, tag):
            self._enter(member, tag, Column(cause), kinds[0] or not kinds[1])
        for column in self._at(member, tag):
            column.is_untouched &= kinds[0]
            if kinds[1] and not column.is_shared:
                column.is_shared, column.cause = True, cause
            self._enter(*target, column, kinds[0] == kinds[1])

    def carry(self, old: list[int], new: Iterable[int], exposed: list[int]) -> None:
        """A call writes these members, and makes those versions of them."""
        columns = [column for column in self._columns(old) if not column.members.keys() <= {*old}]
        exposed = [*{*exposed, *(token for one in old for token in self.exposed.get(one, ()))}]
        if fault := self.shared(old) if exposed else ():
            self._overwritten |= dict.fromkeys(exposed, fault)
        for version in new:
            if exposed:
                self.exposed[version] = exposed
            for column in columns:
                self._enter(version, _ANY, column, any(map(column.members.get, old)))
        self.drop(member for member in old if member > 0)
        for member in old:
            self._leave(member)

    def sync(self, version: int, roots: Roots) -> None:
        for tag, (token, is_column) in roots.items():
            for column in self._at(version, tag):
                is_frame = column.members.get(version, True)
                if is_column or tag in self.of[version] or not is_frame:
                    self._enter(-token, _ANY, column, is_column and is_frame)
        self._leave(version)

    def drop(self, members: Iterable[int]) -> None:
        for member in members:
            self._leave(member)
            self.of.pop(member, None)
            self.exposed.pop(member, None)

    def unframe(self, member: int) -> None:
        """Only raw arrays of it are left."""
        for column in self._columns([member]):
            column.members[member] = False

    def write(self, members: list[int]) -> Fault:
        """pandas may write these in place, which a raw array of another copy would miss."""
        for column in (columns := self._columns(members)):
            column.is_untouched &= not column.is_shared
        return _blame(
            column
            for column in columns
            if not all(column.members.values())
            if not all(is_frame or one in members for one, is_frame in column.members.items())
        )

    def shared(self, members: list[int], since: float = float("inf")) -> Fault:
        """Say why there is another copy, or has been since that time."""
        columns = self._columns(members)
        return _blame(c for c in columns if c.left >= since or not c.members.keys() <= {*members})

    def seen(self, token: int, since: float) -> Fault:
        """A raw array has seen a write to this root, or made one."""
        return self._overwritten.get(token) or self.shared([-token], since)

    def compared(self, members: Iterable[int]) -> Fault:
        """Say why two of these have one memory."""
        given = set(members)
        return _blame(c for c in self._columns(given) if len(given & c.members.keys()) > 1)

    def sharers(self, member: int) -> list[int]:
        """Return others whose frames are sure to share its block, for as long as they live."""
        columns = (column for column in self._columns([member]) if column.is_untouched)
        found = (pair for column in columns for pair in column.members.items())
        return [other for other, is_frame in found if is_frame and other != member]

    def _at(self, member: int, tag: int | None) -> set[Column]:
        by_tag = self.of.get(member, {})
        return {*by_tag.get(tag, ()), *by_tag.get(_ANY, ())}

    def _columns(self, members: Iterable[int]) -> set[Column]:
        return set().union(*(each for one in members for each in self.of.get(one, {}).values()))

    def _enter(self, member: int, tag: int | None, column: Column, is_frame: bool) -> None:
        self.of.setdefault(member, {}).setdefault(tag, set()).add(column)
        column.members[member] = is_frame or column.members.get(member, False)

    def _leave(self, member: int) -> None:
        for column in self._columns([member]) if member in self.of else ():
            if column.members.pop(member, None) is not None:
                column.left = self.time


def _blame(columns: Iterable[Column]) -> Fault:
    return tuple(sorted(column.cause for column in columns if column.is_shared)[:1])
