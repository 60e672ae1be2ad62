from typing import Any

class Hook:
    def __getitem__(self, item: Any, /) -> Any: ...

callee: Hook
deep: Hook

FUTURE: int
TRAP: int
TEXT: int
CONTAINER: int
OBJECT: int
ITERATOR: int
DEFINITION: int
OTHER: int
KEEPS_FUTURES: int
SEQUENCE: int
JOINS: int
ALWAYS: int
EXHAUSTS: int
FOREIGN: int
STORES: int

def forget(_: object, /) -> None:
    """Forget all facts, since an address that one was kept by may be used again."""

def holds_stand_ins(item: object, /) -> bool:
    """Return False only if there is surely no future or trapped object in it."""

def holds_iterators(item: object, /) -> bool:
    """The same for an iterator in containers. It is False until `begin`."""

def reaches_stand_ins(item: object, or_text: bool, /) -> bool:
    """The same, but it never gives up on what is deep or has cycles. Text may be a path."""

def unchecked(item: Any, /) -> Any:
    """Return the function behind what `callee` gave."""

def begin() -> None:
    """From now on stand-ins and pending paths may exist."""

def note_trap() -> None:
    """An object has been trapped, which any of a library's objects may hold."""

def watch_addresses(lowest: int, end: int, /) -> None:
    """Treat the integers in this range like stand-ins."""

def has_gate(frame: object, /) -> bool: ...

#: By id, code that shares the globals of gated code, and has no hooks of its own.
bare_code: set[int]
