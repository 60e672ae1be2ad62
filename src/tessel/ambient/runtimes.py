"""State that a compiled library keeps in libc and libgfortran: generators and open units.

The rest of those libraries changes all the time, so each part is read through their own functions.
"""

import ctypes
import functools
import struct
from collections.abc import Callable, Iterator
from typing import NamedTuple

#: Functions that draw from a generator of the C library, and those that seed it.
RAND = {"rand", "random"}, {"srand", "srandom", "initstate"}
RAND48 = {"drand48", "lrand48", "mrand48"}, {"srand48", "seed48", "lcong48"}
FORTRAN_OPENS = {"_gfortran_st_open", "_gfortran_st_read"}
_FORTRAN_SEED = "_gfortran_random_seed_i4"
#: Asking for one takes 0.3 us at each call. A `newunit` shows in the variable that holds it.
_UNITS = [unit for unit in range(1, 100) if unit not in (5, 6)]
_libc = ctypes.PyDLL(None)
_locate, _TLS_NUMBER = _libc["__tls_get_addr"], 9
_libc.initstate.restype = _libc.seed48.restype = _locate.restype = ctypes.c_void_p


class Part(NamedTuple):
    name: str  #: Libraries that have parts of one name share that state.
    read: Callable[[], bytes]
    reset: Callable[[], object]  #: Makes it as it is in a new process.
    #: Takes what another process has read. Without it, only a spare process may be reset.
    write: Callable[[bytes], object] | None = None


def used_by(path: str, imports: set[str]) -> Iterator[Part]:
    yield from (part for (draws, _), part in C_GENERATORS if draws & imports)
    if any(name.startswith("_gfortran_random_r") for name in imports):
        handle = ctypes.PyDLL(path)
        if hasattr(handle, "_gfortran_random_init"):  # Before version 9, arrays were otherwise.
            reseed = functools.partial(handle[_FORTRAN_SEED], None, None, None)
            seed = functools.partial(_fortran_seed, handle)
            yield Part("Fortran's generator", seed, reseed, seed)
    if imports & FORTRAN_OPENS and hasattr(handle := ctypes.PyDLL(path), "_gfortran_fnum_i4"):
        yield _fortran_units(handle)


def thread_variables(entry: int) -> int:
    """Return the address of this thread's own. `entry` is the loader's for a library."""
    index = (ctypes.c_size_t * 2)()  # The library's number, and an offset.
    _libc.dlinfo(ctypes.c_void_p(entry), _TLS_NUMBER, index)
    return int(_locate(index))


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


def _fortran_seed(handle: ctypes.PyDLL, new: bytes = b"") -> bytes:
    seed = ctypes.create_string_buffer(new, 4 * 64)
    array = struct.pack("PnNibbhnnnn", ctypes.addressof(seed), -1, 4, 0, 1, 1, 0, 4, 1, 1, 64)
    handle[_FORTRAN_SEED](None, *((array, None) if new else (None, array)))
    return seed.raw


def _fortran_units(handle: ctypes.PyDLL) -> Part:
    descriptor, position = handle["_gfortran_fnum_i4"], handle["_gfortran_ftell"]
    numbers = [struct.pack("i", unit) for unit in _UNITS]

    def read() -> bytes:
        opened = (number for number in numbers if descriptor(number) >= 0)
        return b"".join(number + struct.pack("i", position(number)) for number in opened)

    def close() -> None:
        for number in (number for number in numbers if descriptor(number) >= 0):
            statement = ctypes.create_string_buffer(bytes(4) + number, 256)  # Flags, unit, nothing.
            handle["_gfortran_st_close"](statement)

    return Part("Fortran's open units", read, close)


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
