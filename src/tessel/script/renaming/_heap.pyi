from typing import Any

def referents() -> list[Any]:
    """Return what the collector's objects refer to, and the variables of running functions."""

def all_but_tuples(generation: int | None = None, /) -> list[Any]:
    """Do as `gc.get_objects`, leaving out tuples."""
