"""What a master tells people about a run."""

from tessel.wire.framing import Message


class Observe(Message):
    """Script to observer."""


class Snapshot(Message):
    """Observer to script."""
