"""What can wake a helper's thread, which is given by its folder in /proc."""

import ctypes
import os
import re
import signal
import struct
from contextlib import suppress

from tessel.worker.processes import read

# System calls that wait, with the position of any timeout; and those for a thread's I/O priority.
_WAITS, _SET_PRIORITY, _GET_PRIORITY = {
    "x86_64": (
        {"202": ("lock", 4), "61": ("lock", 0), "247": ("lock", 0), "0": ("read", 0)}
        | {"7": ("poll", 3), "271": ("poll", 3), "232": ("epoll", 4), "281": ("epoll", 4)},
        251,
        252,
    ),
    "aarch64": (
        {"98": ("lock", 4), "260": ("lock", 0), "95": ("lock", 0), "63": ("read", 0)}
        | {"73": ("poll", 3), "22": ("epoll", 4)},
        30,
        31,
    ),
}[os.uname().machine]
_NEVER = "0x0", "0xffffffff", "0xffffffffffffffff"
_MARK = 2 << 13 | 5  # Best effort, a step below the usual.
_libc = ctypes.PyDLL(None)


def is_exposed(thread: str) -> bool:
    """Whether anything but the worker and its helpers can: a timer, a client or a signal, say."""
    if not (call := read(f"{thread}/syscall").split()):
        return os.path.exists(thread)
    kind, timeout = _WAITS.get(call[0], ("", 0))
    if not kind or (timeout and call[timeout] not in _NEVER):
        return True
    is_own = thread.startswith("/proc/self/")
    if not is_own and _caught(thread) & ~(_caught("/proc/self") | 1 << signal.SIGCHLD - 1):
        return True
    with suppress(OSError):
        links = {each: os.readlink(f"{thread}/fd/{each}") for each in _awaited(thread, kind, call)}
        others = (each for each, link in links.items() if not link.startswith("pipe:"))
        return not all(is_own and _is_of_pair(each) for each in others)
    return True


def pulse(thread: str) -> object:
    """Return what stays the same for as long as it sleeps."""
    status = read(f"{thread}/status")
    is_asleep = "State:\tS" in status
    return (is_asleep and re.findall(r"ctxt_switches:\s*(\d+)", status)) or object()


def written(thread: str) -> object:
    """Return what stays the same until it writes to any descriptor, or ends."""
    return re.findall(r"wchar: (\d+)", read(f"{thread}/io"))


def mark(threads: list[str]) -> int:
    """Give them an I/O priority of their own, which their threads and programs inherit."""
    priority = _MARK + (_libc.syscall(_GET_PRIORITY, 1, 0) == _MARK)
    for thread in filter(os.path.exists, threads):
        _libc.syscall(_SET_PRIORITY, 1, int(os.path.basename(thread)), priority)
    return int(priority)


def _caught(folder: str) -> int:
    found = re.search(r"SigCgt:\s*(\w+)", read(f"{folder}/status"))
    return int(found[1], 16) if found else 0


def _awaited(thread: str, kind: str, call: list[str]) -> list[int]:
    first = int(call[1], 16)
    if kind == "epoll":
        return [*map(int, re.findall(r"tfd:\s*(\d+)", read(f"{thread}/fdinfo/{first}")))]
    if kind == "poll":
        with open(f"{thread}/mem", "rb", buffering=0) as memory:
            rows = os.pread(memory.fileno(), 8 * int(call[2], 16), first)
        return [descriptor for (descriptor,) in struct.iter_unpack("i4x", rows)]
    return [first] * (kind == "read")


def _is_of_pair(descriptor: int) -> bool:
    """Neither end of a pair of sockets has a name, so an address is only its family."""
    address, size = ctypes.create_string_buffer(4), ctypes.c_uint(4)
    ends = _libc.getsockname, _libc.getpeername
    return all(not end(descriptor, address, ctypes.byref(size)) and size.value == 2 for end in ends)
