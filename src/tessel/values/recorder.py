"""`Accumulate`: a task's updates are logged, and replayed on the real object in program order.

The task gets a *handle* in place of the accumulator. Indexing a handle, or taking an attribute of
it, gives another one; updating a handle logs the operation and a snapshot of each operand. Replay
does those same operations, so it gives the same bits. Anything that needs the accumulator's value
is an error; `usercode.declared.sums` keeps such tasks away. If the task knows the accumulator's
form, it first tries each update on a *shadow*, which has that form and no contents.

An accumulator may keep an operand, as `append` does, and the task may go on changing it. So each
mutable operand has a *slot*, which is one object at replay, and is brought up to date in place at
each later use and at the end of the task.
"""

import ast
import builtins
import contextlib
import functools
import io
import itertools
import marshal
import operator
import sys
from collections.abc import Callable, Collection, Iterator
from types import FunctionType, MethodType
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds

from tessel.protocol.work import SHEAF_BYTES
from tessel.values import arithmetic, arrays, codec, hooks, immutables
from tessel.values._walker import is_flat
from tessel.values.by_class import ByClass
from tessel.values.errors import CannotTravel, TaskMisuse, misuse, unfit
from tessel.values.members import mutable_objects, stop_at_pending
from tessel.values.modules import by_class, is_user_class
from tessel.values.nodes import ATOMS
from tessel.values.outlines import is_same, outline
from tessel.values.process import float_error_state
from tessel.values.sheaves import Block, Sheaf

METHODS = {"append", "appendleft", "extend", "add", "update", "subtract", "insert", "setdefault"}
_IN_PLACE = "add sub mul truediv floordiv mod pow matmul and or xor lshift rshift".split()  # noqa: SIM905
_LOOKS = """bool len iter reversed contains repr str format int float complex index hash eq ne lt le
    gt ge neg pos abs invert round array array_function reduce_ex copy deepcopy delitem""".split()  # noqa: SIM905
HANDLE, _VALUE = range(2)  # An operand is an atom, or a tuple that starts with one of these.
USUAL_ERRORS: Any = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_BY_IDENTITY: Any = object.__hash__
#: In place of a form: the replay must see that the task updates none of its own operands.
WATCHED = "watched"
_SELECTING = "getattr", "getitem"
_GOING_THROUGH = "extend", "update", "subtract", "iadd", "ior"
_LOOKING_UP = "getitem", "setdefault", "update", "subtract"

#: An operation's name, its operands and its keyword operands. Step n makes handle n + 1.
Step = tuple[str, list[Any], dict[str, Any]]
#: Marshalled steps. In a sheaf, some operands have the number of a block in place of their bytes.
Log = bytes | Sheaf


class Borrowed(NamedTuple):
    """An operand that is a copy of something else's object, and that a replay kept or changed."""

    instance: Any
    log: int
    slot: int
    outline: object  #: As it was logged.
    outlasted: bool  #: Its own log left it unchanged.


#: Those of the running replay, for `tessel.worker.sharing` to take.
borrowed: list[Borrowed] = []
#: Told after each log of its number, and of the objects that it may have changed: None for any.
after_log: Callable[[int, list[Any] | None], None] = lambda number, reached: None  # noqa: E731


