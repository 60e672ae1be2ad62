"""A library's table of constants inside written objects, as climlab's orbit is in all its models.

Whatever a written object holds counts as written, so objects that share a table wait for each
other, and so does each line that builds a further one. The objects of a `stateless` task only
*borrow* it: a task of Tessel's gets the table as a read argument, and stores it in the object. From
there on it is a copy like any other, which `objects.sharing` follows. A sync puts the script's own
back, and a task that changes it is refused.

Without the declaration, that refusal would stop scripts that are right when they wait. See
journal/library-tables.md.
"""

from collections.abc import Callable
from typing import Any, TypeGuard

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
        self._refused: set[int] = set()  # The ids of tables that an object could not do without.
        self._first_holders: dict[int, int] = {}  # By id, as the tables are.
        self._lent: dict[int, tuple[Table, bytes]] = {}

    def review(self, plan: Plan, site: Site, *, is_stateless: bool) -> None:
        """Come before a call is submitted."""
        for output in plan.outputs if settings.watched else ():
            members = output[1] if type(output) is tuple else None
            found = filter(_is_table, (members or [])[1:])
            tables = [table for table in found if id(table) not in self._refused]
            if not (members and tables):
                continue
            if is_stateless and len(plan.items) == len(plan.outputs):  # No two share a version.
                raise NeedsLoan(members[0], tables)
            if self._first_holders.setdefault(id(tables[0]), id(members[0])) != id(members[0]):
                _advise(site, tables[0])

    def lend(self, need: NeedsLoan, submit: Callable[..., tuple[Any, ...]]) -> bool:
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
        self._refused.update(map(id, tables))
        return False

    def _recall_changed(self) -> None:
        """No further task may use a copy of a table that the script has changed."""
        lent = self._lent.values()
        if not all(_is_table(table) and codec.dumps(table) == old for table, old in lent):
            self._release([held.instance for held in self._objects.held.values()])
            self._lent.clear()


def _advise(site: Site, table: Table) -> None:
    name = ".".join(map(str, settings.path_of(table)))
    site.advise_if_repeated(
        f"calls of {site.name} wait for each other, since the objects that they write all hold"
        f" {name}. Give each its own copy, or if no call changes what a library keeps, say so with"
        " @task(stateless=True)."
    )


def _is_table(item: object) -> TypeGuard[Table]:
    if type(item) is not dict or not item or not (path := settings.path_of(item)):
        return False
    return places.is_public(path) and ATOMS.issuperset(map(type, (*item, *item.values())))


def _is_librarys_holder(item: object) -> bool:
    """Say whether this is a library's own object, which must get no stand-in."""
    return type(item) is not tuple and bool(settings.path_of(item)) and not _is_table(item)
