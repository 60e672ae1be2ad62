"""Attempts that have outlived their master, as a node offers them when that is back.

An offer says which calls it is for, and sums up in one digest all that their results may depend on,
since their inputs may have been made again meanwhile.
"""

from collections.abc import Callable, Mapping, Sequence
from itertools import chain

import msgspec
import xxhash

from tessel.protocol.endings import TIME_DIGITS, time_digests, without_times
from tessel.protocol.framing import Message, Record
from tessel.protocol.work import Call, Kind

#: A node can offer an outcome that took this long until it hears that the ledger has it.
WORTH_KEEPING_SECONDS = 0.5
ORPHANS_PIPE = -1  #: In a Stderr or a Shown: the text of such attempts.


class Offer(Record):
    id: int
    epoch: int  #: Of the run that sent it, whose numbers these are.
    fingerprints: list[int]
    tickets: list[int]
    digest: int
    unstored: list[int]  #: Outputs that it will not deliver.
    floor: int  #: See `Report.floor`.
    seconds: float  #: Since it began.
    cores: int  #: 0 if it has ended.
    loose_digest: int = 0  #: If it is passed on: without the times of files that its run wrote.


class Adopt(Message):
    """Treat an offer as this unit. Its outcome is stored and reported like any other."""

    offer: int
    unit: int
    has_other_times: bool = False  #: Then it is given up if it is sure to have read an input's.


class Decline(Message):
    offer: int


class Lapsed(Message):
    """An offer no longer takes cores: it has ended, or the node has given it up."""

    offer: int
    is_kept: bool


def digest(
    calls: list[Call],
    kinds: Mapping[int, Kind] | Sequence[Kind],
    checksum: Callable[[int], int],
    *,
    is_loose: bool = False,
) -> int:
    """Sum up the calls' environment, limits, exact arguments and inputs, and the inputs' order.

    An input that one of the calls makes counts by its place among their versions.
    """
    made = chain.from_iterable(range(call.ticket, call.outputs.stop) for call in calls)
    places = {version: place for place, version in enumerate(made)}
    total = xxhash.xxh3_64()
    for call in calls:
        kind, versions = kinds[call.kind], [version for version in call.inputs if version > 0]
        read = [[places[v]] if v in places else checksum(v) for v in call.inputs]
        order = sorted(range(len(versions)), key=versions.__getitem__)
        terms = kind.environment, kind.cores, kind.memory, float(kind.timeout), kind.retries
        arguments = _with_lasting_times(call.arguments) if is_loose else call.arguments
        total.update(msgspec.msgpack.encode((terms, call.count, arguments, read, order)))
    return total.intdigest()


def _with_lasting_times(arguments: bytes) -> object:
    """As in `core.seen_times`, a file that each run writes anew may have any time."""
    lasting = [(at, both[TIME_DIGITS:]) for at, both in time_digests(arguments)]
    return without_times(arguments), lasting
