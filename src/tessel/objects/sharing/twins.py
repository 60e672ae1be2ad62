"""Finding *twins*: objects that a call gets as copies, though line by line they are one.

They come from a result and the argument of which it holds a part, or from two such results.
"""

from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import NamedTuple

from tessel.objects.sharing.originals import Copy, Fault, Form
from tessel.values import arrays
from tessel.values.joins import Joins, Spot
from tessel.values.report import View
from tessel.values.windows import Extent, nested, outer_extent, phantom


class Given(NamedTuple):
    """One of a call's objects."""

    spot: Spot
    name: Hashable  #: Equal for those that are the very same object line by line.
    root: Hashable  #: What it is, or is a view of.
    view: View
    copy: Copy | None = None
    form: Form | None = None

    @classmethod
    def of(cls, spot: Spot, copy: Copy, form: Form) -> "Given":
        root, view = form.original.anchor or (form.original, None)
        return cls(spot, copy.name_of(form), root, nested(view, form.view), copy, form)

    @property
    def side(self) -> Hashable:
        """Objects on one side are to each other as they are line by line."""
        return self.spot[0] and (self.spot[0], self.copy)


class Twins:
    def __init__(self, objects: Iterable[Given]) -> None:
        self.joins = Joins()
        self.causes: Fault = ()  #: The calls behind one pair, if there is any.
        self.unjoinable: Fault = ()  #: Those behind a pair that no worker can make one.
        families: dict[Hashable, list[Given]] = defaultdict(list)
        for each in objects:
            families[each.root].append(each)
        for family in filter(_are_apart, families.values()):
            self._add_same(family)
            if any(each.view == () for each in family):
                self._add_dicts(family)
            elif any(each.view for each in family):
                self._add_overlaps(family)
        self.joins.same.sort()
        self.joins.overlaps.sort()
        self.joins.dicts.sort()

    def _add_same(self, family: list[Given]) -> None:
        by_name: dict[Hashable, dict[Hashable, Spot]] = defaultdict(dict)
        for each in family:
            by_name[each.name].setdefault(each.side, each.spot)
        for sides in by_name.values():
            if len(spots := sorted(set(sides.values()))) > 1:
                self.joins.same.append(spots)
                self.causes = self.causes or _causes(family)

    def _add_dicts(self, family: list[Given]) -> None:
        """An unknown view may be an object's `__dict__`. A worker refuses any other."""
        owners = [each.spot for each in family if each.view is None]
        views = sorted(each.spot for each in family if each.view == ())
        if len({each.name for each in family}) == 1:
            return
        self.causes = _causes(family)
        if any(each.view or (each.form and each.form.original.is_table) for each in family):
            self.unjoinable = self.causes
        elif owners:
            self.joins.dicts += ((min(owners), view) for view in views)
        else:
            self.joins.dicts += ((views[0], view) for view in views[1:])

    def _add_overlaps(self, family: list[Given]) -> None:
        whole = outer_extent(next(each.view for each in family if each.view))
        extents: list[Extent] = []
        for each in family:
            view = each.view and nested((*whole[1:3], 0, *whole[1:3], each.view[5]), each.view)
            if view == ():
                self.unjoinable = self.causes = _causes(family)
                return
            extents.append(view[2:] if view else whole)
        for part in arrays.overlapping([*map(phantom, extents)]):
            members = [family[at] for at in part]
            if _are_apart(members) and len({each.name for each in members}) > 1:
                self.joins.overlaps.append(sorted({(family[at].spot, extents[at]) for at in part}))
                self.causes = self.causes or _causes(members)


def _are_apart(objects: list[Given]) -> bool:
    return len({each.spot for each in objects}) > 1 and len({each.side for each in objects}) > 1


def _causes(objects: list[Given]) -> Fault:
    return next(e.form.blame(e.copy, None) for e in objects if e.spot[0] and e.form and e.copy)
