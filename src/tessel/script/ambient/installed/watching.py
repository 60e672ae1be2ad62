"""Surveying a library around a call or an assignment, to see whether that is a step.

Most that a library changes is caches and counters, which look like settings to a survey. So only
what the script does *for its effect* is watched. A needless step costs each worker a little time.
What any other call changes is left to `ambient.installed.settings`.
"""

import collections
import copy
import dataclasses
import enum
import functools
import numbers
import os
import re
import sys
import time
import types
from collections.abc import Callable
from typing import Any

from tessel.ambient import patches
from tessel.ambient.installed import _taps, packages, seedings, settings, steps, ways
from tessel.ambient.installed.outside import Effects
from tessel.ambient.installed.steps import CALL, ENTER, SEEDS, Step
from tessel.ambient.installed.streams import Stream
from tessel.ambient.installed.surveys import Changes, Survey
from tessel.script.ambient.installed import draws, history, own_changes
from tessel.values.catalog import catalog
from tessel.values.errors import CannotTravel
from tessel.values.modules import find_import, is_user_class, is_user_module

#: A survey of PyTorch takes 0.2 s. After this many with one outcome, that is taken for granted.
_LOOKS = 4
_LONGEST_SECONDS = 5.0  # Of a step, apart from imports. Each worker would spend them too.
_LOWEST_ADDRESS = 2**44
#: The first call of a task runs in the script if a step seems to seed, by its name or its reach.
_WORDS_OF_A_GENERATOR = 128
_PLAIN = str, bytes, int, float, complex, types.NoneType, enum.Enum, os.PathLike
_DEFINITIONS = type, types.FunctionType, types.BuiltinFunctionType, types.ModuleType
_RECENT = 32
#: Past this many steps of one function, a loop is sweeping a setting, and the last value will do.
_KEPT = 16
_STORES = re.compile(r"set(_\w+)?|update|\w*seed|__set(attr|item)__")


@dataclasses.dataclass
class Callee:
    """What is known of one function of a library's, or of assignments to one attribute."""

    package: str
    quiet: int = 0  #: How many calls in a row have changed nothing.
    changes: int = 0  #: How many have changed the library.
    doubts: int = 0  #: How many of those were given data.
    is_compiled: bool = False  #: Whether it has changed compiled state.
    last_step: object = None  #: The `situation` after its latest step.
    is_block: bool = False  #: Whether it has given a manager that changed the library.
    is_done_with: bool = False  #: If it is for something else than a change of the library.
    last_quiet: object = None  #: The `situation` of the latest call that changed nothing.
    last_effect: str = ""  #: The arguments with which it last had compiled code do something.


@dataclasses.dataclass
class Call:
    """One that is under way or has ended."""

    callee: Callee
    function: Any
    owner: Any  #: The object that it is a method of, or that is assigned to.
    move: tuple[Any, ...]  #: The way on from that, or from the function.
    args: tuple[Any, ...]
    kwargs: dict[str, Any]
    line: str
    is_named: bool  #: Whether its name is like a setter's.
    is_statement: bool = False  #: Whether its result is sure to be dropped.
    way: ways.Way | None = None  #: To the owner or else the function, if workers have it too.

    @property
    def start(self) -> Any:
        return self.function if self.owner is None else self.owner

    @property
    def whole_way(self) -> ways.Way:
        return *(self.way or ()), *self.move, (ways.CALL, (self.args, self.kwargs))

    @property
    def values(self) -> list[Any]:
        return [*self.args, *self.kwargs.values()]


@dataclasses.dataclass
class Origin:
    """How a library gave the script an object."""

    item: Any
    call: Call
    is_change: bool = False  #: Whether the call changed the library.
    is_shared: bool = False  #: Whether the library holds the object too.


origins: collections.OrderedDict[int, Origin] = collections.OrderedDict()  #: By id.
kept: dict[
    int, Any
] = {}  #: Libraries' objects that the script has made, and a step has handed over.
_ways: dict[int, tuple[Any, ways.Way]] = {}  # Of objects that surveys have found, by id.
_unheld: set[tuple[int, type, int]] = set()  # Those not found, with the number of steps then.


def watch_settings() -> None:
    settings.in_use = lambda: _in_use(len(sys.modules), len(vars(sys.modules["__main__"])))
    settings.may_be_users = own_changes.may_be_users
    settings.watch()
    seedings.watch()


@functools.lru_cache(maxsize=1)
def _in_use(module_count: int, name_count: int) -> set[str] | None:
    """A notebook's kernel and a test runner use many packages of their own."""
    if not {"IPython", "pytest"} & sys.modules.keys():
        return None
    modules = (m for m in [*sys.modules.values()] if type(m) is types.ModuleType)
    values = (value for m in modules if is_user_module(m) for value in [*vars(m).values()])
    return packages.used_by(set(map(packages.of, values)) - {""})


