"""A library's table of constants inside written objects, as climlab's orbit is in all its models.

Whatever a written object holds counts as written, so objects that share a table would wait for each
other, and so would each line that builds a further one. A function's first call with such a table
is therefore waited for. If it leaves the table as it was, later objects only *borrow* it: a task of
Tessel's gets the table as a read argument, and stores it in the object. From there on it is a copy
like any other, which `objects.sharing` follows: a sync puts the script's own back, and a task that
changes it is refused.
"""

from collections.abc import Callable
from typing import Any

from tessel.ambient.installed import places, settings
from tessel.objects.renaming.objects import Objects
from tessel.objects.renaming.plan import Plan, Replan
from tessel.usercode.sites import Site
from tessel.values import builtin, codec
from tessel.values.members import all_objects, stop_at_pending
from tessel.values.nodes import ATOMS

Table = dict[Any, Any]
#: Call it before a call, when the script has changed a library.
after_change: Callable[[], None] = lambda: None  # noqa: E731


class NeedsLoan(Replan):
    def __init__(self, borrower: object, tables: list[Table]) -> None:
        self.borrower, self.tables = borrower, tables


class LibraryTables:
    def __init__(self, objects: Objects, release: Callable[[list[object]], None]) -> None:
        global after_change
        self._objects, self._release, after_change = objects, release, self._recall_changed
        self.loans = 0  #: How many tasks have made one.
        #: By a table's id and a function's code: the table's bytes before that one's first call.
        self._firsts: dict[tuple[int, object], bytes] = {}
        self._is_left_alone: dict[tuple[int, object], bool] = {}
        self._lent: dict[int, tuple[Table, bytes]] = {}

    def review(self, plan: Plan, site: Site) -> bool:
        """Return whether a call that is about to be made has to be waited for."""
        code, must_wait = getattr(site.function, "__code__", None), False
        for output in plan.outputs if code and settings.watched else ():
            members = output[1] if type(output) is tuple else None
            tables = [each for each in (members or [])[1:] if _is_table(each)]
            for table in tables:
                key, now = (id(table), code), codec.dumps(table)
                if key in self._firsts:
                    self._is_left_alone.setdefault(key, self._firsts[key] == now)
                else:
                    self._firsts[key], must_wait = now, True
            tables = [table for table in tables if self._is_left_alone.get((id(table), code))]
            if members and tables and len(plan.items) == len(plan.outputs):
                raise NeedsLoan(members[0], tables)
        return must_wait

    def lend(self, need: NeedsLoan, site: Site, submit: Callable[..., tuple[Any, ...]]) -> bool:
        """`submit` makes a call of `builtin.put_in`. Return whether that has to be waited for."""
        borrower, tables = need.borrower, need.tables
        stand_ins = [table.copy() for table in tables]
        objects = all_objects([borrower], stop_at_pending)
        is_swapped = not any(map(_is_librarys_holder, objects))
        try:
            if is_swapped:
                builtin.replace_among(objects, tables, stand_ins)
                left = set(map(id, all_objects([borrower], stop_at_pending)))
                if left.isdisjoint(map(id, tables)):
                    must_wait: bool = submit((borrower, stand_ins, tables), {})[-1]
                    self._lent |= {id(table): (table, codec.dumps(table)) for table in tables}
                    self.loans, is_swapped = self.loans + 1, False
                    return must_wait
        finally:
            if is_swapped:
                builtin.replace_among(objects, stand_ins, tables)
        code = getattr(site.function, "__code__", None)
        self._is_left_alone |= {(id(table), code): False for table in tables}
        return False

    def _recall_changed(self) -> None:
        """No further task may use a copy of a table that the script has changed."""
        lent = self._lent.values()
        if not all(_is_table(table) and codec.dumps(table) == old for table, old in lent):
            self._release([held.instance for held in self._objects.held.values()])
            self._lent.clear()


def _is_table(item: object) -> bool:
    if type(item) is not dict or not item or not (path := settings.path_of(item)):
        return False
    return places.is_public(path) and ATOMS.issuperset(map(type, (*item, *item.values())))


def _is_librarys_holder(item: object) -> bool:
    """Say whether this is a library's own object that may hold a table. It must get no stand-in."""
    return type(item) is not tuple and bool(settings.path_of(item)) and not _is_table(item)
