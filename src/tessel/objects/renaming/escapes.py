"""Ways into a written object that a trap cannot guard. A call that has one waits for its task.

An iterator, a dict view, a bound method, a record or a memory view points straight into its
container, and an object into its `__dict__`; see `objects.renaming.pointers`. Anyone may have kept
an array's address; see `objects.renaming.addresses`. All are looked for as an object is trapped.
"""

import contextlib
import functools
import gc
import sys
import weakref
from collections import OrderedDict
from collections.abc import Callable, Container, Mapping
from typing import Any

import numpy as np

from tessel.ambient.compiled import LIBRARIES
from tessel.ambient.installed.wholeness import is_opaque
from tessel.cpython import _births, native
from tessel.objects.renaming import addresses, pointers
from tessel.objects.renaming.census import census, owner_of
from tessel.objects.renaming.memory import Block, is_array
from tessel.usercode.sites import Site
from tessel.values import codec, hooks
from tessel.values.errors import Unfit, met
from tessel.values.garbage import TRIALS, confirmed
from tessel.values.members import has_lent_its_dict, stop_at_pending

_BUFFER_REFERENCES = 3  # The array's, and two while they are being counted.


def has_escapes(site: Site, members: list[object], blocks: Mapping[int, Block]) -> bool:
    """`blocks` has the memory that is being written already, by the id of its owner."""
    pointers.thaw()
    confirm = functools.partial(_confirmed, site, members)
    if site.has_escapes or any(map(_is_over_a_file, members)):
        return True
    if confirm(lambda: any(_is_lent(item, blocks) for item in members)):
        return _note_loan(site)
    arrays = list(filter(is_array, members))
    if LIBRARIES and any(hooks.is_within_reach(_plain(array)) for array in arrays):
        return True
    site.has_escapes = confirm(lambda: _has_pointers(members, arrays))
    # A fingerprint would leave their addresses about.
    if site.has_escapes or not confirmed(lambda: addresses.are_kept(arrays, members, blocks)):
        return site.has_escapes
    site.advise_if_repeated(
        f"calls of {site.name} wait, since compiled code may keep the address of an array that"
        " they write. Give that code a copy."
    )
    return _note_loan(site)


def _confirmed(site: Site, members: list[object], question: Callable[[], bool]) -> bool:
    """The call has its snapshot, and a collection runs the callbacks of weak references."""
    if not question():
        return False
    before = _fingerprint(members)
    answer = confirmed(question)
    if before != _fingerprint(members) == _fingerprint(members):  # Some differ each time.
        problem = (
            f"a finalizer has changed what {site.name} writes, in the middle of that call. Call"
            " gc.collect() before it"
        )
        raise met(Unfit(problem, [site.number]))
    return answer


def _fingerprint(members: list[object]) -> int:
    return codec.fingerprint(members, stop_at_pending)


def _note_loan(site: Site) -> bool:
    site.times_lent += 1
    site.has_escapes = site.times_lent >= TRIALS
    return True


def _plain(array: Any) -> np.ndarray:
    """Return a view that no trap guards. A part of a written array is trapped already."""
    view: np.ndarray = native.as_real(array, functools.partial(np.ndarray.view, type=np.ndarray))
    return view


def _has_pointers(members: list[object], arrays: list[Any]) -> bool:
    owners = {id(owner): owner for owner in map(owner_of, arrays)}
    views = [view for owner in owners.values() for view in census().peek_views(owner)]
    if pointers.point_into([*members, *views, *filter(is_array, owners.values())]):
        return True
    if "numpy.random" in sys.modules and _feed_other_generators(members):
        return True
    found = _births.living_apart() if arrays else ()
    return any(id(owner_of(base)) in owners for pointer in found for base in _bases(pointer))


def _feed_other_generators(members: list[object]) -> bool:
    """A generator has the address of its bit generator's state."""
    bits = [each for each in members if issubclass(native.real_type(each), np.random.BitGenerator)]
    own = set(map(id, members))
    holders = (each for each in gc.get_referrers(*bits) if id(each) not in own) if bits else ()
    return any(issubclass(type(e), np.random.Generator | np.random.RandomState) for e in holders)


def _bases(pointer: Any) -> list[Any]:
    """Return the arrays behind one of NumPy's own iterators or records."""
    if type(pointer) is np.broadcast:
        return [iterator.base for iterator in pointer.iters]
    with contextlib.suppress(ValueError):  # It is closed.
        return [*pointer.operands] if type(pointer) is np.nditer else [pointer.base]
    return []


def _is_lent(member: object, blocks: Container[int]) -> bool:
    """Say whether the script also has an object's `__dict__`, or an array's buffer, by itself."""
    if type(member) not in native.real_types and has_lent_its_dict(member):
        return True
    if not is_array(member):
        return type(member) is OrderedDict and _is_weakly_held(member)
    owner = [owner_of(member)]
    if is_array(owner[0]) or id(owner[0]) in blocks:
        return False
    # A library's object may share its memory with others, as a tensor does.
    return sys.getrefcount(owner[0]) > _BUFFER_REFERENCES or is_opaque(type(owner[0]))


def _is_weakly_held(table: object) -> bool:
    """Its owner may be compiled code, which no trap stops, as for PyTorch's hooks."""
    return weakref.ref in map(type, weakref.getweakrefs(table))


def _is_over_a_file(member: object) -> bool:
    while is_array(member):
        if issubclass(native.real_type(member), np.memmap):
            return True
        member = native.array_base(member)
    return False
