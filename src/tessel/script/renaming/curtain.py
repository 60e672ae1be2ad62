"""Keeping other threads from an object that is being filled, and so has no trap.

For that long its class has a `__getattribute__` that makes them wait.
"""

import contextlib
import threading
from collections.abc import Iterator
from typing import Any

from tessel.script import native
from tessel.script.threads import is_own
from tessel.values.reducers import IMMUTABLE_TYPE


@contextlib.contextmanager
def hidden(instances: list[object], lock: Any) -> Iterator[None]:
    """The caller holds `lock`. Threads that the filling itself starts are let through."""
    classes = {
        cls for cls in map(native.real_type, instances) if not cls.__flags__ & IMMUTABLE_TYPE
    }
    threads = threading.enumerate() if classes else []
    others = {thread.ident for thread in threads if not is_own(thread)} - {threading.get_ident()}
    keys = set(map(id, instances))

    def draw(cls: Any) -> None:
        usual = cls.__getattribute__

        def get(instance: object, name: str) -> Any:
            if id(instance) in keys and threading.get_ident() in others:
                with lock:
                    pass
            return usual(instance, name)

        own = vars(cls).get("__getattribute__")
        type.__setattr__(cls, "__getattribute__", get)
        if own is None:
            undo.callback(type.__delattr__, cls, "__getattribute__")
        else:
            undo.callback(type.__setattr__, cls, "__getattribute__", own)

    with contextlib.ExitStack() as undo:
        for cls in classes if others else ():
            with contextlib.suppress(TypeError):  # A compiled metaclass may forbid it.
                draw(cls)
        yield
