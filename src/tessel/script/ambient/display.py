"""A notebook's rich output in program order: the cell's own, and its tasks'.

`ambient.display` is the workers' side.
"""

import copy
import functools
import pickle
from collections.abc import Callable
from typing import Any

from tessel.ambient import display
from tessel.script.printing.output import Output


def follow(output: Output) -> None:
    output.listeners["display"] = publish

    def in_turn(method: Callable[..., None], *arguments: Any, **options: Any) -> None:
        try:
            arguments, options = copy.deepcopy((arguments, options))
        except TypeError:  # As for an iterator. It cannot be kept as it is now, so wait instead.
            output.drain()
        output.in_turn(functools.partial(method, *arguments, **options))

    if display.shell is not None:
        publisher = display.shell.display_pub
        for name in display.METHODS:
            setattr(publisher, name, functools.partial(in_turn, getattr(publisher, name)))


def publish(request: bytes) -> None:
    """A notebook that was saved as a script may resume its job, and shows nothing then."""
    if display.shell is not None:
        method, arguments, options = pickle.loads(request)
        getattr(display.shell.display_pub, method)(*arguments, **options)
