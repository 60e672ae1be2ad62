"""Keeping program order by waiting, where a check would come too late.

Tasks use what the script got from `mkdtemp` and its like in place. So a call, or a use by the
script, waits for the earlier calls that can name an overlapping path, unless both only read. And a
folder is not removed or write-protected while a task may have yet to write in it.
"""

import os
import re
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from pathlib import PosixPath
from typing import Any, NamedTuple, TypeVar

from tessel.script.files.hooks import unwatched
from tessel.script.files.merge import open_paths
from tessel.script.files.names import parents
from tessel.script.files.table import Table
from tessel.script.files.temporaries import Temporaries
from tessel.script.files.undeclared.reach import reach_of
from tessel.script.future import Future, pending_version
from tessel.script.link import Link
from tessel.script.modes import Shape
from tessel.values.untracked import is_untracked

_FIRST_SWEEP, _MAX_PATH = 4096, 4096
_MAX_HANDED_ON, _MAX_RESULTS = 16, 65536
_NUMBERING = re.compile(r"\d.*")
Submitted = TypeVar("Submitted", bound=tuple[Any, ...])  #: Its first item is the ticket.


class _Use(NamedTuple):
    changes: bool
    #: Otherwise it is checked like any other, as it is if the call declares a path beside it.
    is_in_place: bool
    #: Otherwise the call only takes the result of one that wrote there, which may be the path.
    is_named: bool = True


class _Users:
    """The latest call to use each path, and to use anything in it, in each way."""

    def __init__(self, link: Link) -> None:
        self._link, self._sweep_at = link, _FIRST_SWEEP
        self.at: dict[str, dict[_Use, int]] = {}
        self.inside: dict[str, dict[_Use, int]] = {}

    def add(self, steps: list[str], use: _Use, ticket: int) -> None:
        """`steps` are a path and its folders."""
        self.at[steps[0]] = self.at.get(steps[0], {}) | {use: ticket}
        for folder in steps[1:]:
            self.inside[folder] = self.inside.get(folder, {}) | {use: ticket}
        if len(self.at) > self._sweep_at:
            self.at, self.inside = self._unsettled(self.at), self._unsettled(self.inside)
            self._sweep_at = _FIRST_SWEEP + 2 * len(self.at)

    def last(self, steps: list[str], use: _Use, *, is_deep: bool, after: Iterable[int] = ()) -> int:
        """Return the last call that must end before a use, which follows the calls `after`."""
        found = [self.at.get(step, {}) for step in steps]
        writer = found[0].get(_Use(True, True), 0)  # It has followed all earlier users.
        since = writer if writer in after else 0
        found += [self.inside.get(steps[0], {})] if is_deep else ()
        tickets = (
            ticket
            for users in found
            for other, ticket in users.items()
            if (use.changes or other.changes) and (use.is_in_place or other.is_in_place)
        )
        return max((ticket for ticket in tickets if ticket > since), default=0)

    def _unsettled(self, users: dict[str, dict[_Use, int]]) -> dict[str, dict[_Use, int]]:
        settled = self._link.settled
        return {path: each for path, each in users.items() if max(each.values()) >= settled}


