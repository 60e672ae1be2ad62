"""Which objects inside a written argument the script could reach by another way."""

import bisect
import gc
import itertools
import operator
import sys
import weakref
from collections import Counter
from collections.abc import Callable, Sequence
from types import CellType, FunctionType
from typing import Any

import numpy as np

from tessel.cpython.instances import own_dict
from tessel.values import hooks, identity
from tessel.values.by_class import ByClass
from tessel.values.codec import TOO_DEEP, WHOLE, is_bare
from tessel.values.encoder import Encoder
from tessel.values.errors import CannotTravel
from tessel.values.garbage import TRIALS, confirmed
from tessel.values.marks import Apply, Blank, Recorder, Ref
from tessel.values.modules import is_installed_class, is_user_class
from tessel.values.nodes import ATOMS

SEALING_LIBRARIES = ("pandas", "xarray")
WITHOUT_IDENTITY = (tuple, FunctionType, CellType, Apply, Blank, Recorder)
SKIPPED = ()  #: Takes the number of an object that an encoder did not visit; see `tables`.
_STOPPED = Ref(0)
_SMALL = 1024
_times_shared: Counter[type] = Counter()
_times_parts_shared: Counter[type] = Counter()


def members(*roots: Any, stop: Callable[[Any], bool] | None = None) -> list[Any]:
    """Return the roots, and the mutable objects in them that something outside also refers to.

    Views are always listed, since their memory has another owner, and so are objects with a
    `__del__`, which must outlast a sync. So is each for which `stop` is true, but nothing in it.
    """
    if len(roots) == 1 and type(roots[0]) is np.ndarray and not roots[0].dtype.hasobject:
        return list(roots)
    stopped: dict[int, Any] = {}

    def refer(value: Any) -> Ref | None:
        if stop is None or not stop(value):
            return None
        stopped[id(value)] = value
        return _STOPPED

    inside = mutable_objects(roots, refer)
    given = set(map(id, roots))
    kind = type(roots[0])
    if _times_shared[kind] >= TRIALS and len(inside) <= _SMALL:
        held = set(map(id, inside))
    elif held := confirmed(lambda: _held_outside(inside) - given):
        # Once objects of one kind have really been shared a few times, all that is in the small
        # ones is listed without counting.
        _times_shared[kind] += 1
    listed = [
        value
        for value in inside
        if id(value) in held
        or (isinstance(value, np.ndarray) and value.base is not None)
        or _has_finalizer[type(value)]
        or _is_known_indirectly(value)
    ]
    if any(_library[type(value)] in SEALING_LIBRARIES for value in inside):
        inside = []  # So that its references are not counted.
        parts = _shared_parts(kind, list(filter(_has_identity, _walk(roots, refer).objects)))
        listed = list({id(value): value for value in [*listed, *parts]}.values())
    return [*roots, *(value for value in [*listed, *stopped.values()] if id(value) not in given)]


def _shared_parts(kind: type, objects: list[Any]) -> list[Any]:
    """Return the parts of frames and datasets that a write changes for whoever else has them."""
    held = parts = {id(part) for value in objects for part in _open_parts(value)}
    if parts and _times_parts_shared[kind] < TRIALS:
        held = confirmed(lambda: parts & (_held_outside(objects) | _with_other_views(objects)))
        _times_parts_shared[kind] += bool(held)
    return [value for value in objects if id(value) in held]


def _open_parts(value: Any) -> list[Any]:
    """Return those that are not copied on a write. `ds[name]` has the dataset's own variable."""
    cls = type(value)
    if _library[cls] == "pandas" and hasattr(cls, "mgr_locs"):  # A block.
        return [] if value.refs.has_reference() else [value.values, *parts_of(value.values)]
    if _library[cls] == "pandas" and hasattr(cls, "iloc"):
        return [value.attrs, *_inside(value.attrs), *value.axes]  # Axes are renamed in place.
    if _library[cls] != "xarray" or not hasattr(cls, "_encoding"):
        return []
    notes = [part for part in (value._attrs, value._encoding) if type(part) is dict]
    return [value, *notes, *_inside(value._attrs)]


def _inside(attrs: Any) -> list[Any]:
    is_flat = type(attrs) is not dict or ATOMS.issuperset(map(type, attrs.values()))
    return [] if is_flat else mutable_objects([attrs], stop_at_pending)


