"""A guess at which files the tasks called so far may write, from the words in their code.

Nothing is known of a task's undeclared writes until it has run. The guess decides only whether the
script waits for that before it uses a path. Every use is checked either way.
"""

import inspect
import os
import re
from collections.abc import Sequence
from types import CodeType, FunctionType

from tessel.usercode.gating import sources
from tessel.usercode.modes import Mode, Parameters
from tessel.usercode.sites import Sites

_WRITING = re.compile(
    r"open|save|write|dump|copy(file|tree|2)|move|rename|replace$|mkdir|makedirs|touch|unlink|rmtree"
    r"|to_(csv|netcdf|zarr|parquet|hdf|pickle|json|file)|tofile|memmap|flush|connect"
    r"|Dataset$|File|subprocess|system$|Popen|check_(call|output)|popen"
)
_STARTING = re.compile("subprocess|system|Popen|check_(call|output)|popen")
_QUERYING = re.compile("sqlite3|connect$|create_engine|(to|read)_sql")
_MAX_FUNCTIONS = 256


class Hints:
    def __init__(self, sites: Sites) -> None:
        self._sites, self._count = sites, 0
        self._has_writers = False
        self._words: set[str] = set()  # Of those that may write.
        self._objects: set[int] = set()  # The ids of the globals that tasks name.
        self._all_words: set[str] = set()
        self._naming: dict[str, list[int]] = {}  # Sites that declare no path, by a file's name.

    @property
    def has_writers(self) -> bool:
        self._catch_up()
        return self._has_writers

    def saw_writer(self) -> None:
        self._has_writers = True

    def is_in_loop(self, code: CodeType | None, line: int) -> bool:
        """Whether a task has been called from further down than the script now is."""
        return any(site.code is code and site.line > line for site in self._sites.by_number)

    def name(self, path: str) -> bool:
        """Whether a task that may write has this path's last part in its code."""
        self._catch_up()
        return _is_among(path, self._words)

    def spell(self, path: str) -> bool:
        """The same for the whole path."""
        self._catch_up()
        return path in self._words or os.path.relpath(path or "/") in self._words

    def mention(self, path: str) -> bool:
        """The same for any task."""
        self._catch_up()
        return _is_among(path, self._all_words)

    def start(self, path: str) -> bool:
        """The same for its folder and the start of its name, as in f"out/m{member}.nc"."""
        return self.has_writers and any(f"/{word}" in path for word in self._words if "/" in word)

    def suffix(self, path: str) -> bool:
        suffix = os.path.splitext(path)[1]
        return self.has_writers and bool(suffix) and any(w.endswith(suffix) for w in self._words)

    def share(self, item: object) -> bool:
        """Whether a task uses this object too, and so may use the same files through it."""
        self._catch_up()
        return item is not None and id(item) in self._objects

    def new_readers(self, path: str) -> Sequence[int]:
        """Return, once each, the sites that declare no path and have this file's name in code."""
        if self._count < len(self._sites.by_number):
            self._catch_up()
        return self._naming.pop(path.rpartition("/")[2], ()) if self._naming else ()

    def _catch_up(self) -> None:
        sites = self._sites.by_number
        while self._count < len(sites):
            function, self._count = sites[self._count].function, self._count + 1
            codes = _reached(function)
            known = getattr(function, "__globals__", {})
            self._objects.update(id(known.get(name)) for code in codes for name in code.co_names)
            self._all_words |= (words := _words_in(codes))
            names = {word.rpartition("/")[2] for word in words if "." in word.strip(".")}
            for name in names if names and not _path_modes(function) else ():
                self._naming.setdefault(name, []).append(self._count - 1)
            if _may_write(codes):
                self._has_writers |= not _declares_outputs(function)
                self._words |= words


def seems_to_write(function: object) -> bool:
    """Whether a task seems to write files, and declares none."""
    return _may_write(_reached(function)) and not _declares_outputs(function)


def names_used(function: object) -> set[str]:
    """Return the names of files and folders that may be in a task's code."""
    return {name for word in _words_in(_reached(function)) for name in word.split("/")}


def starts_programs(function: object) -> bool:
    return any(_STARTING.fullmatch(name) for code in _reached(function) for name in code.co_names)


def mentions(function: object, path: str) -> bool:
    return _is_among(path, _words_in(_reached(function)))


def uses_databases(function: object) -> bool:
    return any(_QUERYING.match(name) for code in _reached(function) for name in code.co_names)


def _is_among(path: str, words: set[str]) -> bool:
    name = os.path.basename(path)
    return name in words or any(name in word.split("/") for word in words if name in word)


def _words_in(codes: list[CodeType]) -> set[str]:
    texts = (each for code in codes for each in code.co_consts if type(each) is str)
    return {word for text in texts for word in text.split() if len(word) > 2}


def _may_write(codes: list[CodeType]) -> bool:
    return any(_WRITING.match(name) for code in codes for name in code.co_names)


def _reached(function: object) -> list[CodeType]:
    """Return the code of a function, and of the user's global functions that it calls."""
    found, codes = [getattr(function, "__func__", function)], list[CodeType]()
    for each in found:  # The list grows as it is read.
        each = inspect.unwrap(each) if isinstance(each, FunctionType) else None
        if isinstance(each, FunctionType) and sources.is_users(each.__code__.co_filename):
            codes += (own := [each.__code__, *sources.nested_code(each.__code__)])
            named = (each.__globals__.get(name) for code in own for name in code.co_names)
            new = {item for item in named if type(item) is FunctionType and item not in found}
            found += new if len(found) < _MAX_FUNCTIONS else ()
    return codes


def _declares_outputs(function: object) -> bool:
    return any("Write" in mode.value for mode in _path_modes(function))


def _path_modes(function: object) -> list[Mode]:
    assert callable(function)
    declared = Parameters(function, as_declared=True).declarations.values()
    modes = (each.mode for declarations in declared for each in declarations)
    return [mode for mode in modes if mode.is_path]