def remember(origin: Origin) -> None:
    origins[id(origin.item)] = origin
    origins.move_to_end(id(origin.item))
    if len(origins) > _RECENT:
        origins.popitem(last=False)


class Watch:
    """Make one just before a call, and call `end` just after it."""

    def __init__(self, call: Call) -> None:
        self._call, callee = call, call.callee
        self._files = _files_among(call.values)  # It may wait, and a scout then skips the survey.
        self._seeded = history.seeded.get(id(callee))
        if draws.stale:
            draws.look()
        settings.look()
        self._held = self._seeded.stream.held() if self._seeded else []
        call.way = way_to(call.start)
        is_known = self._seeded or (callee.changes >= _LOOKS and all(map(is_plain, call.values)))
        wanted = {callee.package, *_imported_by(call.function)}
        more = [
            each.item for each in origins.values() if each.is_shared and each.item is call.owner
        ]
        self._is_quiet = is_quiet(call) and not is_known
        self._survey = None if (is_known and call.way) or self._is_quiet else Survey(wanted, more)
        if self._survey and not call.way:
            call.way = search(call.start, self._survey)
        self._figures = _figures()
        self._moved = [each for each in history.seeded.values() if each.stream.moved()]
        self._given = dataclasses.replace(call, args=tuple(map(_as_it_is, call.args)))
        self._began, self._modules = time.thread_time(), len(sys.modules)
        self._references = _references(call)
        self._compiled_effects = _taps.count_effects()
        self.effects = Effects()

    def changes(self) -> Changes | None:
        """Return None if the call was for something else."""
        self.effects.end()
        call, effects = self._call, self.effects
        effects.acts |= self._files != _files_among(call.values)
        effects.read = effects.read or min(filter(os.path.isfile, self._files), default="")
        is_new_effect = self._is_new_effect()
        is_done = effects.acts and not (effects.keeps or call.is_named or is_new_effect)
        self._reached = packages.of(_taps.count_effects()[1]) if is_new_effect else ""
        if call.way is None and id(call.owner) in kept and not is_done:
            self._give_up("changes an object that it has been given")
        if is_done or call.way is None or self._figures != _figures():
            call.callee.is_done_with = is_done or call.way is not None
            call.callee.quiet += 1
            return None
        changes = self._survey.changes() if self._survey else Changes([], [], 0, not self._is_quiet)
        # A survey does not reach all that compiled code keeps, such as the rows of a database.
        is_setting = all(map(self._is_setting, call.values)) and not _has_arrays(call)
        is_repeated = call.callee.last_step == situation(call)
        if is_new_effect or (call.callee.is_compiled and is_setting and not is_repeated):
            changes = changes._replace(is_any=True)
        call.callee.is_compiled |= bool(changes.words)
        call.callee.quiet = 0 if changes.is_any else call.callee.quiet + 1
        call.callee.changes += changes.is_any
        return changes

    def _is_new_effect(self) -> bool:
        """Compiled code that gets only numbers and text, and gives nothing, must have kept them."""
        call, callee = self._call, self._call.callee
        if self._compiled_effects == _taps.count_effects() or not all(map(is_plain, call.values)):
            return False
        last, callee.last_effect = callee.last_effect, repr((call.args, call.kwargs))
        return last != callee.last_effect

    def end(self, *results: Any) -> None:
        """For a call that is no block. It has no result if it raised."""
        call, callee = self._call, self._call.callee
        if not results or not (
            call.is_named or call.is_statement or self._is_incidental(results[0])
        ):
            callee.is_done_with = bool(results)
            return self.effects.end()
        if (changes := self.changes()) is None:
            return
        if self.effects.read and hasattr(type(results[0]), "__exit__"):  # It has opened that.
            callee.is_done_with = True
            return
        if not changes.is_any:
            callee.last_quiet = situation(call)
            if _seems_to_seed(call, changes) and not callee.changes:
                self._give_up("seeds it out of Tessel's sight")
            return
        held = self._kept(results[0])
        is_sure = call.is_named or bool(held) or all(map(self._is_setting, call.values))
        callee.doubts += not is_sure
        if callee.doubts > _LOOKS and not is_sure:
            callee.is_done_with = True
        elif step := self._make_step(changes, is_sure, self._is_incidental(results[0])):
            seeds = step.may_seed and bool(self._seeded or _seems_to_seed(call, changes))
            step = step._replace(seeds=seeds)
            history.add(step._replace(slot=_slot_of(call)) if callee.changes > _KEPT else step)
            callee.last_step = situation(call)
            kept.update((id(each), each) for each in held if packages.has_instances(type(each)))
            if changing := [each for each in held if _may_change(each)]:
                history.lend(step, changing)
            if seeds:
                self._note_seeding(changes, step)

    def _is_incidental(self, result: Any) -> bool:
        """Say whether a result is too little to be what the call was for."""
        if any(result is each for each in self._call.values):
            return issubclass(type(result), _DEFINITIONS) or is_plain(result)
        if is_plain(result) or hasattr(type(result), "__exit__") or self._survey is None:
            return True
        is_held = sys.getrefcount(result) > 4  # By the caller, `end`, this method and the count.
        return is_held and bool(packages.of(result))

    def _kept(self, result: Any) -> list[Any]:
        pairs = zip(_references(self._call), self._references, strict=True)
        gains = [now - before for now, before in pairs]
        return [
            each
            for each, gain in zip(self._call.values, gains, strict=True)
            if gain > 3 * (each is result) and not isinstance(each, _PLAIN)
        ]

    def _is_setting(self, value: Any) -> bool:
        if type(value) is int and abs(value) >= _LOWEST_ADDRESS:  # It may be a handle.
            return bool(SEEDS.search(_name(self._call)))
        if is_plain(value) or type(value).__module__.startswith("numpy"):
            return True
        return self._survey is not None and any(each is value for each in self._survey.objects)

    def _make_step(self, changes: Changes, is_sure: bool, gives_little: bool) -> Step | None:
        call, effects = self._call, self.effects
        is_sure &= gives_little or call.is_named
        seconds = time.thread_time() - self._began
        if effects.keeps:
            problem = f"gives it {effects.keeps}"
        elif effects.read or effects.acts:
            problem = f"has it read {effects.read}" if effects.read else "has it write or connect"
        elif seconds > _LONGEST_SECONDS and len(sys.modules) == self._modules:
            problem = "takes long to change it"
        elif not is_sure and any(type(v) is int and v >= _LOWEST_ADDRESS for v in call.values):
            problem = "gives it an address"
        else:
            problem = ""
        may_seed = int in map(type, call.values[:1]) or _seems_to_seed(call, changes)
        try:
            if not problem:
                settings.excuse()
                step = step_of(self._given, CALL, is_sure=is_sure, may_seed=may_seed and is_sure)
                if not _has_unnamed_class(step):
                    return step
                problem, is_sure = "gives it an object whose class no worker can import", True
        except CannotTravel:
            problem = "gives it a value that cannot be sent"
        if is_sure or effects.acts:  # Only then does it keep a file or a connection.
            self._give_up(problem)
        return None

    def _give_up(self, problem: str) -> None:
        reason = f"{self._call.line} {problem}. To run them in parallel, do that inside the task"
        for package in filter(None, (self._call.callee.package, self._reached)):
            history.give_up(package, reason)

    def _note_seeding(self, changes: Changes, step: Step) -> None:
        call = self._call
        for each in history.seeded.values():
            each.drew_first |= each in self._moved and not each.has_seeded
            each.has_seeded = True
        if self._seeded:
            self._seeded.stream.seeded_again(self._held)
        elif self._survey:
            function = getattr(call.function, "__func__", call.function)
            can_hear = type(function) in (types.FunctionType, types.BuiltinFunctionType)
            stream = Stream(changes, self._survey.objects)
            seeded = history.Seeded(call.callee.package, call.line, stream, can_hear, True)
            history.seeded[id(call.callee)] = seeded
            history.needs_a_look[:] = [None]
        if latest := history.seeded.get(id(call.callee)):
            latest.step, latest.first = step.data, latest.stream.read()
            latest.again = functools.partial(call.function, *call.args, **call.kwargs)
            draws.stale.pop(latest, None)


