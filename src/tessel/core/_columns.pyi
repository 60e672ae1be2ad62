from collections.abc import Iterable
from mmap import mmap
from typing import Any, overload

class Cells:
    """A column that may only be read. It exists for the type checker alone."""

    @property
    def format(self) -> str: ...
    @overload
    def __getitem__(self, row: int, /) -> int: ...
    @overload
    def __getitem__(self, rows: slice, /) -> memoryview: ...

class Column(Cells):
    """Rows are never negative. A slice is a memory view."""

    def __init__(self, buffer: mmap | bytearray, code: str, /) -> None:
        """`code` is one of the `struct` formats i, B, q and Q."""

    @overload
    def __setitem__(self, row: int, value: int, /) -> None: ...
    @overload
    def __setitem__(self, rows: slice, buffer: Any, /) -> None: ...
    def move_to(self, buffer: mmap, /) -> Column:
        """Use another buffer from now on, and return the column."""

    def span(self, starts: Column, row: int, /) -> Any:
        """Return the cells from `starts[row]` to `starts[row + 1]`: a list, or for B, bytes."""

def gather(column: Cells, rows: Iterable[int], shift: int = 0, /) -> list[int]:
    """Return the cells of these rows, or of the rows `shift` after them."""

def spans(column: Column, starts: Column, rows: Iterable[int], /) -> list[Any]:
    """Return the span of each row."""

def span_sum(starts: Column, rows: list[int], /) -> int:
    """Return the length of all their spans."""

def copy_spans(
    source: tuple[Column, Column, list[int]], target: tuple[Column, Column, list[int]], /
) -> None:
    """Each is a column, its starts, and rows. Copy each row's span, which must fit."""

def scatter(column: Column, rows: Iterable[int], values: Iterable[int], /) -> None: ...
def write(column: Column, first: int, values: Iterable[int], /) -> None: ...
