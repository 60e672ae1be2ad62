"""When an operation is lifted, and the lifting of operators, items and attributes.

Whether it is depends on what the script has synced, and never on what has arrived. So a resumed run
submits the same tasks.
"""

import functools
import types
from collections.abc import Callable, Iterable
from functools import partial
from operator import attrgetter, itemgetter
from types import FrameType
from typing import TYPE_CHECKING, Any

import numpy as np

from tessel.script import containers, engine, native
from tessel.script._calling import place_of
from tessel.script.forwarding import ARITHMETIC, COMPARISONS, UNARY, WAIT
from tessel.script.future import Future, is_settled
from tessel.script.lifting import operations, table
from tessel.script.lifting.debt import Debt
from tessel.script.lifting.functions import Method, lift_call
from tessel.script.lifting.parts import Parts, Step, is_constant
from tessel.script.lifting.places import Operation, Places, may_change_its_object
from tessel.script.lifting.text import Text
from tessel.script.lifting.walks import Walks
from tessel.script.renaming.plan import is_fixed, unwrap
from tessel.script.renaming.trap import gives_view, is_plain_index
from tessel.script.tasks import Options, Task
from tessel.values.by_class import ByClass
from tessel.values.errors import CannotTravel
from tessel.values.nodes import ATOMS

if TYPE_CHECKING:
    from tessel.script.calls import Caller
    from tessel.script.link import Link
    from tessel.script.renaming.objects import Objects

#: A lifted operation costs a thousand plain ones, and gains only if more calls follow it. So each
#: call of a task earns some, and a script that has used them up waits and works by itself.
_EARNED_BY_A_CALL, _MOST_SAVED = 32, 4096
_MAX_OPERANDS = 8192
_PLAIN, _PENDING, _UNFIT = range(3)
_VIEWS = {"T", "data", "flat", "imag", "real", "values"}  # Attributes that show all of an object.
_LIBRARIES = ("numpy", "pandas", "xarray")
_FUNCTIONS = {name: f"operator:__{name}__" for name in (*ARITHMETIC, *COMPARISONS, *UNARY)}
_FUNCTIONS |= {f"i{name}": f"operator:__i{name}__" for name in ARITHMETIC}
del _FUNCTIONS["matmul"], _FUNCTIONS["imatmul"]  # See `table`.


@ByClass
def _package(cls: type) -> str:
    return containers.module_of(cls).partition(".")[0]


@functools.cache
def _task(function: Callable[..., Any], returns: int | None) -> Task:
    return Task(function, Options(returns=returns))


