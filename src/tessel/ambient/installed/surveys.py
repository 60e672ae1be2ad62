"""All that some libraries hold at one moment, in order to see whether a call changes it.

That is each object that their modules lead to, the variables of their compiled code, and the blocks
that those point to. Nothing here can be sent to a worker, or tell a setting from a cache.
"""

import _random
import bisect
import contextvars
import ctypes
import functools
import itertools
import os
import re
import sys
from array import array
from collections.abc import Collection, Iterable, Sequence
from typing import Any, NamedTuple

from tessel.ambient.installed import _survey, packages

_KEYS = 1024  # Of `pthread_getspecific`.
_DEPTH, _MOST_WORDS = 4, 8192  # Of blocks.
_MOST_VARIABLES = 2**21  # In words. A larger part is a model's arrays.
_NEIGHBOURS, _PAGE_WORDS = 8, 512
_RUNTIME = re.compile(
    r"(ld-|linux-|lib(c|m|dl|rt|pthread|gcc_s|stdc\+\+|gomp|ffi|crypto|ssl|python[\d.]*)\.so)"
)
_INSTALLED = re.compile(r".*/(?:site|dist)-packages/(\w+)")
_SMALLEST_FLOAT = 5e-324
_get_specific = ctypes.PyDLL(None).pthread_getspecific
_get_specific.restype = ctypes.c_void_p

Span = tuple[int, int]  #: An address, and a number of words.


class Changes(NamedTuple):
    objects: list[Any]
    spans: list[Span]  #: Around the words that changed.
    words: int  #: The most that changed in one place.
    is_any: bool


