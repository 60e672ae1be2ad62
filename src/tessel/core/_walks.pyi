from array import array
from collections.abc import Callable, Iterable

from tessel.core.columns import Column
from tessel.core.extents import Extents
from tessel.core.tables import Arguments, Edges, Tasks, Versions
from tessel.protocol.work import Stored

class Walks:
    """Only `Graph` uses those that change a task or a version."""

    def __init__(
        self,
        tasks: Tasks,
        versions: Versions,
        edges: Edges,
        arguments: Arguments,
        extents: Extents,
        /,
    ) -> None: ...
    def write_calls(self, row: int, calls: list[tuple[int, int, bytes, list[int], int]], /) -> None:
        """Write down what the calls are, from this row on. The tables must have room."""

    def own_versions(self, first: int, end: int, /) -> None:
        """Give new tasks' versions their producers, and one reference each."""

    def add_readers(self, first: int, end: int, /) -> None:
        """Enter new tasks among their inputs' readers."""

    def await_inputs(
        self,
        first: int,
        end: int,
        any_failed: bool,
        blobs: list[int],
        gone: list[int],
        chained: list[int],
        /,
    ) -> tuple[int, int]:
        """The same, and give them their references, counts, causes, strands and states.

        Stop at one that has to fail now. Return that or `end`, and how many are ready. The lists
        get the blobs that were read, the inputs that are done but not stored, and the ready tasks
        whose strands grew.
        """

    def inputs_of(self, tasks: Iterable[int], /) -> list[int]:
        """Return all their inputs, in order."""

    def acquire(self, versions: list[int], /) -> list[int]:
        """Add a reference to each version. Return the blobs among them."""

    def release(self, versions: list[int], /) -> list[int]:
        """Drop one. Return the blobs, and the extents that have lost their last reference."""

    def wake_readers(self, version: int, /) -> list[int]:
        """Count it as available. Return the waiting readers that lack nothing more, or are far."""

    def place(self, stored: list[Stored], first_extent: int, withheld: set[int], /) -> list[int]:
        """Note where outputs are, and do the same for those that are wanted and not withheld."""

    def sort_versions(self, unit: list[int], /) -> tuple[list[int], set[int]]:
        """Return the outputs that nothing outside can read, and the inputs from outside."""

    def storing(self, unit: list[int], unstored: set[int], /) -> list[int]:
        """Return the tasks that have any other output."""

    def dated_makers(self, unit: list[int], written: Column, /) -> set[int]:
        """Return the producers of the inputs that have a time."""

    def last_strangers(
        self, versions: list[int], replacers: Column, marks: Column, first: int, /
    ) -> list[int]:
        """For each, return the last marked task between its producer and its replacer, or 0.

        Its own readers are left out, and so are the tasks before `first`.
        """

    def read_across(self, tasks: list[int], marks: Column, /) -> list[int]:
        """Return their inputs that were made before a marked task, and are read after it."""

    def select_alike(self, tasks: list[int], test: Callable[[int], bool], /) -> list[int]:
        """Return those that pass a test which depends only on their line and their function."""

    def highest_reader(self, task: int, levels: Column, /) -> int:
        """Return the highest level among the readers of its outputs, or 0."""

    def put_inline(
        self,
        versions: list[int],
        cache: dict[int, bytes],
        largest: int,
        room: int,
        inline: dict[int, bytes],
        extents: set[int],
        /,
    ) -> list[int]:
        """Add the small cached ones, and their extents, while there is room. Return the rest."""

    def cached_values(
        self, wanted: list[int], start: int, stop: int, before: int, cache: dict[int, bytes], /
    ) -> list[bytes]:
        """Return the bytes of `wanted[start:stop]`, as far as they are done, cached and before."""

    def follow(
        self,
        head: int,
        most_links: int,
        terms: array[float],
        alone: set[int],
        early: set[int],
        least_price: float,
        short_part: float,
        side_part: float,
        argument_bytes: int,
        choose: Callable[[list[int], int], int],
        /,
    ) -> tuple[list[int], list[int], dict[int, int]]:
        """Find a chain; see `chains`. Return its tasks, its links, and the readers that stay out.

        Each of those comes with a task that it reads. `terms` has three numbers for each kind: its
        price, or 0 if it is short; its seconds; and whether it may join. A link's short readers
        may take `short_part` of its price. `choose` gets the candidates and the last link.
        """