def stop_at_pending(item: Any) -> Ref | None:
    return _STOPPED if hooks.is_pending(item) else None


def _with_other_views(objects: list[Any]) -> set[int]:
    """Return the ids of the views whose base has some other holder."""
    views = [value for value in objects if type(value) is np.ndarray and value.base is not None]
    ours = Counter(id(view.base) for view in views)
    return {id(view) for view in views if sys.getrefcount(view.base) > 1 + ours[id(view.base)]}


def _is_known_indirectly(value: Any) -> bool:
    is_weakly_held = weakref.getweakrefcount(value) and not is_installed_class(type(value))
    return bool(is_weakly_held) or id(value) in identity.addresses


def _has_identity(value: Any) -> bool:
    return not issubclass(type(value), WITHOUT_IDENTITY)


@ByClass
def _has_finalizer(cls: type) -> bool:
    return any("__del__" in vars(base) and is_user_class(base) for base in cls.__mro__)


def _held_outside(inside: list[Any]) -> set[int]:
    """Return the ids of the objects that have more references than the others hold."""
    references = _count_references(inside)
    # An object that only `inside` holds shows how many references the counting itself takes.
    inside.append(object())
    *counts, own = map(sys.getrefcount, inside)
    inside.pop()
    pairs = zip(map(id, inside), counts, strict=True)
    held = {
        key for key, count in pairs if count - own > references[key] + hooks.kept_references(key)
    }
    return held.union(map(id, filter(has_lent_its_dict, inside)))


def has_lent_its_dict(value: object) -> bool:
    if not type(value).__dictoffset__ or own_dict(value) is None:
        return False
    own = 2 + hooks.kept_references(id(own_dict(value)))  # With the call's, and the object's.
    return sys.getrefcount(own_dict(value)) > own


def mutable_objects(roots: Any, refer: Callable[[Any], Any] | None = None) -> list[Any]:
    """Return every object in `roots` whose identity a script could depend on."""
    return list(numbered(_walk(roots, refer)).values())


def identities(group: list[Any]) -> tuple[dict[int, Any], dict[int, Any], list[Any]]:
    """Return a group's mutable objects and `column_arrays`, by tag, and its frames' blocks."""
    if is_bare(group):
        return {WHOLE: group[0]}, {}, []
    encoder = _walk(group, None)
    if not encoder.sealed:
        return numbered(encoder), {}, []
    objects = encoder.objects
    columns = column_arrays(objects)
    loose = _arrays_of([each for each in objects if is_extension[type(each)]], objects)
    if loose:
        indexes = [span for span, owner in encoder.sealed if hasattr(type(owner), "set_names")]
        enclosed = {*columns, *itertools.chain(*indexes)}
        loose = {number: array for number, array in loose.items() if number not in enclosed}
    return numbered(encoder) | loose, columns, frame_blocks(objects)


def all_objects(group: list[Any], refer: Callable[[Any], Any] | None = None) -> list[Any]:
    """Return a group's objects by number, as a decoder would have them."""
    return _walk(group, refer).objects


def count_inside(root: Any) -> int:
    """Return how many numbers the first member of a group takes up."""
    return len(_walk([root], None).objects)


def decoded_identities(group: list[Any], objects: Sequence[Any]) -> dict[int, Any]:
    """Do as `identities` for a group that was just decoded, from the decoder's objects."""
    if is_bare(group):
        return {WHOLE: group[0]}
    found = {n: v for n, v in enumerate(objects) if not issubclass(type(v), WITHOUT_IDENTITY)}
    if any(library_of(cls) in SEALING_LIBRARIES for cls in set(map(type, objects))):
        shown = mutable_objects(group, stop_at_pending)
        ids = {*map(id, shown), *map(id, filter(hooks.is_pending, objects))}
        return {number: value for number, value in found.items() if id(value) in ids}
    return found


def column_arrays(objects: Sequence[Any], *, unless_shared: bool = False) -> dict[int, Any]:
    """Return, by number, the arrays that hold pandas' columns. `numbered` leaves those out.

    With `unless_shared`, skip those that pandas would copy before a write.
    """
    blocks = (b for b in frame_blocks(objects) if not (unless_shared and b.refs.has_reference()))
    return _arrays_of([block.values for block in blocks], objects)


