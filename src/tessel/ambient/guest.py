"""A worker's side: it takes on the script's state for each task, and tells what the task left."""

import contextlib
import functools
import os
import pickle
import pkgutil
import sys
from collections.abc import Callable
from typing import Any

from tessel.ambient import (
    data,
    exits,
    figures,
    generators,
    libraries,
    logged_warnings,
    loggers,
    patches,
    redirection,
    state,
)
from tessel.ambient.binding import Binding
from tessel.ambient.carried import Carried
from tessel.ambient.generators import GENERATORS
from tessel.ambient.handed import Taken
from tessel.ambient.installed import (
    importing,
    packages,
    places,
    readers,
    results,
    seedings,
    settings,
)
from tessel.ambient.installed.replayer import Replayer
from tessel.ambient.installed.settings import was_there
from tessel.ambient.installed.steps import Step
from tessel.ambient.standard_input import Bait
from tessel.ambient.tables import ABSENT, Snapshot
from tessel.values import codec, errors, hooks, origin, threads
from tessel.values._guard import Guard, directory
from tessel.values.modules import is_user_file
from tessel.values.parts import is_stream
from tessel.values.residue import Settings

#: Among the watched names, for `ambient.data`: before the dotted name of a function that a task
#: calls, and before that of an attribute that one assigns to.
SETTER, PLACE = "=setter ", "=place "
LIBRARY = "=library "  #: Before the name of an installed package that a task seems to change.
_LASTING = "limits", "signals", "priority"  # Tables.
_ADVICE = (
    "and tasks that run at once cannot share one stream. Pass each task a seed, and use"
    " numpy.random.default_rng(seed) in it"
)


