"""Where the threads of this process keep their copies of a library's thread-local variables."""

import contextlib
import ctypes
import os
import re
import signal
import threading
from pathlib import Path
from typing import Any

from tessel.ambient.heap import HIGHEST, Heap

_libc = ctypes.PyDLL(None)
_locate, _TLS_NUMBER = _libc["__tls_get_addr"], 9
_libc.pthread_self.restype = _locate.restype = ctypes.c_void_p
_GET_ROBUST_LIST = {"x86_64": 274, "aarch64": 100}[os.uname().machine]
#: Of glibc's record of a thread, and of an entry in the table of libraries that this leads to.
_RECORD_BYTES, _ENTRY_BYTES = 4096, 16
#: Variables this near to the record were given a fixed place, which the table need not have.
_NEAR = 2**16
_Member = ctypes.CFUNCTYPE(None, ctypes.c_void_p)


class Threads:
    def __init__(self, entry: int) -> None:
        """`entry` is the loader's for the library."""
        self._index = (ctypes.c_size_t * 2)()  # The library's number, and an offset.
        _libc.dlinfo(ctypes.c_void_p(entry), _TLS_NUMBER, self._index)
        self._library = ctypes.CDLL("", handle=entry)
        self._ranks: dict[int, int | None] = {}  # In OpenMP's team, by the kernel's id.

    def own(self) -> int:
        return int(_locate(self._index))

    def others(self, memory: Heap) -> dict[int, int]:
        """Return the addresses of those that other threads have, by the kernel's id of each."""
        if not (threads := other_threads()):
            return {}
        own, record, offset = self.own(), _libc.pthread_self(), self._index[0] * _ENTRY_BYTES
        shifts = {each: head - _robust_list(0) for each in threads if (head := _robust_list(each))}
        if abs(own - record) < _NEAR:
            return {thread: own + shift for thread, shift in shifts.items()}
        fields = range(record, record + _RECORD_BYTES, 8)
        field = next(at for at in fields if memory.word(memory.word(at) + offset) == own)
        tables = {thread: memory.word(field + shift) for thread, shift in shifts.items()}
        return {
            thread: address
            for thread, table in tables.items()
            if self._index[0] <= memory.word(table - _ENTRY_BYTES)  # That is its length.
            and 0 < (address := memory.word(table + offset)) < HIGHEST
        }

    def rank_of(self, thread: int) -> int | None:
        """Return a thread's number in OpenMP's team, which is its name in any process."""
        if thread not in self._ranks:
            self._gather(0)
        return self._ranks.get(thread)

    def of_rank(self, rank: int) -> int:
        """Return the address of those of a member of the team, or 0 if there can be none."""
        if rank not in map(self._ranks.get, other_threads()):
            self._gather(rank)
        with Heap() as memory:
            found = self.others(memory).items()
        return next((address for thread, address in found if self._ranks.get(thread) == rank), 0)

    def _gather(self, rank: int) -> None:
        """Run a team that has this rank. A smaller one than the last would end some threads."""
        threads, library = other_threads(), self._library
        self._ranks = dict.fromkeys(threads)

        def answer(_: Any) -> None:
            self.own()
            self._ranks[threading.get_native_id()] = library.omp_get_thread_num()

        with contextlib.suppress(AttributeError):  # It has no OpenMP.
            library.GOMP_parallel(_Member(answer), None, 1 + max(rank, len(threads)), 0)


def other_threads() -> set[int]:
    return {*map(int, os.listdir("/proc/self/task"))} - {threading.get_native_id()}


def any_blocks_faults() -> bool:
    """Say whether a library's thread blocks SIGSEGV, so that a fault in it would be fatal."""
    for thread in other_threads() - {each.native_id for each in threading.enumerate()}:
        with contextlib.suppress(OSError):  # It has ended.
            status = Path(f"/proc/self/task/{thread}/status").read_bytes()
            if int(re.findall(rb"SigBlk:\s*(\w+)", status)[0], 16) >> signal.SIGSEGV - 1 & 1:
                return True
    return False


def _robust_list(thread: int) -> int:
    """Return the one address in a thread's record that the kernel tells, or 0 if it has ended."""
    head, size = ctypes.c_size_t(), ctypes.c_size_t()
    _libc.syscall(_GET_ROBUST_LIST, thread, ctypes.byref(head), ctypes.byref(size))
    return head.value
