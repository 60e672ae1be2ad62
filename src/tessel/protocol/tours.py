"""Whole chains of tasks that a node runs in turns, and reports in bulk; see `node/tours.py`."""

from tessel.protocol.framing import Message, Record


class Tour(Record):
    """What a node needs in order to choose among the chains of a Run, which are its `pieces`."""

    prices: dict[int, float]  #: The expected seconds of the kinds that begin a turn.
    known: dict[int, float]  #: The same by ticket, for calls that have been timed before.
    #: For each chain, the seconds of what must follow it. Infinite if the script is adding to it.
    beyond: list[float]
    wanted: list[int]  #: Tickets of the calls that tasks outside their chains are waiting for.
    #: How many times sooner the node's work may end than it seems, as other jobs leave their cores.
    speedup: float = 1.0


class Relieve(Message):
    """Give back chains that wait for a core: about so much work, and at least so many.

    With infinite `seconds`, the running ones follow as their turns end. A Leg answers.
    """

    seconds: float
    chains: int = 0


class Narrow(Message):
    """From now on, each turn keeps so many cores from others; see `core/crowding.py`."""

    width: int


class Hurry(Message):
    """The script is waiting for this call of a tour."""

    tour: int
    ticket: int


class Unstore(Message):
    """A tour's lines have earned trust since it was dealt, so it need not store these after all."""

    tour: int
    versions: list[int]


Order = Relieve | Narrow | Hurry | Unstore


class Leg(Message):
    """Finished turns are now one unit, whose Ran follows."""

    unit: int  #: 0 if there are none.
    ended: dict[int, int]  #: By each tour that it takes from: how many chains that has lost.
    tickets: list[int]
    given_back: list[int]  #: Tickets of calls that have not run.
    work: float  #: The core-seconds that the node has left,
    longest: float  #: and the seconds of the longest chain that waits for a core.
    deferred: dict[int, int]  #: By kind: how many calls have run, and are in no leg yet.
