"""When a head's etcd member may start, and from which disk.

Raft assumes that no member forgets. A disk that is old, empty or corrupt breaks that, and a head
cannot tell from its own disk that it is old. So a member never simply restarts:

- If the others have a majority without it, it drops its identity and its disk, joins as a learner,
  and votes only once it has caught up.
- If they have none, every head must be present and say where its log ends. The two whose logs end
  latest start, and the third then joins as above. Each commit was on two disks, so with at most one
  bad disk the latest log holds them all; and of two voters, no leader can be behind either.

A head caught half-way through joining has no log, and counts as the one bad disk. So does one whose
data fails the audit that follows every start; until both others have passed, a head keeps its disk.

An operator's recovery is final. It begins a later *generation* of the records, and a log of an
earlier one counts as none, however far it goes.

This module decides, and `tessel.head.keeper` acts.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import Enum, auto

from tessel.protocol.heads import Recover, Standing

NO_DISK = "too few sound disks for etcd"  #: Starts the reasons that call for an operator.
_FOUNDING_TERM = 1  # Of the entries that list the first members. The first leader has a later one.


class Start(Enum):
    FOUND = auto()  #: Set etcd up for the first time.
    RESUME = auto()  #: Start from our disk.
    ALONE = auto()  #: Start from our disk, as the only member.


@dataclass(frozen=True)
class Wait:
    reason: str


def decide(me: str, heads: Mapping[str, Standing | None], order: Recover | None) -> Start | Wait:
    """Say what a waiting head does while there is no majority. None is a head out of reach."""
    present = {name: standing for name, standing in heads.items() if standing is not None}
    if order is None and (absent := sorted(heads.keys() - present.keys())):
        return Wait(
            f"etcd has no majority, and waits for {' and '.join(absent)}, whose disk may hold the"
            " latest records; if that is lost for good, run `tessel recover`"
        )
    if unready := [name for name, one in present.items() if one.phase in ("busy", "serving")]:
        return Wait(f"etcd has no majority yet, and waits for {' and '.join(sorted(unready))}")
    logs = {name: one.log_end for name, one in present.items() if one.log_end is not None}
    if order is not None and order.alone is not None:
        if order.alone not in logs:
            return Wait(f"{order.alone} has no sound disk to recover from")
        return Start.ALONE if order.alone == me else Wait(f"{order.alone} is recovering")
    abandoned = sorted(n for n in logs if logs[n][0] > _FOUNDING_TERM and is_abandoned(n, heads))
    logs = {name: end for name, end in logs.items() if name not in abandoned}
    if abandoned and len(logs) == 1:  # Those have not voted since, so it was in every majority.
        return Start.ALONE if me in logs else Wait(f"{min(logs)} is recovering")
    if all(term <= _FOUNDING_TERM for term, _ in logs.values()):
        if abandoned and not logs:
            return Wait(
                f"{NO_DISK}: no head has the records since the last recovery; to go back to older"
                f" ones, run `tessel recover --from {abandoned[0]}`"
            )
        if order is None and any(one.founded for one in present.values()):
            return Wait(
                f"{NO_DISK}: no head has its records; restart them with their data directories,"
                " or run `tessel recover` to start with none"
            )
        return Start.FOUND
    latest = sorted(logs, key=lambda name: (logs[name], name))[-2:]
    if len(latest) < 2:
        return Wait(
            f"{NO_DISK}: only {latest[0]} has one, and it may lack the latest records; to carry on"
            f" from it, run `tessel recover --from {latest[0]}`"
        )
    return Start.RESUME if me in latest else Wait(f"{' and '.join(latest)} start etcd first")


def is_abandoned(name: str, heads: Mapping[str, Standing | None]) -> bool:
    """Say whether the cluster has been recovered without this head's disk."""
    generations = {other: one.generation for other, one in heads.items() if one is not None}
    return generations[name] < max(generations.values())


def should_stand_down(me: str, heads: Mapping[str, Standing | None], order: Recover | None) -> bool:
    """Say whether a running member that has no majority should stop, for logs to be compared."""
    others = [standing for name, standing in heads.items() if name != me]
    if order is not None and order.alone is not None:
        return True
    if any(one is not None and one.phase in ("electing", "serving") for one in others):
        return False  # The two of us are a majority as soon as we can hear each other.
    return order is not None or None not in others


def sponsors(me: str, heads: Mapping[str, Standing | None]) -> list[str]:
    """Return the heads through which a stopped member may join, giving up its own disk."""
    others = {name: one for name, one in heads.items() if name != me and one is not None}
    others = {name: one for name, one in others.items() if not is_abandoned(name, heads)}
    sound = [name for name, one in others.items() if one.data == "sound"]
    own = heads[me]
    nothing_to_lose = own is not None and own.phase == "waiting"
    if own is not None and nothing_to_lose:
        nothing_to_lose = own.log_end is None or is_abandoned(me, heads)
    return sound if len(sound) == len(heads) - 1 or nothing_to_lose else []


def damaged_heads(heads: Mapping[str, Standing | None]) -> list[str]:
    return sorted(name for name, one in heads.items() if one is not None and one.data == "damaged")


def should_drop_out(me: str, heads: Mapping[str, Standing | None]) -> bool:
    """Say whether a running member should stop for damage: one at a time, if others can go on."""
    damaged = damaged_heads(heads)
    able = (one and (one.phase == "serving" or one.log_end) for one in heads.values())
    return damaged[:1] == [me] and len(damaged) < len(heads) and all(able)
