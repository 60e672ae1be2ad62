"""Outputs that share an object with an argument, as when a task returns its own parameter.

Line by line, a change to the shared object shows on both sides. Here the two are copies. That is
harmless until one of them changes while the script still has both, and then it is an error.

Only the worker can tell that something is shared, so each call *lends* its mutable arguments until
its report is in. A report of sharing makes a *link*, which is checked when the result is synced,
and again at each barrier and at the end.
"""

import array
import re
import weakref
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

from tessel.script.containers import ATOMS
from tessel.script.future import Future, set_loan, set_value
from tessel.script.kept import Keeper, Kept
from tessel.script.link import Link as Line
from tessel.script.plan import is_fixed, unwrap
from tessel.script.sites import Site
from tessel.values.codec import fingerprint
from tessel.values.errors import TaskMisuse
from tessel.values.kinds import parameter_name
from tessel.values.members import mutable_objects
from tessel.values.report import Shared

if TYPE_CHECKING:
    from tessel.script.waits import Waiter

#: Gives an object, or None once the script has let go of it.
Handle = Callable[[], Any]
_FIRST_PRUNE = 64
_FRESH = True, False  # A result that was just fetched cannot have changed.


def _gone() -> None:
    return None


class Loan:
    """The arguments of one call, or of a run of calls from one site with the same ones."""

    __slots__ = ("arguments", "keywords", "results", "site", "tickets", "written")

    def __init__(self, site: Site, arguments: list[Handle], keywords: tuple[str, ...]) -> None:
        self.site, self.arguments, self.keywords = site, arguments, keywords
        self.tickets = array.array("q")  #: Only of calls that write.
        self.results: list[Handle] = []  #: Only of a call that has several.
        self.written: list[Handle] = []

    def is_for(self, values: tuple[Any, ...]) -> bool:
        if self.results or len(self.arguments) != len(values):
            return False
        for handle, value in zip(self.arguments, values):  # noqa: B905
            if handle is _gone:
                if type(value) not in ATOMS and not is_fixed(value):
                    return False
            elif handle() is not value:
                return False
        return True

    def find(self, shared: Shared) -> Handle:
        """Return the other side of what a worker reported."""
        outputs = [*(self.results or [_gone]), *self.written]
        if shared.partner is not None and shared.partner < len(outputs):
            return outputs[shared.partner]
        count = len(self.arguments) - len(self.keywords)
        names = [parameter_name(self.site.function, position) for position in range(count)]
        for name, argument in zip([*names, *self.keywords], self.arguments, strict=True):
            if name == shared.parameter:
                return argument
        if found := re.fullmatch(r"the global `(\w+)`", shared.parameter):
            value = getattr(self.site.function, "__globals__", {}).get(found[1])
            return lambda: value
        return _gone


class Link(NamedTuple):
    holder: Handle
    source: Handle
    shared: Shared
    site: Site
    version: int  #: A future with a version up to this one has not been written since the call.
    may_lack: bool = False  #: The holder may have copied the object, or replaced it.


