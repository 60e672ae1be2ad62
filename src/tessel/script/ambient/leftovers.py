"""Tasks that change a setting, which line by line stays changed after them.

A worker sees each such change, and undoes it. A library reads its settings unseen, so the script
must have taken the change on before it goes further. A call that may make one therefore waits,
until one has shown that there is nothing left to change, from the state that the script is in.

Calls that set a library up for themselves alone, or seed it, are *deferred*: the script takes on
what the last one left, when it syncs that or comes to need it. If any other call changes a setting,
and another process reads that, the job stops, and its next run waits for that task.
"""

import functools
import sys
from collections import Counter
from collections.abc import Callable
from typing import Any

from tessel.ambient import data, guest, libraries, state
from tessel.ambient.installed import packages, places, purposes, readers, settings
from tessel.client.link import Link
from tessel.protocol.work import TRIED_CALLS
from tessel.script.ambient.figures import Submit
from tessel.script.ambient.foresight import Change, Sight
from tessel.script.ambient.installed import draws, history
from tessel.script.ambient.installed.hooks import for_statement
from tessel.script.ambient.names import last, text_with
from tessel.script.printing.output import Output
from tessel.script.residue.judge import home_note
from tessel.usercode.sites import Site, Sites
from tessel.values import codec, hooks
from tessel.values.errors import AGAIN, Unfit

_FIX = "Make the change in the script, or in a `with` block in the task"
_TABLES = (
    *("printing", "context", "decimal", "errors", "warnings", "locale", "rounding"),
    *("pandas", "xarray", "matplotlib", "zarr", "mimetypes", data.NAME, *libraries.REGISTRIES),
)


