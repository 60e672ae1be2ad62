"""Whether anything has changed the state inside a compiled library of the user's.

That state is the library's writable data, the heap that this leads to, and what it keeps in the C
and Fortran runtimes. It may hold pointers and handles, so it never travels. It is compared with
how it was.

Import it before the script's first line. It leaves NumPy for the script to import.
"""

import ctypes
import functools
import importlib.machinery
import os
import re
import struct
import sys
from collections.abc import Iterable, Iterator
from types import ModuleType
from typing import Any

from tessel.ambient import elf, heap, patches, runtimes, variables
from tessel.values import after_import
from tessel.values.modules import is_user_file

#: Variables that the makers of extension modules add.
_BOOKKEEPING = re.compile(r"__pyx_(?!v_)|_ZGV|.*(pybind11|nanobind|f2py_|_parser\b)")
_STARTS_THREAD = re.compile("pthread_create|_M_start_thread")
_PAGE = os.sysconf("SC_PAGE_SIZE")
_libc = ctypes.PyDLL(None)

Change = tuple[int, bytes, bytes]  #: An address, what was there, and what is.


class _Link(ctypes.Structure):
    """The start of the loader's entry for one library."""

    _fields_ = (
        ("base", ctypes.c_size_t),
        ("path", ctypes.c_char_p),
        ("dynamic", ctypes.c_size_t),
        ("next", ctypes.c_size_t),
    )


_C_LIBRARY = os.fsdecode(_Link.from_address(ctypes.PyDLL("libc.so.6")._handle).path)
_SYSTEM = (
    *("/usr/lib", "/lib", f"{sys.base_prefix}/lib/", f"{sys.prefix}/lib/"),
    os.path.dirname(os.path.realpath(_C_LIBRARY)) + "/",  # Nix and some sites keep it elsewhere.
)


class Library:
    def __init__(self, name: str, functions: set[str], parts: Iterable[runtimes.Part]) -> None:
        self.name = name
        self.functions = functions  #: The names by which Python code would use it.
        self.was_called = False  #: Before Tessel could see what that changed.
        self._parts = [(part, part.read()) for part in parts]

    def changes(self) -> Iterator[Change]:
        yield from ()

    def changed_parts(self) -> list[runtimes.Part]:
        return [part for part, fresh in self._parts if part.read() != fresh]

    def checksum(self) -> int:
        """Of the changes, and 0 if there are none."""
        return sum(map(hash, (*self.changes(), *(part.read() for part in self.changed_parts()))))

    def is_changed(self) -> bool:
        return self.was_called or any(self.changes()) or bool(self.changed_parts())


class Loaded(Library):
    def __init__(self, path: str, link: _Link, module: ModuleType | None) -> None:
        self._file = file = elf.read(path)
        self._base, self._is_module = link.base, module is not None
        functions = file.exports if module is None else set(_names_in(module))
        parts = list(runtimes.used_by(path, file.imports))
        if file.thread_data and module is None:  # The makers of modules keep their own there.
            parts.append(runtimes.thread_variables(ctypes.addressof(link), bytes(file.thread_data)))
        super().__init__(os.path.basename(path), functions, parts)
        self.is_users = _is_users(path)
        self.has_units = bool(file.imports & runtimes.FORTRAN_OPENS)
        self.sets_variables = not variables.SETTERS.isdisjoint(file.imports)
        self.has_threads = any(map(_STARTS_THREAD.search, file.imports))
        self.descriptors = count_descriptors()  #: How many were open once it had loaded.
        self.mark()

    def mark(self) -> None:
        """Compare with the present state from now on."""
        self._fresh = dict(self._pages())
        self._blocks = heap.reachable(
            (self._base + start + part.start, page[part])
            for start, page in self._fresh.items()
            for part in self._parts_that_matter(start, bytes(len(page)), page)
        )

    def changes(self) -> Iterator[Change]:
        yield from self.data_changes()
        yield from self.heap_changes()

    def heap_changes(self) -> Iterator[Change]:
        return heap.changes(self._blocks)

    def data_changes(self) -> Iterator[Change]:
        for start, now in self._pages():
            if now != (fresh := self._fresh.get(start) or bytes(len(now))):
                for part in self._parts_that_matter(start, fresh, now):
                    yield self._base + start + part.start, fresh[part], now[part]

    def _pages(self) -> Iterator[tuple[int, bytes]]:
        """Yield the data. A model may have gigabytes, of which untouched pages are all zeros."""
        for start, size, is_blank in self._file.sections:
            first = start - start % _PAGE
            pages = range(first, start + size, _PAGE)
            touched = ctypes.create_string_buffer(b"\1" * len(pages))
            if is_blank and len(pages) > 16:
                _libc.mincore(
                    *map(ctypes.c_size_t, (self._base + first, len(pages) * _PAGE)), touched
                )
            for found in re.finditer(b"\1", touched.raw):
                low = max(start, page := pages[found.start()])
                yield low, ctypes.string_at(self._base + low, min(page + _PAGE, start + size) - low)

    def _parts_that_matter(self, start: int, fresh: bytes, now: bytes) -> Iterator[slice]:
        """An extension module also counts references, and caches objects."""
        if not self._is_module:
            yield slice(0, len(now))
            return
        for name, address, size in self._file.variables:
            part = slice(max(0, address - start), max(0, address + size - start))
            if fresh[part] != now[part] and not _BOOKKEEPING.match(name):
                words = struct.unpack(
                    "2Q", ctypes.string_at(self._base + address, min(size, 16)).ljust(16, b"\0")
                )
                is_object = (size == 8 and _is_pythons(words[0])) or words[1] == id(type)
                if not (is_object or patches.carries(name, self._base + address, size)):
                    yield part


