"""Fencing a running unit, so that a twin of it may run elsewhere. See `tessel.core.twins`."""

from tessel.protocol.framing import Message


class Fence(Message):
    """Fence these units, if they have run for so many seconds and have done nothing outside.

    A bundle or a tour stands for its running pieces. Each that is fenced is first split off.
    """

    units: dict[int, float]
    most: int  #: The oldest come first.


class Fenced(Message):
    """The answer. From now on, each of these ends with its worker before any outside effect."""

    units: list[int]


class Unfence(Message):
    """The unit has no twin any more."""

    unit: int
