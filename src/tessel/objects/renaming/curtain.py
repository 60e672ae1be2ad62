"""Keeping other threads from an object that is being filled.

A built-in container stays trapped until its contents are ready, and then gets them and its type
back in one step. Any other object needs its type while it is filled. For that long its class has a
`__getattribute__`, and other special methods, that make other threads wait. A compiled class gets
those from `_curtain`.
"""

import collections
import contextlib
import gc
import itertools
import operator
import threading
import types
from collections.abc import Iterator, Set
from typing import Any

import numpy as np

from tessel.client.threads import is_own
from tessel.cpython import native
from tessel.objects.renaming import _curtain
from tessel.objects.renaming.memory import Region
from tessel.values import arrays, hooks
from tessel.values.nodes import ATOMS
from tessel.values.reducers import IMMUTABLE_TYPE

_SEQUENCES = list, collections.deque
_MAPPINGS = dict, collections.defaultdict, collections.OrderedDict
_AT_ONCE = {*_SEQUENCES, *_MAPPINGS, set, types.SimpleNamespace, np.ndarray}
_LOOKS = "__getattribute__", "__getitem__", "__len__", "__iter__", "__contains__", "__repr__"
_waiting: set[int] = set()  # By id: the containers that stay trapped.
#: For each filling under way: its objects' ids, the threads that must wait, and the lock.
_fillings: list[tuple[set[int], set[int | None], Any]] = []
_drawn: set[type] = set()  # Compiled classes.


def refill(container: Any, contents: Any) -> bool:
    """See `hooks.refill`. Only Python code lets another thread in, and the steps run none."""
    if id(container) not in _waiting:
        return False
    cls = native.real_type(container)
    steps = _steps(container, cls, contents)
    release = (native.set_type, container, cls)
    # The old contents outlive the steps, in case they have finalizers.
    calls = (
        [*steps, release] if cls is np.ndarray else [release, (gc.get_referents, container), *steps]
    )
    native.as_real(itertools.starmap(operator.call, calls), list)
    return True


def _steps(container: Any, cls: Any, contents: Any) -> list[tuple[Any, ...]]:
    """Return each as a function and its arguments."""
    if cls is np.ndarray:
        region, (geometry, block) = Region(container), contents
        with contextlib.suppress(TypeError, ValueError):  # The decoder says what has changed.
            if region.is_plain and region.writeable:
                new = arrays.unpack(geometry, region.layout.dtype, np.frombuffer(block, np.uint8))
                return [(np.copyto, region.window, new.reshape(region.layout.shape))]
        return []
    if cls is types.SimpleNamespace:
        return _steps(native.as_real(container, vars), dict, vars(contents))
    if cls in _SEQUENCES:
        return [(cls.clear, container), (cls.extend, container, contents)]
    if cls is set:
        if (items := set(contents)) == native.as_real(container, set):
            return []  # An untouched set keeps its order.
        contents = contents if ATOMS.issuperset(map(type, items)) else items
    elif cls is dict:
        contents = dict(contents)
    steps = [(cls.clear, container), (cls.update, container, contents)]
    if cls is collections.defaultdict:
        steps.append((setattr, container, "default_factory", contents.default_factory))
    return steps


hooks.refill = refill


def _wait_until_filled(instance: object) -> None:
    for keys, others, lock in [*_fillings]:
        if id(instance) in keys and threading.get_ident() in others:
            with lock:
                pass


@contextlib.contextmanager
def hidden(instances: list[object], lock: Any) -> Iterator[Set[int]]:
    """Give the ids of those that must stay trapped.

    The caller holds `lock`. Threads that the filling itself starts are let through.
    """
    threads = (thread for thread in threading.enumerate() if not is_own(thread))
    if not (others := {thread.ident for thread in threads} - {threading.get_ident()}):
        yield frozenset()
        return
    classes = {native.real_type(each) for each in instances if each is not None}
    containers = {id(each) for each in instances if native.real_type(each) in _AT_ONCE}

    def draw(cls: type, name: str) -> None:
        usual = getattr(cls, name)

        def get(instance: object, /, *args: Any, **kwargs: Any) -> Any:
            _wait_until_filled(instance)
            return usual(instance, *args, **kwargs)

        own = vars(cls).get(name)
        type.__setattr__(cls, name, get)
        if own is None:
            undo.callback(type.__delattr__, cls, name)
        else:
            undo.callback(type.__setattr__, cls, name, own)

    with contextlib.ExitStack() as undo:
        _fillings.append((set(map(id, instances)), others, lock))
        undo.callback(_fillings.pop)
        for cls in classes - _AT_ONCE - _drawn:
            if cls.__flags__ & IMMUTABLE_TYPE:
                _curtain.draw(cls, _wait_until_filled)
                undo.callback(_curtain.lift, cls)
                _drawn.add(cls)
                undo.callback(_drawn.remove, cls)
        for cls, name in itertools.product(classes, _LOOKS):
            if not cls.__flags__ & IMMUTABLE_TYPE and any(vars(c).get(name) for c in cls.__mro__):
                with contextlib.suppress(TypeError):  # A compiled metaclass may forbid it.
                    draw(cls, name)
        _waiting.update(containers)
        undo.callback(_waiting.difference_update, containers)
        yield containers
