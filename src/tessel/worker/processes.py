"""What /proc says of processes, any of which may have ended."""

import os
import stat
from collections.abc import Iterator
from contextlib import suppress

# System calls: those that sleep, and those that do if the argument at this position is 0.
_SLEEPS, _POLLS = {
    "x86_64": ({"35", "230"}, {"7": 2, "271": 2, "23": 1, "270": 1}),
    "aarch64": ({"101", "115"}, {"73": 2, "72": 1}),
}.get(os.uname().machine, (set(), {}))
_READ = {"x86_64": "0", "aarch64": "63"}.get(os.uname().machine)
_LISTENING = {"tcp": (3, "0A", 9), "tcp6": (3, "0A", 9), "unix": (3, "00010000", 6)}

TRACER = "tessel-tracer"


def name_of(pid: int) -> str:
    return read(f"/proc/{pid}/comm").strip()


def has_children() -> bool:
    with suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return False


def is_running(pid: int) -> bool:
    return read(f"/proc/{pid}/stat").rpartition(") ")[2][:1] not in ("", "Z", "X")


def is_active(thread: str) -> bool:
    """Whether a thread, given by its folder, will go on though nothing asks it to."""
    call = read(f"{thread}/syscall").split()
    state = read(f"{thread}/stat").rpartition(") ")[2][:1]
    if state != "S" or not call:
        return state in ("R", "D") or "nanosleep" in read(f"{thread}/wchan")
    return call[0] in ("running", *_SLEEPS) or (
        call[0] in _POLLS and call[_POLLS[call[0]]] == "0x0"
    )


def threads_of(pid: int) -> Iterator[str]:
    """Yield the folders of those of a process and all below it."""
    with suppress(OSError):
        yield from (f"/proc/{pid}/task/{each}" for each in os.listdir(f"/proc/{pid}/task"))
    for child in children_of(pid):
        yield from threads_of(child)


def is_at_rest(pid: int) -> bool:
    """Whether a process and all below it wait to be asked."""
    children = children_of(pid)
    is_still = all(map(is_at_rest, children))
    with suppress(OSError):
        threads = os.listdir(folder := f"/proc/{pid}/task")
        is_still = is_still and not any(is_active(f"{folder}/{each}") for each in threads)
    return is_still and children == children_of(pid)


def awaited_inputs(pid: int) -> Iterator[tuple[str, str]]:
    """Yield the name of each program that is waiting in a `read`, and what it reads."""
    for thread in threads_of(pid):
        if (call := read(f"{thread}/syscall").split()) and call[0] == _READ:
            with suppress(OSError):
                yield read(f"{thread}/comm").strip(), os.readlink(f"{thread}/fd/{int(call[1], 16)}")


def is_server(pid: int) -> bool:
    own = set(descriptors_of(pid).values())
    for kind, (state, listening, inode) in _LISTENING.items():
        rows = map(str.split, read(f"/proc/{pid}/net/{kind}").splitlines())
        if any(r[state:][:1] == [listening] and f"socket:[{r[inode]}]" in own for r in rows):
            return True
    return any(map(is_server, children_of(pid)))


def open_for_reading(pid: int) -> Iterator[str]:
    return (path for _, path in _open_with(pid, stat.S_IRUSR))


def open_for_writing(pid: int) -> Iterator[tuple[str, str]]:
    """Yield the link and the path of each such descriptor, of a process and all below it."""
    return _open_with(pid, stat.S_IWUSR)


def _open_with(pid: int, bit: int) -> Iterator[tuple[str, str]]:
    for number, path in descriptors_of(pid).items():
        with suppress(OSError):
            if os.lstat(link := f"/proc/{pid}/fd/{number}").st_mode & bit:
                yield link, path
    for child in children_of(pid):
        yield from _open_with(child, bit)


def seconds_used(pid: int) -> float:
    """By a process and all below it."""
    ticks = read(f"/proc/{pid}/stat").rpartition(") ")[2].split()[11:15]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(
        map(seconds_used, children_of(pid))
    )


def children_of(pid: int | str) -> list[int]:
    with suppress(OSError):
        threads = os.listdir(folder := f"/proc/{pid}/task")
        return [int(each) for n in threads for each in read(f"{folder}/{n}/children").split()]
    return []


def descriptors_of(pid: int | str) -> dict[str, str]:
    found = {}
    with suppress(OSError):
        for number in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                found[number] = os.readlink(f"/proc/{pid}/fd/{number}")
    return found


def read(path: str) -> str:
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        return os.fsdecode(file.read())
    return ""
