"""How `tessel follow` and `tessel fetch` look into a running job.

Nodes answer a `Tail`, and the job's master a `Find`. Both use a `Reply`, with encoded records.
"""

from tessel.protocol.framing import Message, Record

#: In a worker's folder: links to what its tasks print through `sys.stdout`, and to descriptor 1.
PRINTED, DIRECT = "printed", "direct"
#: There too, while one of its files is being read. Then nothing may be added to an output.
FOLLOWED = "followed"
CALL_END = b"\0<end>\0"  #: In `PRINTED`, after a call's text.


class Tail(Message):
    """Asks what running tasks have written since the last of these on this connection."""

    request: int
    job: str
    pattern: bytes  #: For `glob`. Empty for standard output.


class Written(Record):
    worker: str
    path: bytes  #: Empty for standard output.
    data: bytes
    is_open: bool  #: More may follow.


class Find(Message):
    """Asks where the latest version of a path is. The master asks the script in turn."""

    request: int
    path: bytes


class Layer(Record):
    """Part of what a path holds. Later layers lie over earlier ones."""

    version: int  #: 0 if the place has been removed.
    part: bytes  #: Of the version.
    place: bytes  #: Under the path.


class Layers(Message):
    """From the script. There are none unless the path is pending."""

    request: int
    layers: list[Layer]