class Leftovers:
    def __init__(self, link: Link, output: Output, sites: Sites) -> None:
        self._link, self._output, self._sites = link, output, sites
        self._foreseen: dict[int, list[Change]] = {}  # By site.
        self._waited = sys.maxsize  # From this ticket on.
        self._ticket, self._is_quiet = 0, False  # Of the latest call that may leave something.
        self._left: list[Callable[[], object]] = []
        self._quiet: set[tuple[object, int]] = set()  # Changes, with digests of states.
        self._restless: set[object] = set()  # Changes that depend on a task's arguments.
        self._own: dict[int, set[str]] = {}  # By site, the packages for which it is deferred.
        self.deferred = range(0)  #: The versions of the last such call, until it is taken on.
        self._sets_up: Site | None = None  # Its site, unless such calls have only seeded.
        self._notes: dict[str, bytes] = {}
        self._unread: dict[str, tuple[readers.Place, str, int]] = {}  # With a name, and a site.
        self._signs: dict[str, dict[places.Path, str]] = {}  # Of what tasks have left, by that key.
        self._early_reads: dict[str, str] = {}
        output.notices |= {"changed": self._hear_of_change, "read": self._hear_of_read}
        output.notices["readable"] = self._hear_of_reader
        output.notices["leftovers"] = self._hear_of_tables
        output.notices["settings"] = self._hear_of_settings
        output.notices["seeded"] = self._hear_of_seeding
        draws.catch_up, draws.refuse, draws.before_call = self.catch_up, self._refuse, None

    def way(self, submit: Submit, site: Site, sight: Sight) -> Submit:
        """Return the function that submits a site's calls."""
        must_wait = self._link.has_earlier_note(_wait_note(site))
        if not (sight.changes or sight.seeders or must_wait):
            return submit
        self._foreseen[site.number] = changes = sight.changes
        wanted = {each.watch for each in changes} - {""}
        if not state.watched.issuperset(wanted):
            state.watched.update(wanted)
            hooks.state_changed()
        seeded = {_expect_seeding(site, *each) for each in sight.seeders.items()}
        self._own[site.number] = seeded | {each.own for each in changes} - {""}
        if seeded:
            self._output.watch_prints()
        key = getattr(site.function, "__code__", site), *changes
        self._restless.update([key] * must_wait)
        site.after_call = functools.partial(self._after_call, site, key, seeded)

        def submit_and_note(args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[int, Any, bool]:
            self._is_quiet = (key, state.current().digest) in self._quiet
            is_deferred = key not in self._restless and all(each.own for each in changes)
            self._ticket = self._link.next_ticket  # A quick task may settle before this returns.
            self._waited = sys.maxsize if self._is_quiet or is_deferred else self._ticket
            try:
                return submit(args, kwargs)
            except BaseException:
                self._waited = sys.maxsize
                raise

        return submit_and_note

    def catch_up(self) -> None:
        """Take on what deferred calls have left."""
        if (self.deferred or draws.stale) and not self._output.is_replaying():
            self._output.drain()
            self._take_on()

    def after_sync(self, newest: int) -> None:
        """`newest` is the last of the versions that the script has got, if it is known."""
        is_due = newest in self.deferred or self._link.settled >= self._link.next_ticket
        own = self._own[self._sets_up.number] if self._sets_up else ()
        if is_due and all(map(sys.modules.__contains__, own)):
            self.catch_up()
        draws.look()

    def look(self) -> bool:
        """Object, and say so, if the script has read what a task has changed on the side."""
        for key, (place, *_) in [*self._unread.items()]:
            if (names := readers.have_run(place)) and not self._has_same(key):
                self._object_to_read(key, names[0], "the script")
                return True
        return False

    def keep_notes(self) -> None:
        """An objection is about to be raised."""
        while self._notes:
            self._link.note(*self._notes.popitem())

    def keep_home(self, problem: str, package: str, sites: list[int]) -> None:
        """Stop the job, and have its next run keep these sites' calls in the script."""
        for site in sites:
            self._notes[home_note(self._sites.by_number[site])] = package.encode()
        again = f"Or run {AGAIN}, and those tasks will run in the script"
        self._output.object_to(Unfit(f"{problem}. {again}", sites), sites[0])

    def _after_call(self, site: Site, key: object, seeded: set[str]) -> None:
        changes = self._foreseen[site.number]
        for package in seeded:
            draws.after_call(package, site.number)
        if self._waited != self._ticket:
            if seeded or not self._is_quiet:
                self.deferred = range(self._ticket, self._link.next_ticket)
                draws.before_call = self._before_call
            self._sets_up = site if changes and not self._is_quiet else self._sets_up
            return
        try:
            self._output.drain()
        finally:
            self._waited = sys.maxsize
        # Of several changes, the last may put back what was there.
        is_sure = self._left or (len(changes) == 1 and changes[0].is_sure)
        if is_sure and any(each.varies for each in changes):
            self._restless.add(key)
        if self._left or key in self._restless:
            site.advise_if_repeated(f"calls of {site.name} wait, as they change a setting. {_FIX}.")
        self._take_on()
        if key not in self._restless:
            self._quiet.add((key, state.current().digest))

    def _before_call(self, site: Site) -> None:
        draws.learn()
        draws.look()
        if (latest := self._sets_up) is not None and latest.function is not site.function:
            self.catch_up()
            news = f"calls wait for {latest.name}, which changes a setting. {_FIX}."
            latest.advise_if_repeated(news)
            changes = self._foreseen[latest.number]
            if not any(each.varies for each in changes):
                key = getattr(latest.function, "__code__", latest), *changes
                self._quiet.add((key, state.current().digest))

    def _take_on(self) -> None:
        self.deferred, self._sets_up = range(0), None
        draws.take_on(self._left)

    def _hear_of_tables(self, encoded: bytes, places: Any = (), firsts: Any = ()) -> None:
        """`places` has each change's table and name. `firsts` are paths that had held None."""

        def take_on() -> None:
            state.EVERYTHING.apply(codec.decode(encoded)[0])
            hooks.state_changed()

        names = [n if t == data.NAME else f"{n} ({t})" for t, n in places if t in _TABLES]
        # They are a lazy start, unless the task calls a setter of that module.
        called = {
            each.watch.rpartition(".")[0] for each in self._foreseen.get(self._output.site, ())
        }
        names += [".".join(path) for path in firsts if guest.SETTER + path[0] in called]
        self._hear(take_on, names)

    def _hear_of_settings(self, encoded: bytes, names: list[str]) -> None:
        """Nothing is encoded if the first of them cannot travel."""
        site = self._sites.by_number[self._output.site]
        if encoded:
            self._hear(lambda: settings.take_on(codec.decode(encoded)[0]), names)
        elif self._others(names):
            self._notes[home_note(site)] = names[0].partition(".")[0].encode()
            problem = (
                f"a task leaves {names[0]} changed, to a value that cannot be sent. {_FIX}. Or run"
                f" {AGAIN}, and that task will run in the script"
            )
            self._output.object_once(Unfit(problem), site.number)

    def _has_same(self, key: str) -> bool:
        """A lazy start comes to the same in the script."""
        signs = [*self._signs[key].items()]
        return all(sign and sign == readers.sign_at(path) for path, sign in signs)

    def _hear_of_change(self, fields: Any, path: places.Path, sign: str, is_callable: bool) -> None:
        place = readers.Place(*fields)
        signs = self._signs.setdefault(place.key, {})
        signs[path] = sign * (signs.get(path, sign) == sign)
        if place.key in self._unread:
            return
        self._unread[place.key] = place, places.describe(path), (site := self._output.site)
        state.watched.add(place.watched_name)
        hooks.state_changed()
        self._output.watch_prints()
        text = text_with(self._sites.by_number[site].file)
        asked = {last(text.imports.get(e, e)) for e in purposes.asked_for(place.name, text.nodes)}
        if not is_callable and (text.spells(place.name) or asked.intersection(place.owners)):
            self._object_to_read(place.key, "its own code", "the script")
        if function := self._early_reads.pop(place.key, ""):
            self._object_to_read(place.key, function, "another task")
        self.look()

    def _hear_of_reader(self, key: str, names: list[str]) -> None:
        """Calls that were made before the change was known are not watched, and few are tried."""
        counts, later, sites = Counter[object](), set(), self._sites.by_number
        for number, ticket in [*history.last_calls.items()]:
            counts[sites[number].callee] += history.counts[number]
            if ticket > self._output.ticket:
                later.add(sites[number].callee)
        site = sites[self._output.site]
        if any(counts[each] > TRIED_CALLS for each in later - {site.callee}):
            for name in (each for each in names if text_with(site.file).spells(last(each))):
                self._object_to_read(key, name, "perhaps another task")

    def _hear_of_read(self, key: str, function: str, is_own: bool) -> None:
        """It `is_own` if an earlier task of the same worker has changed the place."""
        if key not in self._signs:  # That one comes later in the program.
            self._early_reads.update({key: function} if is_own else {})
        elif not (is_own and all(self._signs[key].values())):
            self._object_to_read(key, function, "another task")

    def _object_to_read(self, key: str, function: str, reader: str) -> None:
        if found := self._unread.pop(key, None):
            place, text, site = found
            # To wait would not do, since a done call has not told what it left.
            package = place.module.partition(".")[0]
            self._notes[home_note(self._sites.by_number[site])] = package.encode()
            problem = (
                f"a task leaves the setting {text} changed, and {reader} reads it, in {function}."
                f" {_FIX}. Or run {AGAIN}, and that task will run in the script"
            )
            self._output.object_once(Unfit(problem, [site]), site)

    def _hear(self, take_on: Callable[[], None], names: list[str]) -> None:
        others = self._others(names)
        if self._output.ticket >= self._waited or (self._own.get(self._output.site) and not others):
            self._left.append(take_on)
        elif others:
            self._refuse(
                f"a task leaves the setting {others[0]} changed. {_FIX}", self._output.site
            )

    def _others(self, names: list[str]) -> list[str]:
        own = packages.used_by(self._own.get(self._output.site, ()))
        return [name for name in names if name.partition(".")[0] not in own]

    def _hear_of_seeding(self, package: str, step: bytes, moves: Any) -> None:
        draws.hear(step, moves)
        if package not in self._own.get(site := self._output.site, ()):
            if self._output.ticket < self._waited:
                problem = f"a task seeds a generator of {package} by a name that hides that"
                self._refuse(f"{problem}. Call the library's function by its own name", site)
            draws.after_call(package, site)

    def _refuse(self, problem: str, site: int) -> None:
        self._notes[_wait_note(self._sites.by_number[site])] = b"1"
        again = f"Or run {AGAIN}, and that task's calls will wait"
        (error := Unfit(f"{problem}. {again}", [site])).is_noted = True
        self._output.object_once(error, site)


def _wait_note(site: Site) -> str:
    return f"leftovers.wait {site.key}"


def _expect_seeding(site: Site, name: str, is_certain: bool) -> str:
    """Return the package. If the script has seeded it, the first call runs there in any case."""
    package, known = packages.of(function := data.find(name)[1]), [*history.seeded.values()]
    if not any(each.package == package for each in known):
        draws.find_generator(for_statement(function, None, f"{site.file}:{site.line}"))
    found = (each for each in history.seeded.values() if each.package == package)
    draws.seed_first.setdefault(site.number, []).extend(
        e for e in found if e.is_probe and is_certain
    )
    return package
