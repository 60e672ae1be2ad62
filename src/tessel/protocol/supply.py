"""How a master and the process that holds its Slurm allocations keep each other informed.

That process sends a `Review` about once a second, and gets `Wants` in a `Reply`.
"""

from tessel.protocol.framing import Message, Record


def outlives_a_machine(nodes: int) -> bool:
    """Whether an allocation of so many goes on while most are left. A smaller one is replaced."""
    return nodes >= 3


class Lease(Record):
    """An allocation that is running."""

    id: str
    nodes: list[str]
    left: float  #: Seconds until its walltime, and 0 once Slurm has warned of its end.
    limit: float  #: Its whole length. Both may be infinite.
    linger: float  #: For how long it is worth keeping with nothing to do.


class Review(Message):
    request: int
    leases: list[Lease]
    notices: list[str]  #: For the user.
    verdict: str = ""  #: Why no nodes can be had. A job that lacks some then stops.


class Wants(Record):
    lacking: dict[int, int]  #: Further nodes, by how many of them must come together.
    working: list[str]  #: The leases whose nodes have all joined, and are of some use.
    spare: list[str]  #: Those that get no more work, and have none under way.
