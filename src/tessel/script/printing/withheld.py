"""Output whose turn has come, and that may yet turn out to depend on something that is refused."""

import time
from collections import deque
from collections.abc import Iterator

#: A doubt can last until the script ends, and a log must not fall that far behind.
_MAX_SECONDS = 5.0


class Withheld:
    """Times are tickets, with fractions for what happens between calls."""

    def __init__(self) -> None:
        #: Each with its time, and when it was withheld by the clock.
        self.pieces: deque[tuple[float, float, bytearray]] = deque()

    def begin(self, at: float) -> None:
        if self.pieces and not self.pieces[-1][2]:
            self.pieces.pop()
        self.pieces.append((at, time.monotonic(), bytearray()))

    def add(self, data: bytearray) -> None:
        self.pieces[-1][2].extend(data)

    def release(self, doubt: float, end: float) -> Iterator[bytearray]:
        """Yield what precedes `doubt` or has waited too long, if it precedes `end`."""
        pieces, overdue = self.pieces, time.monotonic() - _MAX_SECONDS
        while pieces and pieces[0][0] < end and (pieces[0][0] < doubt or pieces[0][1] < overdue):
            yield pieces.popleft()[2]
