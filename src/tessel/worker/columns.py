"""A worker's part of `objects.sharing.frames`."""

from typing import Any

from tessel.objects.sharing.raw_arrays import has_locked_view, is_locked, spare_references
from tessel.values.members import parts_of
from tessel.values.outlines import is_same, outline


class RawUses:
    """What one task does that could tell a shared column from a copy."""

    def __init__(self) -> None:
        self.may_write = self.has_compared = False
        self._before: dict[Any, dict[int, int]] = {}  # By a block's `refs`: counts by id.
        self._watched: dict[int, tuple[Any, object]] = {}

    def hand_out(self, block: Any) -> None:
        if self.may_write and block.refs not in self._before:
            self._before[block.refs] = {id(raw): n for raw, n in spare_references(block.refs)}

    def before_write(self, refs: Any) -> bool:
        if not self.may_write:
            return False
        before = self._before.get(refs)
        for raw, count in spare_references(refs) if before or has_locked_view(refs) else ():
            # The decoder holds arrays too, but none that pandas has made read-only.
            if count > 0 and (is_locked(raw) or (before and count > before.get(id(raw), 0))):
                self.before_raw_write(raw)
        return False

    def before_raw_write(self, column: Any) -> None:
        for part in parts_of(column) if self.may_write else ():
            if id(part) not in self._watched:
                self._watched[id(part)] = part, outline(part)

    def found_apart(self, first: Any, second: Any) -> None:
        self.has_compared = True

    def take(self) -> tuple[bool, bool]:
        """Say whether a raw array has changed, and whether memory was found to be apart."""
        watched, has_compared = self._watched.values(), self.has_compared
        self._before, self._watched, self.may_write, self.has_compared = {}, {}, False, False
        return any(not is_same(old, outline(raw), raw) for raw, old in watched), has_compared
