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
from collections.abc import Callable, Iterator, Sequence
from types import CodeType, FrameType
from typing import Any

from tessel.cpython.splicing import with_hook_for_is
from tessel.values import _identity, after_import, errors, hooks
from tessel.values.by_class import ByClass
from tessel.values.modules import is_user_file

_ATOMS = str, bytes, int, float
_COPIED = (
    *(*_ATOMS, complex, tuple, frozenset, range, slice, decimal.Decimal, fractions.Fraction),
    *(datetime.date, datetime.time, datetime.timedelta, datetime.tzinfo, pathlib.PurePath),
)
_MOST_HASHES = 2**17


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
refusal: Callable[[str], BaseException] = errors.misuse  #: One that stands if it is caught.
merged_tuples: set[int] = set()  #: The same for `tuples`, by id.
identified: dict[int, Any] = {}  #: The doubtful values whose `id` was taken, by their contents.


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
        hooks.unwatched[watched] = code
        after_import.once("numba.core.bytecode", _show_originals)
    return watched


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
    is_numpys = cls.__module__.startswith("numpy") and hasattr(cls, "itemsize")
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
    batches = _identity.gather(value) if merged.hashes else ()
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
        raise refusal(
            f"this line tests the identity of equal values of type {type(first).__name__}, and such"
            " a value has been copied between processes. Compare them with == instead of `is` or"
            " `id`, or use None, an Enum or object() as a sentinel"
        )


def _check_id(value: Any) -> None:
    if _may_be_copy(value):
        leaves = (leaf if is_copied[type(leaf)] else id(leaf) for leaf in _leaves(value))
        if (key := hash((type(value), *leaves))) in identified:
            check_pair(identified[key], value)
        identified[key] = value


_is_checked = ByClass(lambda cls: _has_copies(cls) or _is_array(cls))
_identity.install(
    _is_checked, _UsersFiles(), check_pair, _check_id, id, operator.is_, operator.is_not
)
