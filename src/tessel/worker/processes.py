"""What /proc says of processes, any of which may have ended."""

import os
from contextlib import suppress


def name_of(pid: int) -> str:
    return read(f"/proc/{pid}/comm").strip()


def has_children() -> bool:
    with suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return False


def is_running(pid: int) -> bool:
    return read(f"/proc/{pid}/stat").rpartition(") ")[2][:1] not in ("", "Z", "X")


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
