"""Which of a call's objects are copies of one object, and are to be made one before it runs.

A worker guesses that (`worker.joining`), and says in the call's ticket what it did. As the call
retires, the script knows the truth (`objects.sharing.twins`), and has it run again if they differ.
"""

import msgspec

#: Where an object is, as a `Review` puts it, and its tag there.
Spot = tuple[int, int]
#: Arrays that share memory, each with its offset, shape, strides and dtype.
Overlap = list[tuple[Spot, tuple[int, tuple[int, ...], tuple[int, ...], str]]]


class Joins(msgspec.Struct, array_like=True):
    """Every list is sorted."""

    same: list[list[Spot]] = []
    overlaps: list[Overlap] = []
    dicts: list[tuple[Spot, Spot]] = []  #: An object, and its `__dict__`.

    def __bool__(self) -> bool:
        return bool(self.same or self.overlaps or self.dicts)


class Joined(msgspec.Struct, array_like=True):
    """What a worker did for a call that may have had copies."""

    joins: Joins
    unseen: int  #: Where a list is to which the task can only append, or else 0.


encode = msgspec.msgpack.encode
decode = msgspec.msgpack.Decoder(Joined).decode
