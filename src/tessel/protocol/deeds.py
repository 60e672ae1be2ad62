"""What the script tells its logbook about files. Calls' declared paths are in their arguments."""

from enum import IntEnum

from tessel.protocol.framing import Message, Record


class Did(IntEnum):
    PUBLISH = 0  #: A call's declared output has reached the disk.
    WRITE = 1  #: A call has written it, undeclared,
    APPEND = 2  #: or added to it,
    READ = 3  #: or read it.
    CHANGE = 4  #: The script has changed it, before the call with this ticket.
    #: These two come at the run's end, from its undo log, which does not say who it was.
    LEAVE = 5
    USE = 6


class Deed(Record):
    did: Did
    path: bytes
    ticket: int  #: Or the version that is published.
    checksum: int = 0  #: Of a published file, packed.
    line: str = ""  #: The script's.


class Deeds(Message):
    deeds: list[Deed]


class Source(Message):
    """One of the user's Python files, as the run has it."""

    path: bytes
    text: bytes
