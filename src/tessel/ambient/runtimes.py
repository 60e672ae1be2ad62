"""State that a compiled library keeps in libc and libgfortran: generators and open units.

The rest of those libraries changes all the time, so each part is read through their own functions.
"""

import ctypes
import functools
import itertools
import struct
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from tessel.ambient import _units, loader

#: Functions that draw from a generator of the C library, and those that seed it.
RAND = {"rand", "random"}, {"srand", "srandom", "initstate"}
RAND48 = {"drand48", "lrand48", "mrand48"}, {"srand48", "seed48", "lcong48"}
FORTRAN_OPENS = {"_gfortran_st_open", "_gfortran_st_read"}
_FORTRAN_STATEMENTS = {*FORTRAN_OPENS, "_gfortran_st_write"}
_FORTRAN_SEEDERS = {f"_gfortran_random_{name}" for name in ("seed_i4", "seed_i8", "init")}
_Seeder, _SEED_BYTES = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * 3), 4 * 64
_libc = ctypes.PyDLL(None)
_libc.initstate.restype = _libc.seed48.restype = ctypes.c_void_p


class Part(NamedTuple):
    name: str  #: Libraries that have parts of one name share that state.
    read: Callable[[], bytes]
    reset: Callable[[], object]  #: Makes it as it is in a new process.
    #: Takes what another process has read. Without it, only a spare process may be reset.
    write: Callable[[bytes], object] | None = None


def used_by(path: str, slots: dict[str, int]) -> Iterator[Part]:
    """`slots` hold the addresses of what the library imports."""
    imports = set(slots)
    yield from (part for (draws, _), part in C_GENERATORS if draws & imports)
    is_random = any(name.startswith("_gfortran_random_") for name in imports)
    # Before version 9, arrays were otherwise.
    if is_random and hasattr(handle := ctypes.PyDLL(path), "_gfortran_random_init"):
        yield _fortrans.join(handle, slots)
    if imports & _FORTRAN_STATEMENTS and hasattr(handle := ctypes.PyDLL(path), "_gfortran_fnum_i4"):
        yield _fortran_units.join(handle, slots)


def _rand(new: bytes = b"") -> bytes:
    """Return the state, and put another in its place. It is whole only while it is not in use."""
    spare = ctypes.create_string_buffer(128)
    old = ctypes.string_at(address := _libc.initstate(1, spare, len(spare)), len(spare))
    ctypes.memmove(address, new, len(new))
    _libc.setstate(ctypes.c_void_p(address))
    return old


def _rand48() -> bytes:
    """`seed48` is the only way to read that state. It gives the old one, which goes back."""
    state = ctypes.string_at(_libc.seed48(bytes(6)), 6)
    _libc.seed48(state)
    return state


class _FortranGenerator:
    """Until it is seeded, each process has a stream of its own, and that is no state."""

    def __init__(self) -> None:
        self._is_seeded = False
        self._hooks: list[Any] = []

    def join(self, handle: ctypes.PyDLL, slots: dict[str, int]) -> Part:
        self._seed = handle["_gfortran_random_seed_i4"]
        for name in slots.keys() & _FORTRAN_SEEDERS:
            self._hooks.append(hook := _Seeder(functools.partial(self._on_seed, handle[name])))
            loader.redirect(slots[name], _address_of(hook))
        return Part("Fortran's generator", self._read, self._reset, self._write)

    def _on_seed(self, function: Any, first: int | None, put: int | None, get: int | None) -> None:
        function(*map(ctypes.c_void_p, (first, put, get)))
        if function.__name__.endswith("init"):
            self._is_seeded = bool((first or 0) & 0xFFFFFFFF)  # Whether it is to be repeatable.
        elif not (first or get):
            self._is_seeded = bool(put)

    def _read(self) -> bytes:
        if not self._is_seeded:
            return b""
        self._seed(None, None, _array_of(seed := ctypes.create_string_buffer(_SEED_BYTES)))
        return seed.raw

    def _write(self, data: bytes) -> None:
        seed = ctypes.create_string_buffer(data, _SEED_BYTES)
        self._seed(None, _array_of(seed), None)
        self._is_seeded = True

    def _reset(self) -> None:
        self._seed(None, None, None)
        self._is_seeded = False


def _array_of(seed: Any) -> bytes:
    """Return gfortran's descriptor of an array of integers."""
    return struct.pack("PnNibbhnnnn", ctypes.addressof(seed), -1, 4, 0, 1, 1, 0, 4, 1, 1, 64)


_fortrans = _FortranGenerator()


class _FortranUnits:
    def __init__(self) -> None:
        self._runtimes: dict[int, ctypes.PyDLL] = {}  # By the address of a function of each.
        self._numbers: set[bytes] = set()  # Of the units that may be open.

    def join(self, handle: ctypes.PyDLL, slots: dict[str, int]) -> Part:
        self._runtimes[_address_of(handle._gfortran_fnum_i4)] = handle
        for name in slots.keys() & _FORTRAN_STATEMENTS:
            hook = _units.hook_for(_address_of(handle[name]), name.endswith("open"))
            loader.redirect(slots[name], hook)
        return Part("Fortran's open units", self._read, self._close)

    def _opened(self) -> list[tuple[bytes, ctypes.PyDLL]]:
        self._numbers.update(number for (number,) in struct.iter_unpack("4s", _units.take()))
        pairs = itertools.product(sorted(self._numbers), self._runtimes.values())
        found = [(number, each) for number, each in pairs if each._gfortran_fnum_i4(number) >= 0]
        self._numbers = {number for number, _ in found}
        return found

    def _read(self) -> bytes:
        opened = self._opened()
        return b"".join(n + struct.pack("i", runtime._gfortran_ftell(n)) for n, runtime in opened)

    def _close(self) -> None:
        for number, runtime in self._opened():
            statement = ctypes.create_string_buffer(bytes(4) + number, 256)  # Flags, unit, nothing.
            runtime._gfortran_st_close(statement)


_fortran_units = _FortranUnits()


def _address_of(function: Any) -> int:
    return ctypes.cast(function, ctypes.c_void_p).value or 0


C_GENERATORS = (
    (RAND, Part("the C library's rand", _rand, functools.partial(_libc.srand, 1), _rand)),
    (
        RAND48,
        Part(
            "the C library's drand48",
            _rand48,
            functools.partial(_libc.seed48, bytes(6)),
            _libc.seed48,
        ),
    ),
)
