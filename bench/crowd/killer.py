"""A stand-in for the kernel's out-of-memory killer, on one node that the benchmark has started.

The node's memory is that of its process and their descendants: their shares of anonymous and shared
memory, and their page tables. Mapped files are left out, since the kernel can drop them. Only those
processes are ever ended, by the kernel's score: size, plus `oom_score_adj` thousandths of all.
"""

import contextlib
import re
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import psutil

from tessel.node.memory import family_of


class _Measured(NamedTuple):
    score: int
    size: int
    process: psutil.Process  #: It sends no signal to a later process with the same id.


class Killer:
    def __init__(self, node: int, memory: int) -> None:
        self._node, self._memory = psutil.Process(node), memory
        self.peak = 0
        self.killed = Counter[str]()

    def look(self) -> None:
        found = sorted(self._measure(), key=lambda each: each.score)
        total = sum(each.size for each in found)
        self.peak = max(self.peak, total)
        while total > self._memory:
            _, size, victim = found.pop()
            with contextlib.suppress(psutil.NoSuchProcess):
                role = self._role(victim)
                victim.kill()
                self.killed[role] += 1
                if role != "workers":  # Its descendants end too, so look again.
                    return
            total -= size

    def _measure(self) -> Iterator[_Measured]:
        for pid in family_of(self._node.pid) if self._node.is_running() else ():
            with contextlib.suppress(OSError, psutil.NoSuchProcess):
                process, folder = psutil.Process(pid), Path(f"/proc/{pid}")
                text = (folder / "smaps_rollup").read_text() + (folder / "status").read_text()
                kb = Counter({k: int(v) for k, v in re.findall(r"(?m)^(\w+):\s+(\d+) kB", text)})
                bias = int((folder / "oom_score_adj").read_text()) * self._memory // 1000
                score = 1024 * (kb["RssAnon"] + kb["RssShmem"] + kb["VmPTE"]) + bias
                size = 1024 * (kb["Pss_Anon"] + kb["Pss_Shmem"] + kb["VmPTE"])
                yield _Measured(score, size, process)

    def _role(self, process: psutil.Process) -> str:
        if process == self._node:
            return "nodes"
        return "templates" if process.ppid() == self._node.pid else "workers"