#: Those that are loaded.
LIBRARIES: list[Library] = []
_seen: set[bytes] = set()
_sent: set[str | None] = set()


def loaded() -> list[Loaded]:
    """Return those that have variables of their own."""
    return [library for library in LIBRARIES if isinstance(library, Loaded)]


def count_descriptors() -> int:
    return len(os.listdir("/proc/self/fd"))


def watch() -> None:
    """Follow the libraries that the user's code has loaded, and those that it will."""
    modules = {vars(m).get("__file__"): m for m in [*sys.modules.values()] if type(m) is ModuleType}
    _add_new(modules)
    _follow(ctypes.CDLL, "__init__")
    after_import.once("cffi.api", lambda api: _follow(api.FFI, "dlopen"))
    loader: Any = importlib.machinery.ExtensionFileLoader
    execute = loader.exec_module

    def execute_and_add(self: Any, module: ModuleType) -> None:
        execute(self, module)
        if _is_users(self.path) or (
            "." not in self.name and "__f2py_numpy_version__" in vars(module)
        ):
            _add_new({self.path: module}, self.path)

    loader.exec_module = execute_and_add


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
        frame: Any = sys._getframe(1)
        while frame.f_globals.get("__name__", "").startswith(("ctypes", "numpy.ctypeslib")):
            frame = frame.f_back
        is_sent = frame.f_globals.get("__name__") == "tessel.values.foreign"
        if is_sent and args[1] not in _sent:  # A worker may do this for each call.
            _sent.add(args[1])
        elif not is_user_file(frame.f_code.co_filename):
            return load(*args, **kwargs)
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
        LIBRARIES.append(Library("the C library's generator", draws | seeds, [part]))


def _add_new(modules: dict[Any, ModuleType], named: str = "") -> None:
    """Add those of the new libraries that are the user's, or that the user `named`."""
    address = _libc._handle
    while address:
        link = _Link.from_address(address)
        address, path = link.next, os.fsdecode(link.path)
        if link.path not in _seen and os.path.isfile(path):
            _seen.add(link.path)
            if _is_users(path) or os.path.basename(path) == os.path.basename(named):
                LIBRARIES.append(Loaded(path, link, modules.get(path)))


def _is_users(path: str) -> bool:
    return is_user_file(path) and not os.path.realpath(path).startswith(_SYSTEM)


def _names_in(module: ModuleType) -> Iterator[str]:
    """To f2py, a Fortran module is an object with routines and variables."""
    for name, value in vars(module).items():
        inner = vars(value) if type(value).__name__ == "fortran" else ()
        words = [word for word in inner if word[0] != "_"] or [name]
        yield from words * (name[0] != "_" and type(value) is not ModuleType)


def _is_pythons(word: int) -> bool:
    """Say whether a word is an address, and not that of a block of the model's own."""
    if not 2**40 <= word < heap.HIGHEST:
        return False
    with heap.Memory() as memory:
        return not memory.block_size(word) or memory.is_object(word)