def enter_block(origin: Origin) -> Callable[[], history.Block | None]:
    """Call it before `__enter__`, and what it returns afterwards."""
    call = origin.call
    settings.look()
    watch = None if origin.is_change or not is_worth_a_look(call) else Watch(call)

    def entered() -> history.Block | None:
        changes = watch.changes() if watch else None
        effects = watch.effects if watch else None
        if (watch and changes is None) or (effects and (effects.keeps or effects.read)):
            return None
        call.callee.is_block |= bool(changes and changes.is_any)
        if call.callee.is_block:
            settings.excuse()
        try:
            step = step_of(call, ENTER)
        except CannotTravel:
            return None
        return history.enter(step, counts=call.callee.is_block)

    return entered


def _has_unnamed_class(step: Step) -> bool:
    """A worker's library would not know a class that the script's has made as it ran."""
    found = map(catalog.get, step.definitions)
    return any(isinstance(each, type) and not is_user_class(each) for each in found)


def step_of(call: Call, kind: str, **details: bool) -> Step:
    return history.encode(kind, call.whole_way, call.callee.package, call.line, **details)


def way_to(item: Any) -> ways.Way | None:
    """Return the way to an object, if that is known without a survey."""
    if issubclass(type(item), types.ModuleType) and packages.module_of(item) in sys.modules:
        return (packages.module_of(item),)
    if id(item) in _ways:
        return _ways[id(item)][1]
    if callable(item) and (name := find_import(item)):
        return name[0], *((ways.ATTRIBUTE, part) for part in name[1].split("."))
    origin = origins.get(id(item))
    is_usable = origin and (origin.is_shared or callable(item)) and origin.call.way
    return origin.call.whole_way if origin and is_usable else None


