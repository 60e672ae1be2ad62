"""Calls inside a task: what its worker and the master say to each other, by way of its node."""

from tessel.protocol.framing import Message

BRIEF_SECONDS = 0.02  #: A shorter call is not worth another slot.


class RanInline(Message):
    """A line of a task has made long calls, one after another."""

    file: str
    line: int
    name: str  #: Of the task that it called.
    count: int
    seconds: float
    advice: str  #: Why, and what would change that.
