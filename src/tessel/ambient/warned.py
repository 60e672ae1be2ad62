"""Warnings of tasks, while the script collects them with `catch_warnings(record=True)`."""

import warnings
from collections.abc import Iterator
from typing import Any

from tessel.values import hooks

ALWAYS = frozenset({"always", "all"})
_module: Any = warnings
_show = _module._showwarnmsg_impl


class Recording(list[warnings.WarningMessage]):
    """The script's list, which tasks' warnings join."""


def is_recording() -> bool:
    return isinstance(getattr(_module._showwarnmsg_impl, "__self__", None), Recording)


def forward(is_wanted: bool) -> None:
    """In a worker: tell the script of each warning, in place of showing it."""
    _module._showwarnmsg_impl = _tell if is_wanted else _show
    hooks.before_update = _tell_update if is_wanted else lambda *where: None


def actions_for(warning: warnings.WarningMessage) -> Iterator[str]:
    """Yield those of the filters that match its class and text."""
    for action, pattern, category, *_ in warnings.filters:
        if issubclass(warning.category, category) and (
            pattern is None or pattern.match(str(warning.message))
        ):
            yield action


def _tell_update(*where: int) -> None:
    hooks.tell("update", *where)


def _tell(warning: warnings.WarningMessage) -> None:
    from tessel.ambient.patches import can_travel  # Not earlier: these import NumPy.
    from tessel.values import codec

    text = str(warning.message)
    message = warning.message if can_travel(warning.message) else warning.category(text)
    is_always = next(actions_for(warning), "") in ALWAYS
    encoded = b"".join(codec.encode([message]))
    hooks.tell("warning", encoded, warning.filename, warning.lineno, is_always)
