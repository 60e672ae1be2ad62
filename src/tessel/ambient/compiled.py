"""The user's compiled libraries, and whether anything has changed the state inside one.

That state is the library's variables, the blocks that they lead to (see `memory`), and what it
keeps in the C and Fortran runtimes (see `runtimes`).

Import it before the script's first line. It leaves NumPy for the script to import.
"""

import ctypes
import functools
import importlib.machinery
import itertools
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from types import ModuleType
from typing import Any

from tessel.ambient import elf, heap, loader, patches, runtimes, threads, variables
from tessel.ambient.memory import Change, Memory
from tessel.values import after_import, origin
from tessel.values.modules import is_user_file

_STARTS_THREAD = re.compile("pthread_create|_M_start_thread")
#: A compiler's runtime has one of these. It counts as the system's, wherever it lies.
_OF_RUNTIMES = "_gfortran_st_open", "GOMP_parallel", "__cxa_throw"
_C_LIBRARY = os.fsdecode(loader.Entry.from_address(ctypes.PyDLL("libc.so.6")._handle).path)
_SYSTEM = (
    *("/usr/lib", "/lib"),
    *(os.path.realpath(f"{prefix}/lib") + "/" for prefix in (sys.base_prefix, sys.prefix)),
    os.path.dirname(os.path.realpath(_C_LIBRARY)) + "/",  # Nix and some sites keep it elsewhere.
)


class Library:
    def __init__(self, name: str, functions: set[str], parts: Iterable[runtimes.Part]) -> None:
        self.name = name
        self.functions = functions  #: The names by which Python code would use it.
        #: Whether its state is residue. That of one that only an installed package uses, such as a
        #: site's HDF5, is as much its own affair as that package's.
        self.is_followed = True
        self.is_needed_only = False  #: Whether only another library of the user's calls it.
        self.is_shared = False  #: Whether an installed package needs such a one too.
        self.runs_unasked = False  #: Whether that, or a thread of its own, may run it at any time.
        self.lists_variables = False  #: Whether it uses `environ`.
        self.was_called = False  #: Before Tessel could see what that changed.
        self.parts = list(parts)
        self.holders = {name, *(part.name for part in self.parts)}  #: Of its residue.
        self.mark_parts()

    def mark_parts(self) -> None:
        self._fresh_parts = [part.read() for part in self.parts]

    def with_needed(self) -> list["Library"]:
        """Return it, and the followed ones that may run when it does."""
        return [self]

    def changes(self) -> Iterator[Change]:
        yield from ()

    def changed_parts(self) -> list[runtimes.Part]:
        pairs = zip(self.parts, self._fresh_parts, strict=True)
        return [part for part, fresh in pairs if part.read() != fresh]

    def checksum(self) -> int:
        """Of the changes, and 0 if there are none."""
        return sum(map(hash, (*self.changes(), *(part.read() for part in self.changed_parts()))))

    def is_changed(self) -> bool:
        return self.was_called or any(self.changes()) or bool(self.changed_parts())


class Loaded(Library):
    def __init__(self, path: str, entry: loader.Entry, module: ModuleType | None) -> None:
        file, base = elf.read(path), entry.base
        functions = file.exports if module is None else set(_names_in(module))
        self._path, self._slots = path, [(name, base + slot) for name, slot in file.slots]
        super().__init__(entry.name, functions, runtimes.used_by(path, dict(self._slots)))
        self.is_users, self._needed = _is_users(path), file.needed
        #: Whether its code runs only when it is asked for.
        self.is_inert = module is None or _is_f2pys(module)
        self.has_units = bool(file.imports & runtimes.FORTRAN_OPENS)
        self.sets_variables = not variables.SETTERS.isdisjoint(file.imports)
        self.lists_variables = any(name.lstrip("_") == "environ" for name in file.imports)
        self.has_threads = any(map(_STARTS_THREAD.search, file.imports))
        self.descriptors = count_descriptors()  #: How many were open once it had loaded.
        self.older_threads = threads.other_threads()
        first = base + min((start for start, _ in file.code), default=0) & -heap.PAGE
        end = base + max(map(sum, file.code), default=0)
        self.code = range(first, end, heap.PAGE)  #: Its pages.
        self.is_followed = False
        self.memory = Memory(file, base, ctypes.addressof(entry), is_module=module is not None)

    def follow(self, *, is_needed_only: bool = False) -> None:
        self.is_needed_only, self.is_shared, self.runs_unasked = is_needed_only, False, False
        if not self.is_followed and self.name not in os.environ.get("LD_PRELOAD", ""):
            self.is_followed = True
            heap.follow(self._slots, self._path)

    def needed(self) -> list["Loaded"]:
        """Return it, and all of the user's that the loader brings with it."""
        found = [self]
        for library in found:  # The list grows as it is read.
            names = library._needed
            found += [each for each in loaded() if each.name in names and each not in found]
        return found

    def with_needed(self) -> list[Library]:
        return [each for each in self.needed() if each is self or each.is_followed]

    def is_beside(self, folder: str) -> bool:
        return os.path.realpath(self._path).startswith(os.path.realpath(folder) + "/")

    def changes(self) -> Iterator[Change]:
        with heap.Heap() as blocks:
            yield from (c for c in self.memory.changes(blocks) if not self.is_carried(c.variable))

    def is_carried(self, variable: str) -> bool:
        """Say whether it is one of f2py's that the script has set, which calls bring along."""
        return patches.carries(variable, *self.memory.extent_of(variable))


