from collections.abc import Iterable
from typing import Any, TypeVar

from tessel.values.pages import Guard

class Sample:
    """An object, and what it was like when it was last looked at."""

    instance: Any
    digest: int  #: 0 if it has none.
    guard: Guard | None
    sampled: float  #: The time of that look.
    saw_write: bool  #: That is a call which writes, perhaps this by another name.
    unnamed: int  #: With this many references, nothing else has the object.

_Sample = TypeVar("_Sample", bound=Sample)

def configure(kinds: dict[type, int], stand_ins: dict[type, Any], /) -> None:
    """Say, before any other call, how each class counts as an object and as an item of one."""

def digest(value: object, is_guarded: bool = False, /) -> int:
    """Return a hash of an object's own contents, or 0 if that takes more than this module knows.

    That of a guarded array covers only its layout.
    """

def doubtful(
    samples: Iterable[_Sample], time: float = 0, saw_write: bool = False, /
) -> list[_Sample]:
    """Return the samples whose objects may have changed or gone. The others get this time."""
