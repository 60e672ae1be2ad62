"""What is said about `tessel.checkpoint()`. Only workers know what one holds.

A checkpoint is an extent with an *index*, and the extents with the files' contents, its *bases*.
Those are named by their checksums, so that one which an earlier checkpoint has is not sent again.
"""

from tessel.protocol.framing import Message
from tessel.protocol.work import Part

#: The sizes to which a node sets a `Save`'s sign.
KEPT, DROPPED = 1, 2


class Save(Message):
    """Worker to node."""

    ticket: int
    fingerprint: int
    parts: list[Part]  #: The index, and the new bases.
    bases: list[int]
    sign: str = ""  #: An empty file that the worker watches. Its channel may have another reader.


class Unsaved(Message):
    """Worker to master: a call has asked for a checkpoint, and cannot have one."""

    kind: int
    problem: str  #: For the user.
    is_fused: bool = False  #: It could have, in a unit of its own.
