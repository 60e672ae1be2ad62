"""Files in memory. Python's own `os.memfd_create` is missing from conda's builds."""

import ctypes
import io
import os

_libc = ctypes.PyDLL(None)
_CLOSE_ON_EXEC, _ALLOW_SEALING = 1, 2


def memory_file(name: bytes) -> int:
    file: int = _libc.memfd_create(name, _CLOSE_ON_EXEC | _ALLOW_SEALING)
    if file < 0:
        raise OSError(f"no file could be made for the {name.decode()} of tasks")
    return file


def private_memory_file(content: bytes) -> io.FileIO:
    """For a secret that a library or a child can take only by a path, which is then in /proc."""
    file = io.FileIO(memory_file(b"credentials"), "r+")
    os.fchmod(file.fileno(), 0o600)
    file.write(content)
    return file
