"""The C library's functions that `ctypes` and cffi have looked up before the hooks came."""

import ctypes
import gc
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tessel.intercept.preload import loaded

_FUNCTION: Any = vars(ctypes)["_CFuncPtr"]
_IN_CDATA = object.__basicsize__ + ctypes.sizeof(ctypes.c_void_p)  # The address follows its type.
_GUARD_BYTES = 1 << 16  # The most that lies unreadable below a thread's stack.
_redirected: list[int] = []


def redirect() -> None:
    """Point each at its hook, as a look-up would from now on."""
    gc.unfreeze()
    for item, address in _holders():
        is_moved = loaded().tessel_redirect_pointer(ctypes.c_void_p(address))
        if is_moved and getattr(item, "__name__", "") != "statx":  # Tessel's own. It only reads.
            _redirected.append(address)


def pointers() -> Iterator[int]:
    """Yield each address at which one of their objects may keep a function's."""
    return (address for _, address in _holders())


def _holders() -> Iterator[tuple[Any, int]]:
    cdata = getattr(sys.modules.get("_cffi_backend"), "_CDataBase", None)
    for item in _everything() if cdata else gc.get_objects():
        if type(item) is cdata:
            yield item, id(item) + _IN_CDATA
        elif issubclass(type(item), (_FUNCTION, ctypes.c_void_p)) and item._b_needsfree_:
            yield item, ctypes.addressof(item)


def may_be_left() -> bool:
    """Whether an old address may still be kept: as a number, on a heap, or in generated code."""
    search = loaded().tessel_has_old_address
    try:
        with open("/proc/self/mem", "rb") as memory, open("/proc/self/pagemap", "rb") as pages:
            return any(_redirected) or any(
                search(memory.fileno(), pages.fileno(), *map(ctypes.c_size_t, span), step)
                for *span, step in _heaps()
            )
    except OSError:
        return True


def _heaps() -> Iterator[tuple[int, int, int]]:
    """Yield each one's start, end and alignment. Stacks are left out: the hooks litter them."""
    loaded().tessel_stack_size.restype = ctypes.c_size_t
    guarded = 0
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, modes, _, _, inode, *name = line.split()
        start, end = (int(each, 16) for each in span.split(b"-"))
        if b"r" not in modes:
            guarded = end if end - start <= _GUARD_BYTES else 0
        elif inode == b"0" and (not name or name[0].startswith((b"[heap", b"[anon"))):
            stack = loaded().tessel_stack_size() if start == guarded else 0
            yield start + (stack if stack <= end - start else 0), end, 1 if b"x" in modes else 8


def _everything() -> Iterator[Any]:
    """The collector tracks no function of cffi's, nor a container that has nothing else."""
    holders, seen = gc.get_objects(), set[int]()
    while holders:
        yield from holders
        inside = {id(e): e for e in gc.get_referents(*holders) if not gc.is_tracked(e)}
        holders = [inside[key] for key in inside.keys() - seen]
        seen.update(inside)
