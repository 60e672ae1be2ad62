"""What the script remembers of a call until its report says whether anything is shared."""

import array
import re
from collections.abc import Callable
from typing import Any

import numpy as np

from tessel.script import native
from tessel.script.containers import ATOMS, is_users_class
from tessel.script.future import Future
from tessel.script.kept import Kept
from tessel.script.plan import is_fixed
from tessel.script.sites import Site
from tessel.values.codec import fingerprint
from tessel.values.errors import CannotTravel
from tessel.values.kinds import parameter_name
from tessel.values.marks import Ref
from tessel.values.members import mutable_objects
from tessel.values.reducers import is_plain
from tessel.values.report import Shared

#: Gives an object, or None once the script has let go of it. An object has one handle at a time.
Handle = Callable[[], Any]
_MAX_PARTS = 64
_PLAIN = frozenset({list, dict, set, np.ndarray})


def gone() -> None:
    return None


class Watch:
    """What is kept about one watched call; see `tessel.script.watches`. Keys are handles' ids."""

    def __init__(self) -> None:
        self.sides: list[Handle] = []  #: Its arguments, and the results that could change.
        self.followed: list[Handle] = []  #: Those, and objects inside them.
        self.owners: dict[int, Handle] = {}  #: The side that each of the latter is in.
        self.parts: dict[int, list[Kept]] = {}  #: All objects in an argument, in a worker's order.
        self.writers: list[Loan] = []  #: The last calls that wrote a side.
        self.witnesses: dict[int, Handle] = {}  #: Sides that may have been read since.
        #: A result's version, and the fingerprints that the parts had when a task read it.
        self.glances: list[tuple[int, dict[int, int | None]]] = []


class Loan:
    """The arguments of one call, or of a run of calls from one site with the same ones."""

    __slots__ = ("arguments", "keywords", "results", "site", "tickets", "watch", "written")

    def __init__(self, site: Site, arguments: list[Handle], keywords: tuple[str, ...]) -> None:
        self.site, self.arguments, self.keywords = site, arguments, keywords
        self.tickets = array.array("q")  #: Only of calls that write.
        self.results: list[Handle] = []  #: Only of a call that has several.
        self.written: list[Handle] = []
        self.watch: Watch | None = None

    def is_for(self, values: tuple[Any, ...]) -> bool:
        if self.results or len(self.arguments) != len(values):
            return False
        for handle, value in zip(self.arguments, values):  # noqa: B905
            if handle is gone:
                if type(value) not in ATOMS and not is_fixed(value):
                    return False
            elif handle() is not value:
                return False
        return True

    def find(self, shared: Shared, handle_of: Callable[[Any], Handle]) -> Handle:
        """Return the other side of what a worker reported."""
        outputs = [*(self.results or [gone]), *self.written]
        if shared.partner is not None and shared.partner < len(outputs):
            return outputs[shared.partner]
        count = len(self.arguments) - len(self.keywords)
        names = [parameter_name(self.site.function, position) for position in range(count)]
        for name, argument in zip([*names, *self.keywords], self.arguments, strict=True):
            if name == shared.parameter:
                return argument
        if found := re.fullmatch(r"the global `(\w+)`", shared.parameter):
            return handle_of(getattr(self.site.function, "__globals__", {}).get(found[1]))
        return gone


def own_fingerprint(value: object) -> int | None:
    return fingerprint(value) if own_parts(value) else None


def own_parts(value: object) -> list[Any]:
    """Return the mutable objects in a small, plain value with nothing pending in it, or none."""
    pending = []

    def refer(item: object) -> Ref | None:
        if type(item) is Future or type(item) in native.real_types:
            pending.append(item)
            return Ref(0)
        return None

    try:
        parts = mutable_objects([value], refer)
    except CannotTravel:
        return []
    classes = set(map(type, parts)) - _PLAIN
    plain = all(is_users_class(cls) and is_plain(cls) for cls in classes)
    return parts if plain and not pending and len(parts) <= _MAX_PARTS else []
