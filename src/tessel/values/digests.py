"""How `_digest` treats each class. See `outlines` for what a digest is."""

import array
import collections
import enum
from collections.abc import Callable
from typing import Any

import numpy as np

from tessel.values import _digest, reducers
from tessel.values._digest import digest as digest
from tessel.values.by_class import ByClass
from tessel.values.encoder import CONSTANT_TYPES
from tessel.values.members import SEALING_LIBRARIES, library_of
from tessel.values.modules import by_class, is_user_class

_OPAQUE, _FIELDS, _ARRAY = range(3)  # As in `_digest.c`.


def _stand_in(cls: type) -> Callable[[Any], Any] | bool | None:
    """Say what an item counts by: an atom made from it, True for its bytes, None for its id."""
    if issubclass(cls, np.generic) and not issubclass(cls, np.void):
        return True if issubclass(cls, np.number) else cls.tobytes
    is_constant = issubclass(cls, CONSTANT_TYPES) and not issubclass(cls, enum.Enum)
    return repr if is_constant or cls is complex else None


def _kind(cls: type) -> int:
    if cls is np.ndarray:
        return _ARRAY
    # The collector is not shown the order of the first, nor the items of the others.
    is_hidden = issubclass(cls, collections.OrderedDict | bytearray | array.array)
    return _FIELDS if is_open(cls) and not is_hidden else _OPAQUE


@by_class
def is_open(cls: type) -> bool:
    """Say whether an instance is its attributes and items, and the encoder numbers those."""
    if library_of(cls) in SEALING_LIBRARIES or issubclass(cls, np.ndarray):
        return False
    is_users = is_user_class(cls) and not issubclass(cls, BaseException)
    return not reducers.hides_its_state(cls) and (is_users or reducers.is_transparent(cls))


_digest.configure(ByClass(_kind), ByClass(_stand_in))
