"""Lifting a library's writing of a whole file at a pending path, whatever it writes."""

import types
from collections.abc import Callable
from types import FrameType
from typing import TYPE_CHECKING, Any

from tessel.script.forwarding import WAIT
from tessel.script.lifting import operations, table

if TYPE_CHECKING:
    from tessel.script.lifting.lifter import Lifter


def lift_save(
    lifter: "Lifter",
    is_pending: Callable[[Any], bool],
    function: Any,
    args: tuple[Any, ...],
    kwargs: dict[str, Any],
    frame: FrameType,
) -> Any:
    # Asking any other callable for its name might run the user's code.
    is_plain = type(function) is types.FunctionType or type(function).__module__ == "numpy"
    name = getattr(function, "__name__", "") if is_plain else ""
    if name in table.SAVING_METHODS and len(args) == 2:
        owner, path = args
        is_fit = table.CHANGING_KEYWORDS.isdisjoint(kwargs) and is_pending(path)
        if is_fit and lifter.are_data((owner, *kwargs.values())):
            return lifter.submit(operations.save_by_method, frame, (name, path, owner), kwargs)
    elif name.startswith("save") and (name := table.name_of(function)) in table.SAVING_FUNCTIONS:
        is_whole = (
            args and is_pending(args[0]) and str(args[0]).endswith(table.SAVING_FUNCTIONS[name])
        )
        if is_whole and lifter.are_data((*args[1:], *kwargs.values())):
            return lifter.submit(operations.save, frame, (name, *args), kwargs)
    return WAIT
