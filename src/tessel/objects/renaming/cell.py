"""The entries of the rename table."""

from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from tessel.objects.renaming.memory import Block, Region
    from tessel.objects.slabs import Parts


class Cell:
    """Objects that tasks write together, and the version that holds their newest contents."""

    __slots__ = (
        *("__weakref__", "covered", "logs", "members", "parts", "regions", "sites", "version"),
        "first_version",
    )

    def __init__(self) -> None:
        self.version = 0
        #: The version that follows straight on what the script's memory holds, if there is one.
        self.first_version = 0
        #: In the version's order, the argument first. None where the script has let go of one.
        self.members: list[Held | None] = []
        self.regions: list[Region] = []  #: The memory of those that are arrays.
        self.covered = False  #: A later write overlaps it, so the version alone is out of date.
        self.logs: list[int] = []  #: Updates by `Accumulate` tasks that are still to be replayed.
        self.sites: list[int] = []  #: Where each of those was called.
        self.parts: Parts | None = None  #: If it is an accumulator that may be split.

    @property
    def is_plain(self) -> bool:
        """Whether this is one ordinary array, which other writes may overlap."""
        return len(self.members) == 1 and bool(self.regions) and self.regions[0].is_plain


class Held:
    """An object whose contents may be out of date: a trapped one, or a future in a written one."""

    __slots__ = ("block", "cell", "index", "instance", "peeked")

    def __init__(self, instance: Any) -> None:
        self.instance = instance
        self.cell: Cell | None = None  #: None for an array that only shares memory with a member.
        self.index = 0
        self.block: Block | None = None
        self.peeked: frozenset[str] = frozenset()  #: Attributes that were given without waiting.
