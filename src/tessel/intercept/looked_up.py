"""The C library's functions that `ctypes` and cffi have looked up before the hooks came."""

import ctypes
import gc
import sys
from collections.abc import Iterator
from typing import Any

from tessel.intercept.preload import loaded

_FUNCTION: Any = vars(ctypes)["_CFuncPtr"]
_IN_CDATA = object.__basicsize__ + ctypes.sizeof(ctypes.c_void_p)  # The address follows its type.


def redirect() -> None:
    """Point each at its hook, as a look-up would from now on."""
    gc.unfreeze()
    for address in pointers():
        loaded().tessel_redirect_pointer(ctypes.c_void_p(address))


def pointers() -> Iterator[int]:
    """Yield each address at which one of their objects may keep a function's."""
    cdata = getattr(sys.modules.get("_cffi_backend"), "_CDataBase", None)
    for item in _everything() if cdata else gc.get_objects():
        if type(item) is cdata:
            yield id(item) + _IN_CDATA
        elif issubclass(type(item), (_FUNCTION, ctypes.c_void_p)) and item._b_needsfree_:
            yield ctypes.addressof(item)


def _everything() -> Iterator[Any]:
    """The collector tracks no function of cffi's, nor a container that has nothing else."""
    holders, seen = gc.get_objects(), set[int]()
    while holders:
        yield from holders
        inside = {id(e): e for e in gc.get_referents(*holders) if not gc.is_tracked(e)}
        holders = [inside[key] for key in inside.keys() - seen]
        seen.update(inside)
