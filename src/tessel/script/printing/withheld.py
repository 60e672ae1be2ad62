"""Output whose turn has come, and that may yet turn out to depend on something that is refused."""

from collections import deque
from collections.abc import Iterator


class Withheld:
    """Times are tickets, with fractions for what happens between calls."""

    def __init__(self) -> None:
        self.pieces: deque[tuple[float, bytearray]] = deque()  #: Each with its time.

    def begin(self, at: float) -> None:
        if self.pieces and not self.pieces[-1][1]:
            self.pieces.pop()
        self.pieces.append((at, bytearray()))

    def add(self, data: bytearray) -> None:
        self.pieces[-1][1].extend(data)

    def release(self, before: float) -> Iterator[bytearray]:
        while self.pieces and self.pieces[0][0] < before:
            yield self.pieces.popleft()[1]