def frame_blocks(objects: Sequence[Any]) -> list[Any]:
    if "pandas" not in sys.modules:
        return []
    classes = {cls for cls in set(map(type, objects)) if is_frame[cls]}
    frames = (item for item in objects if type(item) in classes) if classes else ()
    return [block for frame in frames if not hooks.is_pending(frame) for block in frame._mgr.blocks]


def blocks_of(refs: Any) -> list[Any]:
    """Return the living blocks and indexes that pandas knows to share memory."""
    return [block for each in refs.referenced_blocks if (block := each()) is not None]


def values_of(block: Any) -> Any:
    if hooks.is_pending(block):
        return None
    return block.values if hasattr(type(block), "mgr_locs") else vars(block).get("_data")


def parts_of(column: Any) -> list[Any]:
    """Return what a write changes: its NumPy arrays, or else the column itself."""
    if not is_extension[type(column)] or hooks.is_pending(column):
        return [column]
    parts = (getattr(column, name, None) for name in ("_ndarray", "_data", "_mask"))
    return [part for part in parts if isinstance(part, np.ndarray)] or [column]


def _arrays_of(columns: list[Any], objects: Sequence[Any]) -> dict[int, Any]:
    parts = itertools.chain.from_iterable(map(parts_of, columns))
    ids = {id(part) for part in parts if not hooks.is_pending(part)}
    return {number: item for number, item in enumerate(objects if ids else ()) if id(item) in ids}


@ByClass
def is_frame(cls: type) -> bool:
    return "pandas" in map(library_of, cls.__mro__) and hasattr(cls, "iloc")


@ByClass
def is_extension(cls: type) -> bool:
    return "pandas" in map(library_of, cls.__mro__) and hasattr(cls, "_from_sequence")


def library_of(cls: type) -> str:
    return str(cls.__module__).partition(".")[0]


_library = ByClass(library_of)


def _walk(roots: Any, refer: Callable[[Any], Any] | None) -> Encoder:
    encoder = Encoder(refer)
    try:
        encoder.each(roots, lambda _: "")
    except RecursionError:
        raise CannotTravel(TOO_DEEP) from None
    return encoder


def numbered(encoder: Encoder) -> dict[int, Any]:
    """Return the objects that an encoder met and whose identity a script could depend on."""
    objects, hidden = encoder.objects, set[int]()
    is_met = map(operator.is_not, objects, itertools.repeat(SKIPPED))
    met = list(itertools.compress(itertools.count(), is_met))
    in_datasets = set[int]()
    for span, owner in encoder.sealed:
        if (library := _library[type(owner)]) not in SEALING_LIBRARIES:
            continue
        numbers = met[bisect.bisect_left(met, span.start) : bisect.bisect_left(met, span.stop)]
        # Frames share blocks and indexes, and copy them on a write.
        (hidden if library == "pandas" else in_datasets).update(numbers)
        if library == "pandas" and not (hasattr(owner, "iloc") or hasattr(owner, "set_names")):
            hidden.add(span.start - 1)
    # So do datasets, except for their data.
    hidden.update([n for n in in_datasets - hidden if not isinstance(objects[n], np.ndarray)])
    if hidden:  # But a change to these parts shows wherever they are.
        owners = (owner for _, owner in encoder.sealed if not hooks.is_pending(owner))
        parts = (part for owner in owners for part in _open_parts(owner))
        hidden -= {encoder.numbers.get(id(part)) for part in parts if type(part) is not np.ndarray}
    return {
        number: objects[number]
        for number in met
        if number not in hidden and not issubclass(type(objects[number]), WITHOUT_IDENTITY)
    }


def _count_references(objects: list[Any]) -> Counter[int]:
    """Count the references that the objects hold, also through their `__dict__`."""
    known = set(map(id, objects))
    # Asking for `__dict__` first makes sure that attributes are not also stored in the object.
    tables = [names for names in map(own_dict, objects) if names is not None]
    holders = [*objects, *(names for names in tables if id(names) not in known)]
    references: Counter[int] = Counter()
    for holder in holders:
        held = set(map(id, (own_dict(holder) or {}).values()))
        references.update(key for key in map(id, gc.get_referents(holder)) if key not in held)
    return references
