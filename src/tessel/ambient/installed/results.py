"""A worker's side of `wholeness`: objects that a task has made."""

import linecache
import re
from typing import Any

from tessel.ambient.installed import wholeness
from tessel.values.errors import CannotTravel
from tessel.values.modules import is_user_file


def inspect(encoder: Any, value: Any) -> tuple[Any, Any] | None:
    """The task has run, and cannot be kept in the script. So a loss refuses it.

    A copy that its library takes for equal differs at most in such things as the size of a buffer.
    That refuses it only if the user asks for them.
    """
    if not wholeness.is_foreign(type(value)):
        return None
    repairs, lost = wholeness.losses(value)
    is_equal = bool(lost) and wholeness.passes_for_equal(value)
    for name in lost:
        if not is_equal or name == "__len__" or _is_used(name):
            raise CannotTravel(f"it is a {type(value).__name__}, whose pickle loses its `{name}`")
    return (wholeness.repair, repairs) if repairs else None


def _is_used(name: str) -> bool:
    """Say whether the user's code has a reader's name, or that of another one of its subject."""
    subject = re.match(r"(?:(?:get|is|has)_|Get|Is|Has)?([A-Za-z][a-z]*?)s?(?![a-z])", name)
    word = re.compile(rf"\.({name}\b|(get|set|has|is)_?{subject[1] if subject else name})", re.I)
    files = (file for file in [*linecache.cache] if is_user_file(file))
    return any(word.search(line) for file in files for line in linecache.getlines(file))
