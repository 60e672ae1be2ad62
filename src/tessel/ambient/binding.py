"""Cores of its own for a task whose user has asked OpenMP to bind its threads.

OpenMP binds them to the first cores that a process may use, which would be the same for every task.
A machine may have several nodes, so workers claim a core by holding an abstract socket's name.
"""

import os
import socket

_ASKING = "OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY"


class Binding:
    def __init__(self) -> None:
        self._usable = os.sched_getaffinity(0)
        self._claims: dict[int, socket.socket] = {}
        self.is_wanted = False

    def take(self, cores: int) -> None:
        """Confine this process to free cores, if that is wanted and there are enough."""
        self.release()
        self.is_wanted = any(name in os.environ for name in _ASKING)
        for core in sorted(self._usable) if self.is_wanted else ():
            claim = socket.socket(socket.AF_UNIX)
            try:
                claim.bind(f"\0tessel-core-{core}")
            except OSError:
                claim.close()
                continue
            self._claims[core] = claim
            if len(self._claims) == cores:
                os.sched_setaffinity(0, self._claims)
                return

    def release(self) -> None:
        if self._claims:
            os.sched_setaffinity(0, self._usable)
        while self._claims:
            self._claims.popitem()[1].close()
