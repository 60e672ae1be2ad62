"""Answers about references that do not depend on when garbage was collected.

Which objects a call lists, and whether it waits, show in fingerprints, so every run must decide
them alike. Both rest on who refers to an object. Garbage does until it is collected, and Tessel
until it sweeps, and both only ever add references. So a "no" stands, and a "yes" is asked again.
"""

import gc
from collections.abc import Callable
from typing import TypeVar

from tessel.values import hooks

T = TypeVar("T")
#: A full collection is slow. After this many, a caller is to assume "yes" and stop asking.
TRIALS = 8
_FULL = 2


def confirmed(question: Callable[[], T]) -> T:
    """Return the answer that holds with no garbage about. More references must make it truer."""
    if not (answer := question()):
        return answer
    may_collect = gc.isenabled()  # If not, the garbage is the same in every run.
    gc.disable()  # A collection would hold on to the question's own iterators.
    try:
        # Letting go of what a collection frees can make more garbage.
        for generation in (None, 1, _FULL, _FULL) if may_collect else (None,):
            if generation:
                gc.collect(generation)
            hooks.let_go()
            if not (answer := question()):
                break
        return answer
    finally:
        if may_collect:
            gc.enable()


class Uncollected:
    """No collection starts by itself in this context: a finalizer would find objects half renamed.

    It must leave no frame on the stack, since looks at files below one of `values` are not noted.
    """

    def __enter__(self) -> None:
        self._threshold = gc.get_threshold()[0]
        gc.set_threshold(0)

    def __exit__(self, *_: object) -> None:
        gc.set_threshold(self._threshold)