def search(item: Any, survey: Survey) -> ways.Way | None:
    for depth, block in enumerate(history.blocks):
        if block.value is item and any(each is item for each in survey.objects):
            return (depth,)
    if (found := survey.way_to(item)) and (way := ways.through(*found)):
        _ways[id(item)] = item, way
        return way
    _unheld.add((id(item), type(item), len(steps.taken)))
    return None


def is_worth_a_look(call: Call) -> bool:
    callee = call.callee
    if (id(call.start), type(call.start), len(steps.taken)) in _unheld or patches.has_table(
        call.owner
    ):
        return False
    if callee.is_done_with or callee.package in history.unmatched:
        return False
    is_same = callee.last_quiet == situation(call)
    return not is_same and (
        not is_quiet(call) or (all(map(is_plain, call.values)) and bool(way_to(call.start)))
    )


def is_quiet(call: Call) -> bool:
    """Say whether it gets no more surveys. `settings` still sees what it changes."""
    return call.callee.quiet >= _LOOKS * (1 + 3 * call.is_named)


def situation(call: Call) -> object:
    is_simple = all(isinstance(each, _PLAIN) for each in call.values)
    return (
        (id(call.start), repr((call.args, call.kwargs)), steps.taken[:]) if is_simple else object()
    )


def is_plain(value: Any, depth: int = 4) -> bool:
    if type(value) in (list, tuple, set, frozenset, dict):
        items = [*value, *value.values()] if type(value) is dict else value
        return depth > 0 and len(items) < 1000 and all(is_plain(each, depth - 1) for each in items)
    return issubclass(type(value), _PLAIN) or (
        issubclass(type(value), _DEFINITIONS) and not _is_users_function(value)
    )


def _is_users_function(value: Any) -> bool:
    return type(value) is types.FunctionType and "__tessel__" in value.__globals__


def _may_change(value: Any) -> bool:
    if type(value) is types.FunctionType:
        return value.__closure__ is not None
    is_data = type(value) in (dict, list, set) or type(value).__name__ == "ndarray"
    return is_data or (is_user_class(type(value)) and not issubclass(type(value), type))


def _references(call: Call) -> list[int]:
    return [sys.getrefcount(each) for each in call.values]


def _name(call: Call) -> str:
    return str(getattr(call.function, "__name__", ""))


def _seems_to_seed(call: Call, changes: Changes) -> bool:
    has_number = any(type(each) is int for each in call.values)
    is_wide = has_number and changes.words >= _WORDS_OF_A_GENERATOR
    words = [
        _name(call),
        *call.kwargs,
        *(each for each in call.args[:1] if type(each) is str and each.isidentifier()),
    ]
    return is_wide or bool(call.values and SEEDS.search(" ".join(words)))


def _imported_by(function: Any) -> list[str]:
    code = getattr(function, "__code__", None)
    return [name for name in getattr(code, "co_names", ()) if packages.is_surveyed(name)]


def _files_among(values: list[Any]) -> dict[str, int]:
    """Return when each file or folder last changed that one of these names."""
    texts = (os.fspath(each) for each in values if isinstance(each, str | os.PathLike))
    return {os.path.abspath(t): os.stat(t).st_ctime_ns for t in texts if os.path.exists(t)}


def _slot_of(call: Call) -> str:
    """Return what tells a call from others, if it is given names and then one number."""
    *names, value = call.values or [None]
    method = call.move[0][1] if call.move else _name(call)
    is_store = _STORES.fullmatch(method) and all(type(each) is str for each in names)
    is_number = isinstance(value, numbers.Number)
    return repr((call.way, method, names, [*call.kwargs])) if is_store and is_number else ""


def _has_arrays(call: Call) -> bool:
    return any(type(each).__name__ == "ndarray" for each in call.values)


def _as_it_is(value: Any) -> Any:
    """A call may change its argument, and a worker must start from the same one."""
    is_array = type(value).__name__ == "ndarray" and value.nbytes <= history.MOST_BYTES
    return copy.copy(value) if is_array or type(value) in (list, dict, set) else value


def _figures() -> object:
    """A call that draws on one of pyplot's figures is for that."""
    registry = getattr(sys.modules.get("matplotlib._pylab_helpers"), "Gcf", None)
    figures = [manager.canvas.figure for manager in registry.figs.values()] if registry else []
    return [(id(figure), len(figure.findobj())) for figure in figures[-1:]], len(figures)
