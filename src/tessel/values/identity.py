"""Refusing the user's `is` and `id` where a copy of an immutable value could change their answer.

Two equal values may be one object line by line if such a value has come from another process. One
object may be two if it has taken a copy's place on its contents alone; see `originals`.
"""

import datetime
import decimal
import enum
import fractions
import operator
import pathlib
import sys
import weakref
from collections.abc import Callable, Iterator, Sequence
from types import CodeType, FrameType
from typing import Any, NamedTuple

from tessel.cpython.splicing import with_hook_for_is
from tessel.values import _identity, after_import, errors, hooks
from tessel.values.by_class import ByClass
from tessel.values.modules import is_user_class, is_user_file

_ATOMS = str, bytes, int, float
_COPIED = (
    *(*_ATOMS, complex, tuple, frozenset, range, slice, decimal.Decimal, fractions.Fraction),
    *(datetime.date, datetime.time, datetime.timedelta, datetime.tzinfo, pathlib.PurePath),
)
_MOST_HASHES = 2**17
_MOST_BYTES_KEPT = 1024  # Of one value.


class _Seen:
    """Values, by their hashes. Once there are too many to keep, it has all."""

    def __init__(self) -> None:
        self.hashes: set[int] = set()

    def add(self, values: Sequence[Any]) -> None:
        for start in range(0, len(values), _MOST_HASHES):
            if len(self.hashes) <= _MOST_HASHES:
                self.hashes.update(map(hash, values[start : start + _MOST_HASHES]))

    def __contains__(self, value: Any) -> bool:
        return len(self.hashes) > _MOST_HASHES or hash(value) in self.hashes


class _Identified(NamedTuple):
    """What is remembered of a value whose `id` was taken."""

    address: int
    members: list[weakref.ref[Any]]  #: If one has ended, another object has its address.
    kept: Any  #: The value, if that does no harm. Then no other can get its address.


class _Hook:
    __contains__ = staticmethod(_identity.is_one)

    def __reduce__(self) -> str:
        return "HOOK"


class _UsersFiles(dict[str, bool]):
    def __missing__(self, file: str) -> bool:
        self[file] = False  # Finding out may call `id`.
        self[file] = is_user_file(file)
        return self[file]


HOOK = _Hook()
arrived, merged = _Seen(), _Seen()  #: In the script: decoded atoms, and what stands for copies.
#: Whether all of these atoms may have come from another process. A worker looks in its call.
have_arrived: Callable[[list[Any]], bool] = lambda atoms: (  # noqa: E731
    bool(arrived.hashes) and all(atom in arrived for atom in atoms)
)
refusal: Callable[[str], BaseException] = errors.unfit  #: One that stands if it is caught.
addresses = _Seen()  #: Those of mutable objects, as the user's code has had them from `id`.
merged_tuples: set[int] = set()  #: The same for `tuples`, by id.
#: The shapes of the `tuples` that were decoded, and of those let go while the script had them.
decoded_shapes, dropped_shapes = _Seen(), _Seen()
identified: dict[int, _Identified] = {}  #: The doubtful values, by the hash of their contents.


def watch(code: CodeType) -> CodeType:
    """Return code whose own uses of `is` are checked."""
    return with_hook_for_is(code, HOOK)


def watch_inner(code: CodeType) -> CodeType:
    inner = [watch_all(each) if type(each) is CodeType else each for each in code.co_consts]
    is_same = all(map(operator.is_, inner, code.co_consts))
    return code if is_same else code.replace(co_consts=tuple(inner))


def watch_all(code: CodeType) -> CodeType:
    """Do both, and let Numba and workers have the code as it was."""
    watched = watch(watch_inner(code))
    if watched is not code:
        note_original(watched, code)
    return watched


def note_original(hooked: CodeType, original: CodeType) -> None:
    hooks.unwatched[hooked] = original
    after_import.once("numba.core.bytecode", _show_originals)


def before_exec(code: object, caller: FrameType) -> None:
    """A task's own text runs as it is, so nothing would check its `is`."""
    is_users = is_user_file(caller.f_code.co_filename)
    if is_users and type(code) is CodeType and watch_all(code) is not code:
        raise refusal(
            "the task gives `eval` or `exec` a text that compares values with `is`, and they"
            " may be copies. Use ==, or move that test into a function"
        )


def _show_originals(module: Any) -> None:
    code_of = module.get_code_object
    module.get_code_object = lambda item: hooks.unwatched.get(code := code_of(item), code)


def _has_copies(cls: type) -> bool:
    is_numpys = str(cls.__module__).startswith("numpy") and hasattr(cls, "itemsize")
    if is_numpys:
        return cls.__hash__ is not None
    return issubclass(cls, _COPIED) and not issubclass(cls, bool | enum.Enum)


