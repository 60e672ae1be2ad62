"""Refusing a cached NaN whose name may stand for two; see `values.kept_nans`.

That takes both an entry that may have been made again line by line, and two copies in one process.
"""

from collections.abc import Callable

from tessel.script.printing.output import Output
from tessel.values import hooks
from tessel.values.catalog import catalog
from tessel.values.errors import Unfit

_MOST_OWNERS = 2**17


class KeptNans:
    def __init__(self, output: Output, may_have_evicted: Callable[[str], bool]) -> None:
        self._output, self._may_have_evicted = output, may_have_evicted
        self._met: set[str] = set()  # Caches and properties.
        self._read: set[str] = set()
        self._origins: dict[tuple[str, str], int] = {}
        self._renamed: set[str] = set()  # Properties whose owner has changed between two fills.
        self._unsure: set[str] = set()
        self._pairs: dict[tuple[str, int], str] = {}  # The owner for each origin.
        self._in_script: set[int] = set()
        output.notices |= {"nans met": self.meet, "entry dropped": self.doubt}
        hooks.nans_met = self.meet

    def note_property(self, holder: str, owner: str, origin: int, is_tasks: bool) -> None:
        """Calls bring what the script has filled, so a later fill follows a deletion."""
        pairs, origins = self._pairs, self._origins
        if len(origins) > _MOST_OWNERS or origins.setdefault((holder, owner), origin) != origin:
            self._renamed.add(holder)
            self.check(holder)
        if (
            origin in self._in_script
            or len(pairs) > _MOST_OWNERS
            or pairs.setdefault((holder, origin), owner) != owner
        ):
            self.doubt(holder)
        elif not is_tasks:
            self._in_script.add(origin)

    def doubt(self, holder: str) -> None:
        self._unsure.add(holder)
        self.check(holder)

    def meet(self, holder: str, is_second: bool) -> None:
        self._read.add(holder)
        if is_second:
            self._met.add(holder)
        self.check(holder)

    def check(self, holder: str) -> None:
        is_split = holder in self._renamed and holder in self._read
        if is_split or (
            holder in self._met and (holder in self._unsure or self._may_have_evicted(holder))
        ):
            name = getattr(catalog.objects.get(holder), "__name__", holder)
            problem = (
                f"{name} keeps a NaN object that tasks pass on, and may have made it more than"
                " once, so it is not known which of them are the same. Have it keep np.nan instead"
            )
            self._output.object_to(Unfit(problem), self._output.site)