class Survey:
    def __init__(self, wanted: Collection[str], more: Iterable[Any] = ()) -> None:
        self._packages = packages.used_by(wanted)
        self._context = dict(contextvars.copy_context())
        self._walk(wanted, more)
        self._others = self._look_at_others()
        self._marks = _survey.marks(self.objects)
        self._specific = _thread_specific()
        roots = (
            variables_of(self._packages)
            + pack([self._specific.buffer_info()])
            + _insides(self.objects)
        )
        self._first_block = len(roots) // 16
        self._spans = with_blocks(roots)
        self._memory = _survey.copy(self._spans)

    def _walk(self, wanted: Collection[str], more: Iterable[Any]) -> None:
        modules = sorted([*sys.modules.items()], key=lambda item: item[0] not in wanted)
        self._modules = {
            id(packages.names_of(module)): name
            for name, module in reversed(modules)
            if name.partition(".")[0] in self._packages and packages.is_surveyed(name)
        }
        roots = [packages.names_of(sys.modules[name]) for name in reversed(self._modules.values())]
        self.objects, self._holders = reach([*roots, *self._context.values(), *more])

    def changes(self) -> Changes:
        places = self._places(_indexes(self._memory, _survey.copy(self._spans)))
        objects = [self.objects[at] for at in _indexes(self._marks, _survey.marks(self.objects))]
        context = dict(contextvars.copy_context())
        objects += [item for key, item in context.items() if self._context.get(key) is not item]
        others_changed = self._others != self._look_at_others() or len(context) < len(self._context)
        spans = [_around(span, offsets) for (span, _), offsets in places.items()]
        words = max(map(len, places.values()), default=0)
        return Changes(objects, spans, words, bool(places or objects or others_changed))

    def way_to(self, item: Any) -> tuple[str, list[Any]] | None:
        """Return a module, and the objects that lead from it to an item, if any module does."""
        at = next((at for at, each in enumerate(self.objects) if each is item), -1)
        way, holders = [], array("q", self._holders)
        while at >= 0:
            way.append(self.objects[at])
            at = holders[at]
        module = self._modules.get(id(way[-1])) if way else None
        return None if module is None else (module, way[-2::-1])

    def _look_at_others(self) -> object:
        """A new module or thread-local may hold anything, and a processor has modes."""
        return (
            len(sys.modules),
            len(variables_of(self._packages)),
            _thread_specific(),
            not _SMALLEST_FLOAT * 1.0,
        )

    def _places(self, words: Sequence[int]) -> dict[tuple[Span, int], list[int]]:
        """Return the offsets of these words, by their span and their page of it."""
        spans = unpack(self._spans) if words else []
        starts = [0, *itertools.accumulate(size for _, size in spans)]
        found: dict[tuple[Span, int], list[int]] = {}
        for word in words:
            offset = word - starts[at := bisect.bisect(starts, word) - 1]
            # An old pointer may lead to anyone's block. To free its own, a library changes more.
            if at < self._first_block or not _survey.has_gone(*spans[at]):
                found.setdefault((spans[at], offset // _PAGE_WORDS), []).append(offset)
        return found


def variables_of(wanted: Collection[str]) -> bytes:
    found = (
        spans for path, spans in _survey.libraries() if _package_of_library(path) in ("", *wanted)
    )
    return pack(span for each in found for span in unpack(each) if span[1] <= _MOST_VARIABLES)


def compiled_code_has(words: Collection[str], wanted: Collection[str]) -> bool:
    """Say whether an extension module of these packages has all the words, as any text."""
    return any(
        all(_has_word(path, spans, word) for word in words)
        for path, spans in _survey.libraries()
        if _package_of_library(path) in wanted and not os.path.basename(path).startswith(b"lib")
    )


@functools.cache
def _has_word(path: bytes, spans: bytes, word: str) -> bool:
    with open(path, "rb") as file:
        if f"{word}\0".encode() in file.read():
            return True
    return id(sys.intern(word)) in array("Q", _survey.copy(spans))


def with_blocks(spans: bytes, depth: int = _DEPTH) -> bytes:
    return _survey.follow(spans, _heap_start(), depth, _MOST_WORDS)


@functools.cache
def _package_of_library(path: bytes) -> str | None:
    """Return "" for one that any package may use, and None for one that is never surveyed."""
    text = os.fsdecode(path)
    if not text or _RUNTIME.match(os.path.basename(text)) or "/lib-dynload/" in text:
        return None
    if found := _INSTALLED.match(text):
        # A wheel keeps other libraries in a folder that is named for the distribution.
        return found[1] if found[1] in sys.modules else ""
    owner = next(filter(packages.is_surveyed, re.split("[/.]", text)), None)
    return owner if ".cpython-" in text or ".abi3." in text else ""


def _around(span: Span, offsets: list[int]) -> Span:
    first, end = max(0, offsets[0] - _NEIGHBOURS), min(span[1], offsets[-1] + 1 + _NEIGHBOURS)
    return span[0] + 8 * first, end - first


@functools.lru_cache(maxsize=1)
def _fences(module_count: int) -> list[Any]:
    """Return what a walk must not enter, lest it go through the whole process."""
    modules = [*sys.modules.values()]
    return [sys.modules, *modules, *map(packages.names_of, modules)]


@functools.lru_cache(maxsize=1)
def _own_classes(module_count: int) -> list[Any]:
    """A hook, as in `catch_warnings`, leads to the session, which Tessel's threads change."""
    return [
        each
        for name, module in [*sys.modules.items()]
        if name.startswith("tessel.") and "._" not in name  # Compiled ones wrap a library's code.
        for each in _classes_in(name, len(vars(module)))
    ]


@functools.cache
def _classes_in(name: str, size: int) -> list[Any]:
    """A module grows for as long as it is being imported."""
    classes = (each for each in [*vars(sys.modules[name]).values()] if issubclass(type(each), type))
    return [each for each in classes if each.__module__ == name and not issubclass(each, dict)]


def reach(roots: list[Any]) -> tuple[list[Any], bytes]:
    """Return all that these lead to, and for each the index of its holder, or -1, as a word."""
    return _survey.reach(roots, _fences(len(sys.modules)), _own_classes(len(sys.modules)))


def reachable(
    roots: list[Any], more_fences: Iterable[Any] = (), closed: Iterable[type] = ()
) -> list[Any]:
    return _survey.reach(roots, [*_fences(len(sys.modules)), *more_fences], [*closed])[0]


def packages_among(values: list[Any]) -> set[str]:
    """Return the packages of some values, and of the objects inside them."""
    # A user's cache is wrapped by Tessel, whose classes lead to the packages that it uses itself.
    objects = reachable(values, _own_classes(len(sys.modules)))
    kinds = {type(each): each for each in objects}.values()
    return {*map(packages.of, (*values, *kinds, *filter(callable, objects)))} - {""}


def blocks_of(objects: list[Any], depth: int = _DEPTH) -> bytes:
    return with_blocks(_insides(objects), depth)


def all_memory(objects: list[Any], more: Iterable[Span], but: Collection[str]) -> bytes:
    """Copy these, the variables of all packages but some, and the blocks that they lead to."""
    found = (
        spans
        for path, spans in _survey.libraries()
        if _package_of_library(path) not in (None, *but)
    )
    insides = _survey.insides(objects, ctypes.Array.__mro__[1])
    roots = b"".join(found) + insides + pack(more)
    return _survey.copy(_survey.follow(roots, _heap_start(), sys.maxsize, sys.maxsize))


def _insides(objects: list[Any]) -> bytes:
    return _survey.insides(objects, _random.Random)


def _thread_specific() -> "array[int]":
    return array("Q", (_get_specific(key) or 0 for key in range(_KEYS)))


@functools.cache
def _heap_start() -> int:
    with open("/proc/self/stat", "rb") as file:
        return int(file.read().rpartition(b")")[2].split()[44]) or sys.maxsize


def pack(spans: Iterable[Span]) -> bytes:
    return array("Q", itertools.chain.from_iterable(spans)).tobytes()


def unpack(spans: bytes) -> list[Span]:
    words = array("Q", spans)
    return list(zip(words[::2], words[1::2], strict=True))


def _indexes(one: bytes, other: bytes) -> Sequence[int]:
    return array("Q", _survey.differences(one, other))