is_copied = ByClass(_has_copies)


def _are_alike(first: Any, second: Any) -> bool:
    if first is second or type(first) is not type(second) or not is_copied[type(first)]:
        return first is second
    if isinstance(first, tuple):
        return len(first) == len(second) and all(map(_are_alike, first, second))
    return bool(first == second)


def _leaves(value: Any) -> Iterator[Any]:
    if issubclass(type(value), tuple):
        for item in value:
            yield from _leaves(item)
    else:
        yield value


def _may_be_copy(value: Any) -> bool:
    return have_arrived([leaf for leaf in _leaves(value) if type(leaf) in _ATOMS and leaf == leaf])


def _is_merged(value: Any) -> bool:
    batches = _identity.gather((), [value]) if merged.hashes else ()
    is_followed = any(each is value for _, found, _ in batches for each in found[-1:])
    return value in merged if is_followed else id(value) in merged_tuples


def _is_array(cls: type) -> bool:
    return cls.__name__ == "ndarray" or hasattr(cls, "_from_sequence")


def check_pair(first: Any, second: Any) -> None:
    if not is_copied[type(first)]:
        if first is not second and type(first) is type(second) and _is_checked[type(first)]:
            hooks.found_apart(first, second)
        return
    if _is_merged(first) if first is second else _are_alike(first, second) and _may_be_copy(first):
        raise _equals_refusal(first)


def _equals_refusal(value: Any) -> BaseException:
    return refusal(
        f"this line tests the identity of equal values of type {type(value).__name__}, and such"
        " a value has been copied between processes. Compare them with == instead of `is` or"
        " `id`, or use None, an Enum or object() as a sentinel"
    )


def shape(value: tuple[Any, ...]) -> tuple[type, ...]:
    return type(value), *map(type, value)


def _can_keep(value: Any) -> bool:
    """Say whether it is small, and nothing in it can ever have a finalizer."""
    parts, size = [value], 0
    for part in parts:
        cls = type(part)
        if part is None or issubclass(cls, bool | enum.Enum):
            continue
        has_state = cls.__dictoffset__ or (is_user_class(cls) and not issubclass(cls, tuple))
        if not is_copied[cls] or has_state or cls.__weakrefoffset__ or hasattr(cls, "__del__"):
            return False
        if (size := size + sys.getsizeof(part)) > _MOST_BYTES_KEPT:
            return False
        if issubclass(cls, tuple):
            parts += part
        elif cls is slice:
            parts += part.start, part.stop, part.step
        elif issubclass(cls, datetime.datetime | datetime.time):
            parts.append(part.tzinfo)
    return True


def _has_original(value: Any) -> bool:
    """Say whether a copy would have given way to the script's own object."""
    if issubclass(type(value), tuple):
        return not (shape(value) in dropped_shapes and shape(value) in decoded_shapes)
    return type(value) is str


def _key(leaf: Any) -> Any:
    cls = type(leaf)
    if cls is slice or (cls in (int, float) and leaf == -1):  # It may have no hash, or that of -2.
        return repr(leaf)
    return leaf if is_copied[cls] else id(leaf)


def _check_id(value: Any) -> None:
    if not _may_be_copy(value):
        return
    keeps = _can_keep(value)
    if not (keeps or _has_original(value)):  # A copy's address is free before its original's.
        raise refusal(
            f"this line takes the `id` of a value of type {type(value).__name__}, which may have"
            " been copied between processes. Use the value itself as the key, or compare with =="
        )
    leaves = [*_leaves(value)]
    objects = [e for e in leaves if not (is_copied[type(e)] or e is None or type(e) is bool)]
    members = [weakref.ref(each) for each in objects if type(each).__weakrefoffset__]
    key = hash((type(value), *map(type, leaves), *map(_key, leaves)))
    # A list or dict at an old address looks like the old one, so ask if such a tuple ever came.
    is_own = len(members) < len(objects) and not (hooks.in_worker or shape(value) in decoded_shapes)
    earlier = None if is_own else identified.get(key)
    if earlier and all(member() is not None for member in earlier.members):
        if keeps and earlier.kept is not None:
            check_pair(earlier.kept, value)
        elif earlier.address != id(value) or _is_merged(value):
            raise _equals_refusal(value)
    identified[key] = _Identified(id(value), members, value if keeps else None)


_is_checked = ByClass(lambda cls: _has_copies(cls) or _is_array(cls))
_identity.install(
    _is_checked,
    _UsersFiles(),
    check_pair,
    _check_id,
    addresses.hashes,
    id,
    operator.is_,
    operator.is_not,
)