class Turns:
    def __init__(
        self,
        link: Link,
        table: Table,
        temporaries: Temporaries,
        sync: Callable[[list[object]], None],
    ) -> None:
        self._link, self._table, self._temporaries, self._sync = link, table, temporaries, sync
        self._users, self._fillers = _Users(link), _Users(link)
        self._given: deque[tuple[int, str]] = deque()  # To tasks that write; not in `_fillers` yet.
        # By ticket, oldest first: the paths that a call's result may name.
        self._handed_on: OrderedDict[int, list[list[str]]] = OrderedDict()
        self._last_unbound = 0  # Of the calls that write, and declare no output.
        # Of the other calls that write, by the words in their code.
        self._last_naming: dict[frozenset[str], int] = {}

    def taken_by(
        self, submit: Callable[[Any, Any], Submitted], function: object, shape: Shape
    ) -> Callable[[Any, Any], Submitted]:
        """Return a function that submits a call in its turn."""
        temporaries, declared = self._temporaries, {use.key for use in shape.paths}
        has_outputs = any("Write" in use.mode.value for use in shape.paths)
        changes: bool | None = None
        words: frozenset[str] = frozenset()

        def submit_in_turn(args: tuple[Any, ...], kwargs: dict[str, Any]) -> Submitted:
            nonlocal changes, words
            if changes is False and not temporaries.folders:
                return submit(args, kwargs)
            given = (*enumerate(args), *kwargs.items())
            others = [value for key, value in given if key not in declared]
            if changes is None:
                reach = reach_of([function, *others])
                changes, words = reach.changes, frozenset(reach.stems)
            if temporaries.folders:
                paths = [value for key, value in given if key in declared]
                submitted = self._submit(lambda: submit(args, kwargs), function, others, paths)
            else:
                submitted = submit(args, kwargs)
            if changes:
                self._note_filler(submitted[0], others, has_outputs=has_outputs)
                self._last_naming[words] = submitted[0]
            return submitted

        return submit_in_turn

    def before_use(self, path: str, changes: bool, is_deep: bool) -> int:
        """Return the last call that the script's use of a path must wait for, or 0."""
        steps = self._temporaries.steps_to(path) if self._users.at else ()
        return self._users.last(steps, _Use(changes, False), is_deep=is_deep) if steps else 0

    def last_to_fill(self, folder: str, *, is_own: bool) -> int:
        """Return the last call that may write in a folder. It `is_own` if this run changed it."""
        if self._temporaries.is_discarded_for_good(folder):
            return 0
        use = _Use(True, True)
        while self._given:
            ticket, text = self._given.popleft()
            if ticket >= self._link.settled and "\0" not in text:
                path = os.path.realpath(text)
                self._fillers.add([path, *parents(path)], use, ticket)
        last = self._fillers.last([folder, *parents(folder)], use, is_deep=True)
        names = (name := os.path.basename(folder)), _NUMBERING.sub("", name) or name
        naming = (
            at for words, at in self._last_naming.copy().items() if not words.isdisjoint(names)
        )
        return max(last, max([self._last_unbound, *naming]) * is_own)

    def _note_filler(self, ticket: int, arguments: list[Any], *, has_outputs: bool) -> None:
        if not has_outputs:
            self._last_unbound = ticket
        given, settled = self._given, self._link.settled
        while given and given[0][0] < settled:
            given.popleft()
        for each in arguments:
            if type(each) in (str, PosixPath) and 0 < len(text := str(each)) < _MAX_PATH:
                given.append((ticket, text))

    def _submit(
        self, submit: Callable[[], Submitted], function: object, others: list[Any], paths: list[Any]
    ) -> Submitted:
        reach = reach_of([function, *others])
        with unwatched:
            named = self._named(reach.texts if paths else [*reach.texts, _directory()])
            declared = self._named(reach_of(paths).texts) if paths else []
        if not reach.is_whole:
            named = [steps[-1:] for steps in named]
        followed = {steps[-1] for steps in declared}
        uses = [(steps, _Use(reach.changes, steps[-1] not in followed)) for steps in named]
        in_place = [steps[0] for steps, use in uses if use.is_in_place]
        after = [pending_version(each) - 1 for each in others if type(each) is Future]
        lasts = [self._users.last(steps, use, is_deep=True, after=after) for steps, use in uses]
        lasts += (self._users.last(steps, _Use(True, False), is_deep=True) for steps in declared)
        if last := max(lasts, default=0):
            self._link.wait(last)
        table = self._table
        if pending := [path for path in in_place if path in table.below or table.covers(path)]:
            self._sync([*pending])
        submitted = submit()
        for steps, use in uses:
            self._users.add(steps, use, submitted[0])
        filled = [steps for steps, use in uses if use.changes and use.is_in_place]
        self._hand_on(submitted[0], filled, after, changes=reach.changes)
        with unwatched:  # The script's uses of an open file raise no event.
            is_open = in_place and not open_paths(to_write=not reach.changes).isdisjoint(in_place)
        if is_open:
            self._link.wait(submitted[0])
        return submitted

    def _hand_on(
        self, ticket: int, filled: list[list[str]], after: list[int], *, changes: bool
    ) -> None:
        """Later uses wait for a call that may have a path from a result. It waits for none."""
        handed_on = self._handed_on
        taken = {steps[0]: steps for each in after for steps in handed_on.get(each, ())}
        for steps in filled:
            taken.pop(steps[0], None)
        for steps in taken.values():
            self._users.add(steps, _Use(changes, is_in_place=True, is_named=False), ticket)
        if filled or taken:
            handed_on[ticket] = [*filled, *taken.values()][:_MAX_HANDED_ON]
            if len(handed_on) > _MAX_RESULTS:
                handed_on.popitem(last=False)

    def _named(self, texts: list[str]) -> list[list[str]]:
        temporaries = self._temporaries
        paths = {path: None for text in texts for path in temporaries.named_in(text)}
        return [temporaries.steps_to(path) for path in paths if not is_untracked(path)]


def _directory() -> str:
    return os.readlink("/proc/self/cwd")  # Unlike `os.getcwd`, this works if it has been removed.
