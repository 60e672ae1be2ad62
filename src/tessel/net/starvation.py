"""Telling a member that is starved of CPU from one that is dead.

With a hundredth of a core, no event loop can promise a keep-alive every second. So a member that
finds itself starved asks its peers for patience. They grant it only while its machine's kernel
still acknowledges what they send, which takes next to no CPU. A machine that dies or is cut off is
therefore noticed as soon as ever. See `journal/busy-is-not-dead.md`.
"""

import socket
import struct
from pathlib import Path

_STARVED_SHARE = 0.5  # Of its time, spent waiting for a core.
_LEAST_SPAN_SECONDS = 0.5
_LONG_EVENT_CPU_SECONDS = 0.5  # Work that gives no chance to send.
_SILENCE_OVER_SPAN = 4
_MEMORY_SECONDS = 30.0
_UNACKNOWLEDGED_MS = 3000
_TCP_INFO = struct.Struct("2xBB52xI")  # tcpi_retransmits, tcpi_probes and tcpi_last_ack_recv.


class Starvation:
    """How long this thread may have to be silent, by how it has fared lately."""

    def __init__(self) -> None:
        self._last: tuple[float, float, float] | None = None
        self._forecasts: list[tuple[float, float]] = []  # When each was made, and its seconds.

    def forecast(self, now: float) -> float:
        """Call at each round of keep-alives."""
        if self._last is None or now - self._last[0] >= _LEAST_SPAN_SECONDS:
            times = _scheduled_seconds()
            last, self._last = self._last, times and (now, *times)
            if last and self._last:
                span, ran, waited = (new - old for new, old in zip(self._last, last, strict=True))
                if waited > _STARVED_SHARE * span:  # A process that was paused has not waited.
                    event = _LONG_EVENT_CPU_SECONDS * span / max(ran, 1e-3)
                    self._forecasts.append((now, max(event, _SILENCE_OVER_SPAN * span)))
        self._forecasts = [each for each in self._forecasts if now - each[0] < _MEMORY_SECONDS]
        return max((seconds for _, seconds in self._forecasts), default=0.0)


def is_acknowledged(sock: socket.socket) -> bool:
    """Whether the kernel at the other end still answers."""
    try:
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        retransmits, probes, since_ack_ms = _TCP_INFO.unpack(info)
    except (OSError, struct.error):
        return False
    return not (retransmits or probes) or since_ack_ms < _UNACKNOWLEDGED_MS


def _scheduled_seconds() -> tuple[float, float] | None:
    """Return how long this thread has run, and how long it has waited for a core."""
    try:
        ran, waited, _ = Path("/proc/thread-self/schedstat").read_bytes().split()
    except (OSError, ValueError):  # The kernel does not count that, or we have no descriptor left.
        return None
    return int(ran) / 1e9, int(waited) / 1e9