class Lifter:
    """Each method that lifts returns WAIT if the caller must sync and do the operation itself."""

    def __init__(
        self, link: "Link", caller: "Caller", objects: "Objects", parts: Parts, debt: Debt
    ) -> None:
        self.places, self.parts, self.debt = Places(), parts, debt
        self.text, self.call = Text(self), partial(lift_call, self)
        self._link, self._caller, self._objects = link, caller, objects
        self._allowance = self._calls = 0
        self._walks: Walks | None = None

    def is_pending(self, item: Any) -> bool:
        if type(item) is Future and not is_settled(item):
            return True
        item = unwrap(item)
        return type(item) in native.real_types and bool(self._objects.cells_behind([item]))

    def are_fit(self, operands: Iterable[Any]) -> bool:
        """Say whether something among these is pending, and the rest is only data."""
        return self._survey(operands) == _PENDING

    def are_data(self, operands: Iterable[Any]) -> bool:
        return self._survey(operands) != _UNFIT

    def _survey(self, operands: Iterable[Any]) -> int:
        found, unvisited = _PLAIN, list(operands)
        for item in unvisited:  # The list grows as it is read.
            if type(item) in ATOMS:
                continue
            if self.is_pending(item):
                found = _PENDING
                continue
            cls = native.real_type(item := unwrap(item))
            if cls is list or cls is tuple or cls is dict:
                if len(unvisited) + len(item) > _MAX_OPERANDS:
                    return _UNFIT
                unvisited += [*item, *item.values()] if cls is dict else item
            elif cls is slice:
                unvisited += item.start, item.stop, item.step
            elif not _is_data(item, cls):
                return _UNFIT
        return found

    def may_lift(self, frame: FrameType) -> bool:
        calls = self._link.submitted - self._caller.helper_tasks
        earned, self._calls = (calls - self._calls) * _EARNED_BY_A_CALL, calls
        if earned:
            is_long = earned > _MOST_SAVED * _EARNED_BY_A_CALL
            self._walks = Walks(self._link.next_ticket) if is_long else None
        self._allowance = min(self._allowance + earned, _MOST_SAVED)
        return (
            self._allowance > 0
            and not engine.is_plain()
            and self.places.is_clear(frame)
            and not self._link.began_by_position
        )

    def submit(
        self,
        function: Callable[..., Any],
        frame: FrameType,
        args: tuple[Any, ...],
        kwargs: dict[str, Any] | None = None,
        returns: int | None = None,
    ) -> Any:
        """Call one of `operations`, if the script's place allows it."""
        if not self.may_lift(frame):
            return WAIT
        if self._walks and self._walks.steps_left(place_of(frame), args) > self._allowance:
            self._allowance = 0
            return WAIT
        self._allowance -= 1
        try:
            result = self._caller.call_helper(_task(function, returns), args, kwargs or {}, frame)
        except CannotTravel:
            return WAIT
        self.debt.owe()
        return result

    def special(self, name: str, item: Any, args: tuple[Any, ...], frame: FrameType) -> Any:
        """Lift a call of a stand-in's special method, such as `add` for `__add__`."""
        here = self.places.operations(frame)
        if not here or not self.is_pending(item) or may_change_its_object(f"__{name}__"):
            return WAIT
        match name, args:
            case "getattr", (attribute,):
                return self._attribute(item, attribute, here, frame)
            case "getitem", (key,) if Operation.ITEM in here or (
                Operation.UPDATED_ITEM in here and _is_array(item)
            ):
                return self._item(item, key, frame)
            case "setitem" | "setattr", (key, value) if Operation.STORE in here:
                return self.store(name, item, key, value, frame)
            case "iter", () if Operation.UNPACK in here:
                return self._unpack(item, here[Operation.UNPACK], frame)
            case _, (operand,) if name[1:] in ARITHMETIC and name[0] == "i":
                is_here = Operation.UPDATE in here
                return self.update(name, item, operand, frame) if is_here else WAIT
            case _, (operand,) if name[1:] in ARITHMETIC and name[0] == "r":
                return self.operate(name[1:], (operand, item), frame)
        return self.operate(name, (item, *args), frame)

    def operate(self, name: str, operands: tuple[Any, ...], frame: FrameType) -> Any:
        if (
            name not in _FUNCTIONS
            or Operation.OPERATOR not in self.places.operations(frame)
            or may_change_its_object(f"__{name}__")
            or not self.are_fit(operands)
            or (name in ("add", "mul") and any(type(unwrap(item)) is list for item in operands))
        ):
            return WAIT  # A joined list would hold copies of the script's own objects.
        return self.submit(operations.compute, frame, (_FUNCTIONS[name], *operands))

    def update(self, name: str, target: Any, operand: Any, frame: FrameType) -> Any:
        """Lift `target += operand` or its like, and return what the target's name is then given."""
        self.parts.reunite([target])
        given, target = target, unwrap(target)
        if name not in _FUNCTIONS or not self.are_fit((target, operand)):
            return WAIT
        args = _FUNCTIONS[name], target, operand
        if type(target) is Future:
            result = self.submit(operations.update_and_return, frame, args)
            return self.part_of(target, result, frame, partial(_itself, f"__{name}__"))
        if is_fixed(target):  # `"%s" % x` would take any right operand.
            is_format = name == "imod" and isinstance(target, str | bytes)
            return WAIT if is_format else self.submit(operations.compute, frame, args)
        cls = native.real_type(target)
        is_in_place = cls is np.ndarray or (_package[cls] == "xarray")
        if not is_in_place or (cls is np.ndarray and target.dtype.kind not in "biufc"):
            return WAIT
        return WAIT if self.submit(operations.update, frame, args) is WAIT else given

    def store(self, name: str, owner: Any, key: Any, value: Any, frame: FrameType) -> Any:
        """Lift an assignment to an item or attribute. Return None if it has been."""
        self.parts.reunite([owner])
        owner = unwrap(owner)
        if name == "setitem" and _is_array(owner):
            return self._assign(owner, key, value, frame)
        # A copy would not do for an object of the script's, but a future can be tied to its place.
        is_future = type(value := unwrap(value)) is Future
        if (
            id(value) in self.parts.entries
            or not (is_future or is_fixed(value))
            or not self.are_fit((owner, key, value))
        ):
            return WAIT
        if not self.is_pending(owner) or not self._is_plain_member(owner, name, key):
            return WAIT
        function = "operator:setitem" if name == "setitem" else "builtins:setattr"
        if self.submit(operations.update, frame, (function, owner, key, value)) is WAIT:
            return WAIT
        if is_future:
            self.part_of(owner, value, frame, partial(_stored, name, key), key)
        return None

    def _assign(self, array: Any, index: Any, value: Any, frame: FrameType) -> Any:
        if type(value) is not Future or is_settled(value):
            if _is_array(value) and _is_part(unwrap(value), array, index):
                return None  # `array[index] += x` ends by assigning the view to itself.
            if not self.are_fit((array, value)) or not self.may_lift(frame):
                return WAIT
            self._allowance -= 1
        return None if self._caller.assign(array, index, value, frame) else WAIT

    def _attribute(self, owner: Any, name: str, here: Any, frame: FrameType) -> Any:
        if may_change_its_object(name) or may_change_its_object("__getattr__"):
            return WAIT
        owner = unwrap(owner)
        is_librarys = type(owner) is Future or _package[native.real_type(owner)] in _LIBRARIES
        # A write through any view changes an array, and only its own cell could be tied.
        is_arrays = issubclass(native.real_type(owner), np.ndarray)
        if (
            Operation.METHOD in here
            and is_librarys
            and not (is_arrays and name in table.PART_METHODS)
        ):
            return Method(self, owner, name).call
        if Operation.ATTRIBUTE not in here or is_arrays:
            return WAIT
        if not (is_librarys or self._is_plain_member(owner, "getattr", name)):
            return WAIT
        args, label = ("builtins:getattr", owner, name), None if name in _VIEWS else name
        result = self.submit(operations.compute, frame, args)
        return self.part_of(owner, result, frame, attrgetter(name), label)

    def _item(self, owner: Any, key: Any, frame: FrameType) -> Any:
        owner = unwrap(owner)
        if _is_array(owner) and gives_view(key, owner.ndim):
            return WAIT  # Its trap gives that without waiting.
        if not self.are_fit((owner, key)) or not self._is_plain_member(owner, "getitem", key):
            return WAIT
        result = self.submit(operations.compute, frame, ("operator:getitem", owner, key))
        if _is_array(owner) or not is_constant(key):  # An array for an index gives a copy.
            return result
        return self.part_of(owner, result, frame, itemgetter(key), key)

    def _unpack(self, items: Any, count: int, frame: FrameType) -> Any:
        if type(items := unwrap(items)) is not Future:
            return WAIT
        results = self.submit(operations.unpack, frame, (count, items), returns=count)
        if results is WAIT:
            return WAIT
        return iter(
            [
                self.part_of(items, each, frame, partial(_nth, at), at, at)
                for at, each in enumerate(results)
            ]
        )

    def part_of(
        self, whole: Any, part: Any, frame: FrameType, step: Step, key: Any = None, index: int = 0
    ) -> Any:
        """Tie a result to its operand. `index` tells apart the parts that one instruction takes."""
        label = key if type(key) is str or (type(key) is int and key >= 0) else None
        self.parts.add(part, whole, (place_of(frame), index), label, step)
        return part

    def _is_plain_member(self, owner: Any, operation: str, key: Any) -> bool:
        """Say whether getting or setting a member runs no code that could do anything else."""
        cls = native.real_type(owner)
        if cls is Future:
            return operation != "setattr" or not may_change_its_object(key)
        if issubclass(cls, np.ndarray):
            return cls is np.ndarray and operation == "getitem" and owner.dtype.kind in "biufc"
        if operation.endswith("item"):
            return cls is dict or cls is list or _package[cls] in _LIBRARIES
        if cls is not types.SimpleNamespace and not containers.is_users_class(cls):
            return False
        members = [vars(base) for base in cls.__mro__[:-1] if base is not types.SimpleNamespace]
        hooks = "__getattr__", "__getattribute__", "__setattr__"
        found = [each[key] for each in members if key in each]
        return not any(hook in each for each in members for hook in hooks) and all(
            type(each) is types.MemberDescriptorType or not hasattr(type(each), "__get__")
            for each in found
        )