class Recording:
    """It holds no handle, so that its large operands need not wait for the collector."""

    def __init__(self, shadow: object = None) -> None:
        self.offered: dict[int, Any] = {}  #: Objects that the accumulator may keep, by slot.
        self.taken_over_by = ""  #: The class of an operand that may make `+=` give a new object.
        self.cls: type | None = None  #: The accumulator's, if the task runs its methods.
        self._error_state: Any = None
        self._errors = USUAL_ERRORS
        self._steps: list[Step] = []
        self._blocks: list[bytes] = []
        self._settings = arithmetic.Watch()
        self._shadows: dict[int, Any] = {} if shadow is None else {0: shadow}  # By handle.
        self._keys: list[object] = []  # Those that a copy would not find.
        self._slots: dict[int, int] = {}  # By id.
        self._kept: list[Any] = []  # So that no id in `_slots` comes up again.
        self._logged: dict[int, tuple[list[Any], list[int | None], bytes]] = {}  # By id.

    def log(self, name: str, *operands: Any, **keywords: Any) -> "Handle":
        method = self.method_of(operands[0]) if name == "call" else name
        if float_error_state() is not self._error_state:
            self._note_error_state()
        if name not in _SELECTING and (changes := self._settings.changes(operands[-1])):
            self._steps.append(("settings", [], changes))
        if method in _GOING_THROUGH and len(operands) > 1 and _is_iterator(operands[1]):
            operands = operands[0], list(operands[1]), *operands[2:]
        is_counting = name[1:] in _IN_PLACE and issubclass(type(operands[1]), dict)
        if (is_counting or method in _LOOKING_UP) and len(operands) > 1 and not self._shadows:
            self._keys += _found_by_identity(operands[1])
        if name[1:] in _IN_PLACE and may_take_over(type(operands[1])):
            self.taken_over_by = type(operands[1]).__name__
        if self._shadows:
            self._shadows[len(self._steps) + 1] = self._try_out(name, operands, keywords)
        first = len(self._kept)
        encoded = {key: self._operand(value) for key, value in keywords.items()}
        self._steps.append((name, list(map(self._operand, operands)), encoded))
        # `+=` can keep only what is inside its operand.
        for item in () if "out" in keywords else self._kept[first:]:
            if name[1:] not in _IN_PLACE or item is not operands[1]:
                self.offered[self._slots[id(item)]] = item
        return Handle(self, len(self._steps))

    def select(self, name: str, handle: "Handle", key: Any) -> "Handle":
        return self.log(name, handle, key)

    def method_of(self, callee: object) -> object:
        number = _fields(callee)[1] if type(callee) is Handle else 0
        return self._steps[number - 1][1][-1] if number else "__call__"

    def finish(self, shared: Collection[int]) -> Log:
        """Return the log. `shared` has the slots of the offered objects that are others' too."""
        for group, slots, data in list(self._logged.values()):
            if not _is_joined(pieces := codec.encode(group, origin=immutables.running), data):
                self._steps.append(("refresh", [self._value(group, slots, b"".join(pieces))], {}))
        for key in self._keys:
            if self._slots.get(id(key)) in shared:
                raise unfit(
                    f"the task updates an Accumulate argument under a {type(key).__name__}, which"
                    " as a key equals only itself. Use a name or a number, or declare it ReadWrite"
                )
        # It is called again if the task's outputs cannot be stored.
        last: list[Step] = [("borrowed", sorted(shared), {})] if shared else []
        if type(self._shadows.get(0)) is not np.ndarray and (views := _overlapping(self.offered)):
            data = _encoded(list(views.values()))
            last.append(("views", [(_VALUE, list(views), data)], {}))
        steps = codec.dumps(self._steps + last)
        return Sheaf(steps, self._blocks) if self._blocks else steps

    def _note_error_state(self) -> None:
        self._error_state, errors = float_error_state(), np.geterr()
        if errors != self._errors:
            self._errors = errors
            self._steps.append(("seterr", [], dict(errors)))

    def _try_out(self, name: str, operands: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        """Do an operation on the shadow, so that it raises what it will on the accumulator."""

        def real(value: Any) -> Any:
            return self._shadows[self._operand(value)[1]] if type(value) is Handle else value

        given = list(map(real, operands))
        if name == "iadd" and _are_alike(*given):
            return given[0]
        with np.errstate(all="ignore"):
            return OPERATIONS[name](*given, **{key: real(each) for key, each in keywords.items()})

    def _operand(self, value: Any) -> Any:
        if is_flat((value,)):
            return value
        if type(value) is Handle:
            recording, number = _fields(value)
            if recording is not self:
                raise _look("updates another with it")
            return HANDLE, number
        simple = type(value) is np.ndarray and not value.dtype.hasobject
        inside = [value] if simple else mutable_objects([value])
        group = inside if inside and inside[0] is value else [value, *inside]
        slots: list[int | None] = [None] * (len(group) - len(inside))
        slots += [self._slots.setdefault(id(item), len(self._slots)) for item in inside]
        data = _encoded(group)
        hooks.set_aside(len(data) * (1 if id(value) in self._logged else 2))  # The operand stays.
        if inside:
            self._kept += inside
            self._logged[id(value)] = group, slots, data
        return self._value(group, slots, data)

    def _value(self, group: list[Any], slots: list[int | None], data: bytes) -> Any:
        if len(data) < SHEAF_BYTES or not arrays.is_simple(group[0]):
            return _VALUE, slots, data
        self._blocks.append(data)
        return _VALUE, slots, len(self._blocks) - 1


class Live(Recording):
    """Makes each update at once, with the operands themselves. It is for `--check`."""

    def __init__(self, target: object) -> None:
        super().__init__()
        self._parts = [target]  # By handle.
        self._unused: dict[int, str] = {}  # The task can only have looked at these.

    def select(self, name: str, handle: "Handle", key: Any) -> "Handle":
        part = self.log(name, handle, key)
        self._unused[len(self._steps)] = f".{key}" if name == "getattr" else f"[{key!r}]"
        return part

    def finish(self, shared: Collection[int]) -> Log:
        if self._unused:
            raise _look(f"reads {next(iter(self._unused.values()))}")
        return b""

    def log(self, name: str, *operands: Any, **keywords: Any) -> "Handle":
        named = {key: self._real(value) for key, value in keywords.items()}
        self._parts.append(OPERATIONS[name](*map(self._real, operands), **named))
        self._steps.append((name, [each if type(each) is str else None for each in operands], {}))
        return Handle(self, len(self._steps))

    def _real(self, value: Any) -> Any:
        if type(value) is not Handle:
            return value
        self._unused.pop(number := self._operand(value)[1], None)
        return self._parts[number]


class Handle:
    """The accumulator, or a part of it."""

    __slots__ = ("fields",)

    def __init__(self, recording: Recording, number: int) -> None:
        object.__setattr__(self, "fields", (recording, number))

    def __getattribute__(self, name: str) -> Any:
        if name == "__class__" and sys._getframe(1).f_globals["__name__"].startswith("tessel."):
            return Handle
        if name.startswith("__") and name.endswith("__"):
            raise _look(f"asks for its {name}")
        recording, number = _fields(self)
        if recording.cls and not number and type(getattr(recording.cls, name, 0)) is FunctionType:
            return MethodType(getattr(recording.cls, name), self)
        return recording.select("getattr", self, name)

    def __setattr__(self, name: str, value: Any) -> None:
        _fields(self)[0].log("setattr", self, name, value)

    def __getitem__(self, key: Any) -> "Handle":
        return _fields(self)[0].select("getitem", self, key)

    def __setitem__(self, key: Any, value: Any) -> None:
        _fields(self)[0].log("setitem", self, key, value)

    def __call__(self, *args: Any, **kwargs: Any) -> "Handle | None":
        recording = _fields(self)[0]
        method = recording.method_of(self)
        if type(method) is not str or method not in METHODS:
            raise _look(f"calls its method {method}")
        result = recording.log("call", self, *args, **kwargs)
        return result if method == "setdefault" else None

    def __array_ufunc__(self, ufunc: Any, method: str, *inputs: Any, **kwargs: Any) -> Any:
        (target, *others) = kwargs.pop("out", inputs[:1] if method == "at" else [None])
        if type(target) is not Handle or others or method not in ("at", "__call__"):
            raise _look(f"computes {ufunc.__name__} from it")
        if method == "at":
            _fields(target)[0].log("call", ufunc.at, *inputs)
            return None
        return _fields(target)[0].log("call", ufunc, *inputs, out=target, **kwargs)


def start(form: str | type = "") -> Handle:
    if isinstance(form, type):
        (recording := Recording()).cls = form
        return Handle(recording, 0)
    if form == repr(WATCHED):
        (recording := Recording())._steps.append((WATCHED, [], {}))
        return Handle(recording, 0)
    return Handle(Recording(_maker_of_shadows(form)() if form else None), 0)


@functools.lru_cache(maxsize=256)
def _maker_of_shadows(text: str) -> Callable[[], Any]:
    if isinstance(form := ast.literal_eval(text), str):
        return getattr(builtins, form)  # type: ignore[no-any-return]
    shape, dtype = form
    return lambda: np.ndarray(shape, dtype, np.zeros(1, dtype), strides=[0] * len(shape))


def is_plain_container(cls: type) -> bool:
    """Say whether its methods do nothing but store or count their operands."""
    return cls.__module__ in ("builtins", "collections", "array") and not is_user_class(cls)


def is_found_by_identity(key: object) -> bool:
    return any(True for _ in _found_by_identity(key))


def _found_by_identity(key: Any) -> Iterator[object]:
    """Yield the objects in a key, or in several, that equal only themselves."""
    if (cls := type(key)) in ATOMS or cls is Handle or hooks.is_pending(key):
        return
    if issubclass(cls, tuple | list | dict | set | frozenset):
        for part in () if ATOMS.issuperset(map(type, key)) else key:
            yield from _found_by_identity(part) if type(part).__hash__ is not None else ()
    elif cls.__hash__ is not None and not issubclass(cls, np.generic | slice):
        with contextlib.suppress(CannotTravel):
            inside = mutable_objects([key], stop_at_pending)
            yield from (each for each in inside if type(each).__hash__ is _BY_IDENTITY)


def _is_iterator(value: object) -> bool:
    return issubclass(type(value), Iterator)


def _are_alike(total: Any, term: Any) -> bool:
    """Say whether one is sure to be added to the other."""
    if type(total) is type(term) is np.ndarray:
        return (term.dtype.kind, term.shape) == (total.dtype.kind, total.shape)
    return type(total) is np.ndarray and total.dtype.kind == "f" and type(term) is float


def _overlapping(operands: dict[int, Any]) -> dict[int, Any]:
    """Return the arrays that may share memory with another."""
    found, end, last = set[int](), 0, 0
    views = (each for each in operands.items() if type(each[1]) is np.ndarray and each[1].size)
    for (low, high), slot in sorted((byte_bounds(array), slot) for slot, array in views):
        found.update((last, slot) if low < end else ())
        end, last = max((end, last), (high, slot))
    return {slot: operands[slot] for slot in sorted(found)}


def finish(handle: Handle, shared: Collection[int] = ()) -> Log:
    return _fields(handle)[0].finish(shared)


def note_returned(handle: Handle) -> None:
    """The script may have taken the task's result to be the accumulator."""
    if name := _fields(handle)[0].taken_over_by:
        hooks.tell("taken over", name)


@by_class
def may_take_over(cls: type) -> bool:
    """Say whether an array's `+=` may leave the operation to an operand of this class."""
    if issubclass(cls, np.ndarray):
        return cls.__array_ufunc__ is not np.ndarray.__array_ufunc__
    has_hooks = hasattr(cls, "__array_ufunc__") or hasattr(cls, "__array_priority__")
    return has_hooks and not (cls is Handle or issubclass(cls, np.generic))


def offered(handle: Handle) -> dict[int, Any]:
    return _fields(handle)[0].offered


def replay(target: Any, *logs: Log) -> None:
    """Apply logs to the accumulator, in order."""
    for number, log in enumerate(logs):
        try:
            with np.errstate(**USUAL_ERRORS), contextlib.redirect_stdout(io.StringIO()) as printed:
                copies = _Replay(target, log).run(number)
            _note_borrowed(copies, number)
            if printed.tell():  # It could not be put back among the task's own lines.
                raise _look("calls a method that prints")
        except Exception as error:
            vars(error)["tessel_log"] = number  # So that the script can name the call.
            raise


def steps_of(log: Log) -> list[Step]:
    """Return those for a slab. It cannot follow settings, and only warning filters matter to it."""
    return [
        ("refresh", [], {}) if step[0] == "settings" and "warnings" not in step[2] else step
        for step in all_steps(log)
    ]


def all_steps(log: Log) -> list[Step]:
    return marshal.loads(log.steps if isinstance(log, Sheaf) else log)  # type: ignore[no-any-return]


def data_of(operand: tuple[Any, ...], log: Log) -> Block:
    """Return an operand's encoding, in memory that decoding will not use."""
    data: int | bytes = operand[2]
    return log.read(data).toreadonly() if type(data) is int and isinstance(log, Sheaf) else data  # type: ignore[return-value]


def _encoded(group: list[Any]) -> bytes:
    return b"".join(codec.encode(group, origin=immutables.running))


def _is_joined(pieces: list[codec.Buffer], data: bytes) -> bool:
    starts = [0, *itertools.accumulate(map(len, pieces))]
    return starts[-1] == len(data) and all(map(data.startswith, pieces, starts))


def _note_borrowed(copies: dict[int, tuple[Any, object]], log: int) -> None:
    for slot in sorted(copies):  # Holders come before what they hold.
        # Not by a variable, whose reference to it the interpreter may borrow and not count.
        is_kept = sys.getrefcount(copies[slot][0]) > 2
        outlasted = is_same(copies[slot][1], outline(copies[slot][0]), copies[slot][0])
        if is_kept or not outlasted:
            borrowed.append(Borrowed(copies[slot][0], log, slot, copies[slot][1], outlasted))
        del copies[slot]


class _Replay:
    def __init__(self, target: Any, log: Log) -> None:
        self._handles, self._log = [target], log
        self._steps = all_steps(log)
        self._slots: dict[int | None, Any] = {}
        self._operands: set[int] = set()  # The ids of what those hold.
        self._unseen: set[int] = set()  # Slots of borrowed operands that are still to come.
        self._copies: dict[int, tuple[Any, object]] = {}

    def run(self, number: int) -> dict[int, tuple[Any, object]]:
        """Return the operands that were borrowed, and the outlines that they had, by slot."""
        steps = self._steps
        if steps and steps[-1][0] == "views":  # They are made together, and filled at each use.
            self._operand(*steps.pop()[1])
        if steps and steps[-1][0] == "borrowed":
            self._unseen = set(steps.pop()[1])
        operand = self._operand
        with contextlib.ExitStack() as stack:
            for name, operands, keywords in steps:
                if name == "settings":
                    self._handles.append(stack.enter_context(arithmetic.applied(keywords)))
                    continue
                if name == "call" and operands[0][0] == HANDLE:
                    _require_plain(operand(operands[0]))
                named = {key: operand(value) for key, value in keywords.items()}
                given = list(map(operand, operands))
                is_users = (
                    bool(given) and name not in ("refresh", "getattr") and _is_users[type(given[0])]
                )
                before = _encoded(given[1:]) if is_users else None
                self._handles.append(OPERATIONS[name](*given, **named))
                if steps[0][0] == WATCHED and name in ("getitem", "getattr", "call"):
                    self._refuse_operand(self._handles[-1])
                if is_users and _encoded(given[1:]) != before:
                    raise _too_late(type(given[0]), f"__{name}__")
        may_reach_any = any(map(_has_code.__getitem__, map(type, self._handles)))
        after_log(number, None if may_reach_any else self._handles)
        return self._copies

    def _operand(self, operand: Any) -> Any:
        if type(operand) is not tuple:
            return operand
        if operand[0] == HANDLE:
            return self._handles[operand[1]]
        _, slots, data = operand
        known = [None if slot is None else self._slots.get(slot) for slot in slots]
        if type(data) is int and isinstance(self._log, Sheaf):
            if known[0] is None and self._updates_an_array():  # Which keeps nothing of it.
                return codec.decode_array(self._log.read(data))
            data = data_of(operand, self._log)
        group = codec.decode(data, known if any(item is not None for item in known) else ())
        self._slots.update(zip(slots, group, strict=True))
        self._operands.update(id(self._slots[slot]) for slot in slots if slot is not None)
        for slot in self._unseen.intersection(slots) if self._unseen else ():
            self._copies[slot] = self._slots[slot], outline(self._slots[slot])
            self._unseen.remove(slot)
        return group[0]

    def _refuse_operand(self, part: object) -> None:
        if id(part) in self._operands:
            raise unfit(
                "the task stores an object in an Accumulate argument, and then updates it there."
                " Finish the object first, or declare the argument ReadWrite"
            )

    def _updates_an_array(self) -> bool:
        name, operands, _ = self._steps[len(self._handles) - 1]
        return name[1:] in _IN_PLACE and type(self._handles[operands[0][1]]) is np.ndarray


def _require_plain(method: Any) -> None:
    """The script could not see this part's class, or else the call would be `ReadWrite`."""
    cls, name = type(getattr(method, "__self__", method)), getattr(method, "__name__", "__call__")
    home = next((base for base in cls.__mro__ if name in vars(base)), None)
    if home is None or not is_plain_container(home):
        raise _too_late(cls, name)


def _too_late(cls: type, method: str) -> BaseException:
    return unfit(
        f"the task's update of an Accumulate argument runs {cls.__name__}.{method}, which cannot"
        " be put off until after the task. Declare it ReadWrite"
    )


_is_users = ByClass(is_user_class)


@ByClass
def _has_code(cls: type) -> bool:
    """Say whether an operation on an instance may run code that changes other objects."""
    if cls is MethodType:
        return True
    names = [(k, v) for base in cls.__mro__ for k, v in vars(base).items()]
    return any(
        (type(value) is FunctionType and name.strip("_") in OPERATIONS) or type(value) is property
        for name, value in names
    )


def _fields(handle: Handle) -> tuple[Recording, int]:
    return object.__getattribute__(handle, "fields")  # type: ignore[no-any-return]


def _look(action: str) -> TaskMisuse:
    return misuse(
        f"the task looks at an Accumulate argument (it {action}), but may only add to it, with"
        " `+=`, item assignment, append, extend, add, update or a ufunc's `out=`. Declare it"
        " ReadWrite"
    )


def _updating(name: str) -> Callable[[Handle, Any], Handle]:
    return lambda self, other: _fields(self)[0].log(name, self, other)


def _looking(name: str) -> Callable[..., Any]:
    def look(*_: Any, **__: Any) -> Any:
        raise _look(f"uses __{name}__")

    return look


OPERATIONS: dict[str, Callable[..., Any]] = {
    "getattr": getattr,
    "setattr": setattr,
    "getitem": operator.getitem,
    "setitem": operator.setitem,
    "call": operator.call,
    "seterr": np.seterr,
    "refresh": lambda value: None,
    WATCHED: lambda: None,
}
for _name in _IN_PLACE:
    OPERATIONS[f"i{_name}"] = getattr(operator, f"i{_name}")
    setattr(Handle, f"__i{_name}__", _updating(f"i{_name}"))
for _name in [*_LOOKS, *_IN_PLACE, *(f"r{name}" for name in _IN_PLACE)]:
    setattr(Handle, f"__{_name}__", _looking(_name))