class Guest:
    def __init__(self, enter_directory: Callable[[str], None], discard: Callable[[], None]) -> None:
        """`discard` drops what has been printed and written since the last task."""
        self.state: bytes | None = None  #: The one in force.
        self.cores = 1
        self.is_altered = False  #: Whether a task has changed what cannot surely be put back.
        self._threads: dict[str, int] | None = threads.chosen_in(origin.environment)
        #: Says whether the last task left nothing for `after_task` to deal with.
        self.is_untouched: Callable[[], bool] = bool
        #: Told what is lent with each new state.
        self.on_state: Callable[[Settings], None] = lambda lent: None
        self._holds: Callable[[], bool] = bool
        self._enter_directory, self._discard = enter_directory, discard
        self._script_seeded: tuple[str, ...] = ()
        self._before: Snapshot = {}
        self._modules, self._is_recording = 0, False
        self._expected: list[str] = []  # Packages that some task seems to change.
        self._imported: set[tuple[str, Any]] = set()  # Places that imports have changed since.
        self._streams: list[tuple[str, Any, bytes]] = []  # Generators put into libraries.
        self._taken: Taken | None = None
        self._changes, self._directory, self._has_pieces = 0, b"", False
        self.aside = readers.Aside()
        self.carried, self.replayer = Carried(), Replayer()
        self._input = Bait()
        self._binding = Binding()
        exits.watch()
        loggers.watch()
        seedings.watch()
        importing.listen(self._before_import)
        hooks.inspect_object = results.inspect
        self.after_imports()

    def after_imports(self) -> None:
        """Forget what loading a program did: it sets variables, and a library may draw or seed."""
        self.state = None
        exits.handlers.clear()
        exits.methods.clear()
        loggers.forget()
        for generator in GENERATORS:
            generator.scramble()

    def enter(self, wanted: bytes, cores: int, pieces: state.Pieces = tuple) -> None:
        if wanted != self.state or cores != self.cores:
            if self._taken is not None:  # Its task never began.
                self._taken.put_away()
            contents = state.decode(wanted)
            if self.replayer.is_behind(steps := list(map(Step._make, contents.steps))):
                self._take_steps(steps, contents, pieces, cores)
            state.apply(contents, pieces, cores, self._enter_directory)
            self._taken = Taken(contents.handed) if contents.handed else None
            for name in contents.watched:
                _watch(name)
            self._script_seeded, self._modules = contents.seeded, len(sys.modules)
            self._before, self._imported = state.EVERYTHING.capture(), set()
            self._holds, self._is_recording = state.make_guard(), contents.is_recording
            self._changes, self._directory = state.count_changes(), directory()
            self._has_pieces = bool(contents.fills)
            self.is_untouched = guard = Guard()
            settings.keep(guard)
            guard.expect_same(self._holds, True)
            guard.expect_same(generators.untouched, True)
            guard.expect_empty(figures.managers)
            guard.expect_empty(exits.handlers)
            guard.expect_empty(exits.methods)
            guard.expect_empty(logged_warnings.told)
            guard.expect_attribute(self, "_taken", None)
            self.aside.watch(contents.watched, guard)
            self._input.lay(contents.has_input, guard)
            found = patches.streams(contents.patches)
            self._streams = [(name, value, pickle.dumps(value)) for name, value in found]
            for _, stream, before in self._streams:
                guard.expect_equal(functools.partial(pickle.dumps, stream), before)
            self.carried.unmark()
            settings.begin_task()  # It gives new objects their dicts, which would pass for a draw.
            self.replayer.mark()
            seedings.mark()
            self._expected = [n[len(LIBRARY) :] for n in contents.watched if n.startswith(LIBRARY)]
            self._binding.take(cores)
            if cores != self.cores or contents.threads != self._threads:
                self._threads = contents.threads
                threads.limit(threads.loaded_pools(), self._threads, cores)
            self.on_state(contents.lent)
            loggers.forget()
        self.state, self.cores = wanted, cores

    def is_as_entered(self) -> bool:
        """In a task: whether `state` alone would give another worker the same, but for imports."""
        if self._has_pieces or self._taken or self._streams or self.state is None:
            return False
        if self.is_untouched():
            return True
        if (self._changes, self._directory) != (state.count_changes(), directory()):
            return False
        left = {change[:2] for change in state.EVERYTHING.diff(self._before)} - self._imported
        self._changes = state.count_changes()  # To read the umask is to set it.
        return not (left or figures.managers or settings.current()) and generators.untouched()

    def _take_steps(
        self, steps: list[Step], contents: state.Contents, pieces: state.Pieces, cores: int
    ) -> None:
        """They may read the rest of the state, and change it, so it is applied before and after."""
        state.apply(contents._replace(patches=[]), pieces, cores, self._enter_directory)
        self.replayer.catch_up(steps)
        self._discard()
        self.after_imports()
        if len(sys.modules) != self._modules:  # They may have loaded a math library.
            self._threads = None

    def after_task(self) -> None:
        if (taken := self._taken) is not None:
            self.state = self._taken = None
            taken.put_away()
        logged_warnings.end_task()
        loggers.tell()
        redirection.end_task()
        self._check_generators()
        self._input.check()
        exits.end_task()
        if not self._holds():
            self.state = None
            self._tell_modules()
            self._tell_settings()
            self._tell_leftovers()
        self.aside.tell_reads()

    def _tell_modules(self) -> None:
        """Line by line, a name keeps the first file that it was imported from."""
        for name, module in [*sys.modules.items()][self._modules :]:
            file = packages.names_of(module).get("__file__")
            if type(file) is str and is_user_file(file):
                hooks.tell("imported", name, os.path.abspath(file))

    def _tell_settings(self) -> None:
        """The script takes on what it expects. Other changes stay, and are watched."""
        if not (found := settings.current()):
            return
        wanted = packages.used_by(self._expected)
        # A generator that takes another's place is a seeding.
        sure = [p for p in settings.callers() if not (was_there(p) and is_stream(places.find(p)))]
        others = (p for p in sure if p[0].partition(".")[0] not in wanted)
        aside = [*filter(self.aside.take, others)]
        sure = [path for path in sure if path not in aside]
        left = [(p, value) for p, value in found if p in sure or p[0].partition(".")[0] in wanted]
        lost = [path for path, value in left if not patches.can_travel((path, value))]
        if stranded := [path for path in lost if path in sure or was_there(path)]:
            hooks.tell("settings", b"", list(map(places.describe, stranded)))
        elif left := [each for each in left if each[0] not in lost]:
            hooks.tell("settings", b"".join(codec.encode([left])), list(map(places.describe, sure)))
            settings.put_back([path for path, _ in left])

    def after_outputs(self) -> None:
        """A task's outputs are stored, and may have been made from what it left open."""
        figures.end_task()

    def after_unit(self) -> None:
        if self._binding.is_wanted:
            self._binding.release()
            self.state = None

    def _tell_leftovers(self) -> None:
        """The process's own tables are put back with the next state, and libraries' here."""
        before, left = self._before, state.EVERYTHING.diff(self._before)
        left = [change for change in left if change[0] != "variables"]
        self.is_altered |= any(c[0] in _LASTING and c[:2] not in self._imported for c in left)
        libraries.TABLES.apply(
            (table, key, before.get((table, key), ABSENT))
            for table, key, _ in left
            if table == data.NAME or (table in libraries.TABLES.by_name and (table, key) in before)
        )
        if left := list(filter(patches.can_travel, left)):
            matters = functools.partial(_matters, is_recording=self._is_recording)
            # A library also changes things as it is imported, or first used.
            own = [change for change in left if change[:2] not in self._imported]
            firsts = [k for t, k, _ in own if t == data.NAME and before.get((t, k), ABSENT) is None]
            names = [
                (table, places.describe(key) if table == data.NAME else str(key))
                for table, key, value in own
                if key not in firsts
                if not libraries.is_renewed(table, key, before.get((table, key), ABSENT), value)
                if matters(table, value, before.get((table, key)), before["warnings", "filters"])
            ]
            hooks.tell("leftovers", b"".join(codec.encode([left])), names, firsts)

    def _before_import(self) -> Callable[[], None]:
        def changed() -> set[tuple[str, Any]]:
            left = state.EVERYTHING.diff(self._before) if self.state else ()
            return {(table, key) for table, key, _ in left}

        def after() -> None:
            self._imported.update(changed() - own)
            self._changes += state.count_changes() - count

        count, own = state.count_changes(), changed()
        return after

    def draws_so_far(self) -> list[str] | None:
        """In a task: the places of the global generators that it has drawn from unseeded.

        Return None if one of those is the script's stream, which no task can go on with.
        """
        drawn = [each for each in GENERATORS if each.has_drawn]
        names = {each.name + suffix for each in drawn for suffix in ("", generators.EARLY)}
        has_moved = any(pickle.dumps(stream) != before for _, stream, before in self._streams)
        is_scripts = has_moved or not names.isdisjoint(self._script_seeded)
        return None if is_scripts else [each.place for each in drawn]

    def tell_draws(self, places: list[str]) -> None:
        for place in places:
            hooks.tell("saw", place, "")

    def _check_generators(self) -> None:
        for kept, *uses in seedings.take_uses():
            facts = kept.began_seeded, kept.is_followed, kept.is_hidden
            hooks.tell("task used", kept.name, *uses, *facts)
        for name, stream, before in self._streams:
            if pickle.dumps(stream) != before:
                self.state = None
                errors.unfit(
                    f"the task draws from a library's `{name}`, which the script has set, {_ADVICE}"
                )
        for generator in GENERATORS:
            moved = generator.moved()
            is_replaced = generators.REPLACED in self._script_seeded
            if is_replaced and generator.name == "numpy.random" and (moved or generator.reseeded):
                errors.unfit(
                    "the task uses the global generator of numpy.random, which the script has"
                    f" replaced, {_ADVICE}"
                )
            if generator.has_drawn:
                self.tell_draws([generator.place])
                if generator.name + generators.EARLY in self._script_seeded:
                    errors.unfit(
                        f"the task draws from the global generator of {generator.name}, which may"
                        f" have been seeded before `import tessel`, {_ADVICE}. If it has no seed,"
                        " import Tessel first, or call its seed() with no argument"
                    )
                elif generator.name in self._script_seeded:
                    errors.unfit(
                        f"the task draws from the global generator of {generator.name}, which the"
                        f" script has seeded, {_ADVICE}"
                    )
            if generator.seeded and moved:
                hooks.tell("set", generator.place, "seeded")
            if generator.seeded and not generator.drew_first:
                generator.rewind()
            elif generator.seeded:
                generator.scramble()
            generator.mark()


def _matters(table: str, value: Any, old: Any, filters: list[Any], *, is_recording: bool) -> bool:
    """Short of these words, a change only decides what goes to standard error."""
    if table == "warnings":
        return [f for f in value if f[0] == "error"] != [f for f in old if f[0] == "error"]
    if table == "errors" and {str(value), str(old)} == {"warn", "ignore"}:
        fatal = (category for action, _, category, *_ in filters if action == "error")
        return is_recording or any(each in RuntimeWarning.__mro__ for each in fatal)
    return True


def _watch(name: str) -> None:
    if name.startswith((SETTER, PLACE)):
        dotted = name.partition(" ")[2]
        with contextlib.suppress(Exception):  # The task will meet the error too, if it gets there.
            pkgutil.resolve_name(dotted)
        root, found = data.find(dotted)
        if name.startswith(SETTER):
            data.notice(found)
        elif root[0]:
            data.watch(root)