def _is_array(item: Any) -> bool:
    return native.real_type(unwrap(item)) is np.ndarray


def _is_part(view: Any, array: Any, index: Any) -> bool:
    parts = index if type(index) is tuple else (index,)
    is_basic = all(map(is_plain_index, parts))
    return is_basic and native.array_layout(array[(*parts, ...)]) == native.array_layout(view)


def _is_data(item: Any, cls: type) -> bool:
    if issubclass(cls, np.ndarray):
        return not issubclass(cls, np.memmap) and not item.dtype.hasobject
    if cls is type:
        return _package[item] in ("builtins", "numpy")
    if _package[cls] == "numpy":
        return issubclass(cls, np.generic | np.dtype)
    return item is ... or cls is range or _package[cls] in table.DATA_PACKAGES


def _stored(operation: str, key: Any, owner: Any) -> Any:
    """What was stored, unless the owner may have converted it, as an array does."""
    if operation == "setattr":
        return vars(owner)[key]
    if type(owner) is not dict and type(owner) is not list:
        raise LookupError
    return owner[key]


def _nth(index: int, items: Any) -> Any:
    return tuple(items)[index]


def _itself(method: str, target: Any) -> Any:
    """What `+=` gives, once it has been done to a mutable target."""
    getattr(type(target), method)
    return target