#: Those that are loaded.
LIBRARIES: list[Library] = []
#: Each is told of every library that joins them.
on_load: list[Callable[[Library], None]] = []
is_cffi_used = False  #: To load one of them.
_seen: set[bytes] = set()
_sent: set[str | None] = set()


def loaded() -> list[Loaded]:
    """Return those that have variables of their own."""
    return [library for library in LIBRARIES if isinstance(library, Loaded)]


def followed() -> list[Loaded]:
    return [library for library in loaded() if library.is_followed]


def count_descriptors() -> int:
    return len(os.listdir("/proc/self/fd"))


def watch() -> None:
    """Follow the libraries that the user's code has loaded, and those that it will."""
    modules = {vars(m).get("__file__"): m for m in [*sys.modules.values()] if type(m) is ModuleType}
    _add_new(modules)
    _follow(ctypes.CDLL, "__init__")
    after_import.once("cffi.api", lambda api: _follow(api.FFI, "dlopen"))
    importer: Any = importlib.machinery.ExtensionFileLoader
    execute = importer.exec_module

    def execute_and_add(self: Any, module: ModuleType) -> None:
        follow_needed()
        execute(self, module)
        if _is_users(self.path) or ("." not in self.name and _is_f2pys(module)):
            _add_new({self.path: module}, self.path)

    importer.exec_module = execute_and_add


def note_call(name: str) -> None:
    """The script called a function of this name before Tessel was there."""
    if name in runtimes.RAND[1] | runtimes.RAND48[1]:
        add_c_library()
    for library in LIBRARIES:
        library.was_called |= name in library.functions


def _follow(owner: Any, name: str) -> None:
    load = getattr(owner, name)

    @functools.wraps(load)
    def load_and_add(*args: Any, **kwargs: Any) -> Any:
        global is_cffi_used
        frame: Any = sys._getframe(1)
        while frame.f_globals.get("__name__", "").startswith(("ctypes", "numpy.ctypeslib")):
            frame = frame.f_back
        is_sent = frame.f_globals.get("__name__") == "tessel.values.foreign"
        if is_sent and args[1] not in _sent:  # A worker may do this for each call.
            _sent.add(args[1])
        elif not is_user_file(frame.f_code.co_filename):
            return load(*args, **kwargs)
        is_cffi_used |= name == "dlopen"
        _add_new({})
        result = load(*args, **kwargs)
        _add_new(
            {},
            os.fsdecode(args[1])
            if len(args) > 1 and isinstance(args[1], str | os.PathLike)
            else "",
        )
        add_c_library()
        return result

    setattr(owner, name, load_and_add)


@functools.cache
def add_c_library() -> None:
    for (draws, seeds), part in runtimes.C_GENERATORS:
        LIBRARIES.append(library := Library(part.name, draws | seeds, [part]))
        for listener in on_load:
            listener(library)


def _add_new(modules: dict[Any, ModuleType], named: str = "") -> None:
    """Add those of the new libraries that are the user's, or that the user `named`."""
    new = []
    for entry in loader.entries():
        if entry.path not in _seen and os.path.isfile(path := os.fsdecode(entry.path)):
            _seen.add(entry.path)
            if _is_users(path) or entry.name == os.path.basename(named):
                library = Loaded(path, entry, modules.get(path))
                folders = origin.directory, os.path.dirname(named) or origin.directory
                if path in modules or any(map(library.is_beside, folders)):
                    library.follow()
                new.append(library)
    for library in [*loaded(), *new]:
        if library.name == os.path.basename(named):
            library.follow()
    LIBRARIES.extend(new)
    follow_needed()
    for library, listener in itertools.product(new, on_load):
        listener(library)


def follow_needed() -> None:
    """Follow what followed libraries need. For compilers' runtimes, see `runtimes`."""
    models = [each for each in followed() if not each.is_needed_only]
    needed = {each.name: each for model in models for each in model.needed()}
    if len(needed) == len(models):
        return
    others = (os.fsdecode(each.path) for each in loader.entries() if each.name not in needed)
    shared = needed.keys() & {name for path in others for name in _needed_by(path)}
    compilers = (e.needed() for e in needed.values() if not e.functions.isdisjoint(_OF_RUNTIMES))
    of_compilers = [each for found in compilers if found[0] not in models for each in found]
    for library in set(needed.values()).difference(models, of_compilers):
        library.follow(is_needed_only=True)
        library.is_shared = any(library in needed[name].needed() for name in shared)
        library.runs_unasked = library.is_shared or library.has_threads


@functools.cache
def _needed_by(path: str) -> list[str]:
    return elf.read(path, has_names=False).needed if os.path.isfile(path) else []


def _is_users(path: str) -> bool:
    return is_user_file(path) and not os.path.realpath(path).startswith(_SYSTEM)


def _is_f2pys(module: ModuleType) -> bool:
    return "__f2py_numpy_version__" in vars(module)


def _names_in(module: ModuleType) -> Iterator[str]:
    """To f2py, a Fortran module is an object with routines and variables."""
    for name, value in vars(module).items():
        inner = vars(value) if type(value).__name__ == "fortran" else ()
        words = [word for word in inner if word[0] != "_"] or [name]
        yield from words * (name[0] != "_" and type(value) is not ModuleType)