class Aliases:
    def __init__(self, line: Line, waiter: "Waiter") -> None:
        #: Site and sharing, by ticket. Filled on the link's thread.
        self.reported: dict[int, tuple[Site, list[Shared]]] = {}
        self.offers: set[int] = set()  #: Those whose sharing is with an accumulator's log.
        self._line, self._waiter = line, waiter
        self._keeper = Keeper(waiter.objects.references_to)
        #: Loans to look at once settled: with a result that a task went on to use, or with None.
        self._due: list[tuple[Loan, Handle | None, int]] = []
        self._latest: dict[tuple[Site, int], Loan] = {}  # By the id of the first written object.
        self._links: list[Link] = []
        self._prune_at = _FIRST_PRUNE
        self._checking = False
        self._read: set[int] = set()  # Versions of the results among those due.
        #: Fingerprints of the objects inside a value, by its id, while the script is not running.
        self.contents: dict[int, tuple[object, set[int], Iterator[int]]] = {}

    def lend(
        self, site: Site, values: tuple[Any, ...], keywords: Any, written: Any, ticket: int
    ) -> Loan:
        """Note a call's arguments. `written` has one object for each output after the results."""
        key = site, id(written[0]) if written else 0
        loan = self._latest.get(key)
        if loan is None or not loan.is_for(values):
            loan = self._latest[key] = Loan(site, list(map(self._handle, values)), tuple(keywords))
        if written:
            loan.tickets.append(ticket)
            if not loan.written:
                loan.written = list(map(self._handle, written))
                self._add_due(loan, None, 0)
        return loan

    def lend_results(self, loan: Loan, results: tuple[Future, ...]) -> None:
        loan.results = list(map(weakref.ref, results))
        for result in results:
            set_loan(result, loan)

    def note_write(self, result: Future) -> None:
        """A task is about to get a result to write. It is kept, in case an argument changes too."""
        loan = result._tessel_loan
        set_loan(result, None)
        if any(handle() is not None for handle in (*loan.arguments, *loan.results)):
            self._add_due(loan, lambda: result, result._tessel_version)

    def note_read(self, result: Future) -> None:
        if (version := result._tessel_version) not in self._read:
            self._read.add(version)
            self._add_due(result._tessel_loan, weakref.ref(result), version)

    def on_sync(self, result: Future, version: int, loan: Loan | None) -> None:
        """A result that is known to share something has been fetched."""
        self._line.wait(version)
        if not (found := self._sharing_of(version)):
            return
        site, sharing = found
        loan = loan or Loan(site, [], ())
        for shared in sharing:
            source = loan.find(shared)
            if shared.whole and source() is not None:
                set_value(result, source())
            elif not self._is_intact(
                link := Link(self._handle(result), source, shared, site, version), _FRESH
            ):
                raise _refusal(link)
            else:
                self._links.append(link)
        if len(self._links) > self._prune_at:
            self._prune()

    def check(self) -> None:
        """Raise if a shared object has changed. Every task must have settled."""
        self._prune()
        links, self._links = self._links, []
        # When a site stores something in an object again, what it stored before may have gone.
        newest = {(id(link.holder()), link.site, link.shared.parameter): link for link in links}
        named = [self._named(link) for link in links]
        for link, sides in zip(links, named, strict=True):
            is_newest = newest.get((id(link.holder()), link.site, link.shared.parameter)) is link
            if not self._is_intact(link if is_newest else link._replace(may_lack=True), sides):
                raise _refusal(link)
        self._links += links
        self.contents.clear()

    def _handle(self, value: Any) -> Handle:
        value = unwrap(value)
        if type(value) is Future:
            return weakref.ref(value)
        return _gone if is_fixed(value) and type(value) is not tuple else self._keeper.keep(value)

    def _add_due(self, loan: Loan, result: Handle | None, version: int) -> None:
        self._due.append((loan, result, version))
        if len(self._due) > self._prune_at:
            self._prune()

    def _prune(self) -> None:
        """Turn settled loans into links, and forget those of which one side has gone."""
        settled, due = self._line.settled, self._due
        self._due, self._latest, self._read = [], {}, set()
        for loan, result, version in due:
            if result is not None and result() is None:
                continue
            if (version or loan.tickets[-1]) < settled:
                self._links += self._links_of(loan, result, version)
            elif sum(handle() is not None for handle in loan.arguments) + bool(version) > 1:
                self._due.append((loan, result, version))
                self._read.add(version)
                if result is None:
                    self._latest[loan.site, id(loan.written[0]())] = loan
        self._links = [link for link in self._links if not _has_lapsed(link)]
        self._prune_at = _FIRST_PRUNE + 2 * (len(self._due) + len(self._links))

    def _links_of(self, loan: Loan, result: Handle | None, version: int) -> Iterator[Link]:
        if not self.reported:
            return
        if result is not None:
            for shared in (self._sharing_of(version) or (None, []))[1]:
                yield Link(result, loan.find(shared), shared, loan.site, version)
            return
        first_written, seen = len(loan.results) or 1, set()
        for ticket in loan.tickets:
            for shared in self.reported.get(ticket, (None, []))[1]:
                if (
                    0 <= shared.output - first_written < len(loan.written)
                    and repr(shared) not in seen
                ):
                    seen.add(repr(shared))
                    holder = loan.written[shared.output - first_written]
                    yield Link(
                        holder, loan.find(shared), shared, loan.site, ticket, ticket in self.offers
                    )

    def _sharing_of(self, version: int) -> tuple[Site, list[Shared]] | None:
        for ticket in range(version - 1, max(0, version - 1024), -1):
            if ticket in self.reported:
                site, sharing = self.reported[ticket]
                output = version - ticket - 1
                mirrored = [_mirror(shared) for shared in sharing if shared.partner == output]
                return site, [shared for shared in sharing if shared.output == output] + mirrored
        return None

    def _is_intact(self, link: Link, named: tuple[bool, ...]) -> bool:
        """A change on one side matters if the script still has the other."""
        if _has_lapsed(link) or self._checking:
            return True
        holder_named, source_named = named
        ours, theirs = list(zip(*link.shared.parts, strict=True)) or [
            (),
            (link.shared.fingerprint,),
        ]
        self._checking = True  # Syncing one side must not check the other in turn.
        try:
            if unwrap(link.holder()) is unwrap(link.source()):
                return True
            if link.may_lack and not self._holds(link.holder(), ours, link.version):
                return True
            if source_named and not self._holds(link.holder(), ours, link.version):
                return False
            return not holder_named or self._holds(link.source(), theirs, link.version)
        finally:
            self._checking = False

    def _named(self, link: Link) -> tuple[bool, ...]:
        sides = link.holder, link.source
        return tuple(not isinstance(side, Kept) or self._keeper.is_named(side) for side in sides)

    def _holds(self, side: Any, fingerprints: tuple[int, ...], version: int) -> bool:
        if type(side) is Future and side._tessel_version and side._tessel_version <= version:
            return True
        if id(side) not in self.contents:
            parts = mutable_objects([self._waiter.sync(side, paths=False)])
            self.contents[id(side)] = side, set(), map(fingerprint, parts)
        _, found, rest = self.contents[id(side)]
        while not found.issuperset(fingerprints) and (more := next(rest, None)) is not None:
            found.add(more)
        return found.issuperset(fingerprints)


def _mirror(shared: Shared) -> Shared:
    parts = [(second, first) for first, second in shared.parts]
    return shared._replace(
        output=shared.partner or 0, partner=shared.output, parts=parts, whole=False
    )


def _has_lapsed(link: Link) -> bool:
    return link.holder() is None or link.source() is None


def _refusal(link: Link) -> TaskMisuse:
    name = link.shared.parameter
    error = TaskMisuse(
        f"{link.site.name} returned or stored an object that {name if ' ' in name else f'`{name}`'}"
        " also holds, and one of the two has changed it since. Line by line the change would show"
        " in both, but here they are copies. Have the task return or store a copy (`x.copy()`)"
    )
    error.add_note(f"The task {link.site.name} was called here:\n{link.site}")
    return error
