"""The state that a task would find line by line: captured in the script, applied in a worker."""

import os
import sys
import time
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from tessel.ambient import (
    data,
    figures,
    generators,
    handed,
    imported,
    libraries,
    logged_warnings,
    logs,
    patches,
    process,
    redirection,
    standard_input,
    variables,
    warned,
)
from tessel.ambient.installed import fills, settings, steps
from tessel.ambient.tables import Change, Snapshot, Tables
from tessel.ambient.variables import differences
from tessel.values import allocation, codec, hooks, imports, origin, threads
from tessel.values._guard import Guard, directory
from tessel.values.errors import CannotTravel
from tessel.values.process import Meaning, State
from tessel.values.residue import Settings

#: Reads a call's inputs, from the first of its state's pieces on.
Pieces = Callable[[], Iterable[bytes | memoryview]]
#: All that a task can leave changed, and the script take on.
EVERYTHING = Tables(
    process.TABLES.by_name | libraries.TABLES.by_name | {"variables": variables.TABLE}
)
#: Names of what workers look at after each task: see `ambient.guest`. The script adds to it.
watched: set[str] = set()
#: The variables that tasks had left set when the script last knew. It spares calls a second run.
lent: Settings = {}
_USUAL_UMASK = 0o022
_USUAL_BUFFER_SIZE = 8192
_USUAL_DECIMAL_REST = -999999, 999999, 1, 0
_changes = 0
_state = State(b"", 0, [], bool)


class Contents(NamedTuple):
    start: str  #: The script's first directory.
    directory: str  #: From there.
    variables: dict[str, str | None]  #: Changes since the script started.
    own: list[Change]
    patches: list[Change]
    roots: dict[data.Path, list[data.Path]]
    loggers: tuple[Any, ...]
    seeded: tuple[str, ...]
    is_recording: bool  #: Whether the script collects warnings.
    libraries: list[str]  #: Importing one may register something that a task needs.
    watched: list[str]
    has_input: bool  #: Whether text waits on the script's standard input.
    unseen: dict[str, str | None]  #: Variables that compiled code has set.
    lent: Settings
    handed: dict[str, Any]
    threads: dict[str, int]  #: The user's numbers, by library.
    steps: list[tuple[Any, ...]]  #: The fields of each.
    figures: list[int]  #: The numbers of the script's open ones.
    fills: dict[str, fills.Parcel]


def make_guard() -> Guard:
    """Return a test that the state is still as it is now."""
    guard = Guard()
    guard.keep_entry(globals(), "_changes")
    guard.expect_directory(directory())
    guard.expect_attribute(generators, "seeded", generators.seeded)
    EVERYTHING.keep(guard)
    return guard


def count_changes() -> int:
    """Return how often `hooks.state_changed` has been told."""
    return _changes


def current() -> State:
    global _state
    if not _state.holds():
        _state = _capture()
    return _state


def decode(encoded: bytes) -> Contents:
    redirection.follow(False)
    fills.undo()
    patches.undo()
    variables.undo_unseen()
    return codec.decode(encoded)[0]  # type: ignore[no-any-return]


def apply(
    wanted: Contents, pieces: Pieces, cores: int, enter_directory: Callable[[str], None]
) -> None:
    """Give this process a script's state, but for its steps."""
    imports.load_libraries(wanted.libraries)
    imported.in_script = wanted.libraries
    variables.watch(wanted.watched)
    data.adopt(wanted.roots)
    patches.apply(wanted.patches)
    fills.apply(wanted.fills, pieces())
    origin.directory = wanted.start
    enter_directory(os.path.normpath(os.path.join(wanted.start, wanted.directory)))
    merged = origin.environment | wanted.variables
    users = {name: value for name, value in merged.items() if value is not None}
    changed = differences(variables.read(), allocation.for_task(users, cores))
    EVERYTHING.apply([*(("variables", *item) for item in changed.items()), *wanted.own])
    variables.take_on(wanted.unseen)
    time.tzset()
    figures.in_script[:] = wanted.figures
    logs.restore(*wanted.loggers)
    logged_warnings.watch()
    warned.forward(wanted.is_recording)


def limit_numba_threads(cores: int) -> None:
    """This starts Numba's threads, so it is only for tasks that may use them."""
    if numba := sys.modules.get("numba"):
        most = numba.config.NUMBA_NUM_THREADS
        numba.set_num_threads(most if "NUMBA_NUM_THREADS" in os.environ else min(cores, most))


def _capture() -> State:
    variables.on_capture()
    own, found, (loaded, surveyed) = process.TABLES.capture(), patches.find(), hooks.survey()
    contents = Contents(
        origin.directory,
        os.path.relpath(os.fsdecode(directory()) or origin.directory, origin.directory),
        differences(origin.environment, variables.read()),
        [(*place, value) for place, value in own.items()],
        found,
        data.roots_of(key for table, key, _ in found if table == data.NAME),
        logs.describe(patches.can_travel),
        generators.seeded,
        warned.is_recording(),
        loaded,
        sorted(watched.union(surveyed)),
        standard_input.has_text(),
        dict(variables.unseen),
        lent,
        handed.current,
        threads.in_force(origin.environment),
        list(map(tuple, steps.taken)),
        figures.numbers(),
        settings.current_fills(),
    )
    variables.watch(contents.watched)
    logged_warnings.watch()
    try:
        encoding = codec.Encoding([contents])
    except CannotTravel as error:
        raise error.within("the state of the process: ") from None
    found_code = [*encoding.encoder.found, *(key for s in steps.taken for key in s.definitions)]
    digest = codec.fingerprint(_meaning(contents, own))
    logs.keep(contents.loggers[0], guard := make_guard())
    figures.keep(guard)
    return State(b"".join(encoding.pieces()), digest, found_code, guard, fills.pieces())


def _meaning(contents: Contents, own: Snapshot) -> Meaning:
    def table(name: str) -> dict[str, Any]:
        return {key: value for (each, key), value in own.items() if each == name}

    errors, precision = table("errors"), tuple(table("context").values())
    if errors["call"] is None or not {"call", "log"}.intersection(map(str, errors.values())):
        del errors["call"]
    if errors["bufsize"] == _USUAL_BUFFER_SIZE:  # It sets the order of some sums.
        del errors["bufsize"]
    effects: list[Change] = [("unseen", *item) for item in sorted(contents.unseen.items())]
    effects += [("handed", *item) for item in contents.handed.items()]
    effects += [("step", step.kind, step.data) for step in steps.taken]
    effects += fills.chosen()
    if origin.is_reusable and (umask := own["interpreter", "umask"]) != _USUAL_UMASK:
        effects.append(("interpreter", "umask", umask))
    if origin.is_reusable:
        effects += [("logging", *item) for item in logs.selection(*contents.loggers[:2])]
    return Meaning(
        contents.directory,
        contents.variables,
        errors,
        table("printing"),
        precision[:2] if precision[2:] == _USUAL_DECIMAL_REST else precision,
        contents.seeded,
        any(action == "error" for action, *_ in own["warnings", "filters"]),
        contents.patches + effects if effects else contents.patches,
    )


def _note_change() -> None:
    global _changes
    _changes += 1


hooks.state_changed = _note_change
