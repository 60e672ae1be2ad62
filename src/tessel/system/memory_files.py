"""Files in memory. Python's own `os.memfd_create` is missing from conda's builds."""

import ctypes

_libc = ctypes.PyDLL(None)
_CLOSE_ON_EXEC, _ALLOW_SEALING = 1, 2


def memory_file(name: bytes) -> int:
    file: int = _libc.memfd_create(name, _CLOSE_ON_EXEC | _ALLOW_SEALING)
    if file < 0:
        raise OSError(f"no file could be made for the {name.decode()} of tasks")
    return file
