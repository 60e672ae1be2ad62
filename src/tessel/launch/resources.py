"""How much of this machine we may use: the least that affinity, cgroups and Slurm allow."""

import os
from collections.abc import Iterator
from pathlib import Path

from tessel.system import devices

_CGROUPS = Path("/sys/fs/cgroup")
_CPU_FILES_V1 = "cpu.cfs_quota_us", "cpu.cfs_period_us"
_MEMORY_FILES_V1 = ("memory.limit_in_bytes",)


def usable_cores() -> int:
    limits = [len(os.sched_getaffinity(0))]
    if granted := os.environ.get("SLURM_CPUS_ON_NODE"):
        limits.append(int(granted))
    for quota in _cgroup_limits("", "cpu.max"), _cgroup_limits("cpu", *_CPU_FILES_V1):
        limits += [max(1, int(time) // int(period)) for time, period in quota]
    return min(limits)


def usable_memory() -> int:
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    per_node = int(os.environ.get("SLURM_MEM_PER_NODE", 0))
    per_core = int(os.environ.get("SLURM_MEM_PER_CPU", 0))
    if granted := per_node or per_core * usable_cores():
        limits.append(granted * 2**20)
    for caps in _cgroup_limits("", "memory.max"), _cgroup_limits("memory", *_MEMORY_FILES_V1):
        limits += [int(cap) for (cap,) in caps]
    return min(limits)


def peak_memory() -> int:
    """Of this process. Not from getrusage, whose peak is inherited from the one that started it."""
    status = Path("/proc/self/status").read_bytes()
    return 1024 * int(status.partition(b"VmHWM:")[2].split()[0])


def share(whole: int, node: str, sharers: list[str]) -> int:
    """Return a node's part of its machine's cores or memory. The first nodes get the remainder."""
    if node not in sharers:
        return whole
    part, remainder = divmod(whole, len(sharers))
    return max(1, part + (sharers.index(node) < remainder))


def share_of_gpus(node: str, sharers: list[str]) -> tuple[str, ...]:
    found = tuple(devices.usable(os.environ))
    return found[sharers.index(node) :: len(sharers)] if node in sharers else found


def _cgroup_limits(controller: str, *files: str) -> Iterator[list[str]]:
    """Yield the words in `files` for our cgroup and each above it, where they set a limit.

    Version 2 of cgroups has one tree, whose controller is "".
    """
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, group = line.split(":", 2)
        if controller not in controllers.split(","):
            continue
        inner = Path(group.lstrip("/"))
        for level in inner, *inner.parents:
            try:
                texts = [(_CGROUPS / controller / level / file).read_text() for file in files]
            except OSError:
                continue
            words = " ".join(texts).split()
            if words[0].isdigit():
                yield words
