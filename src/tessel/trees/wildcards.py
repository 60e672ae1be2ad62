"""Which names a listing is for. A glob for inputs does not depend on the outputs beside them."""

import fnmatch
import re
from collections.abc import Iterable
from types import FrameType

_MAX_DEPTH = 12


def pattern_at(frame: FrameType | None) -> str | None:
    """Return a regular expression, if this frame is listing a folder for one step of a glob."""
    for _ in range(_MAX_DEPTH):
        if frame is None:
            break
        if (frame.f_globals.get("__name__") or "").partition(".")[0] in ("glob", "pathlib"):
            if frame.f_code.co_name.startswith("select_recursive"):
                return None
            if frame.f_code.co_name == "_glob1":
                pattern = frame.f_locals.get("pattern")
                return fnmatch.translate(pattern) if type(pattern) is str else None
            if frame.f_code.co_name in ("_select_from", "select_wildcard"):
                names = frame.f_locals
                match = names.get("match") or getattr(names.get("self"), "match", None)
                compiled = getattr(match, "__self__", None)
                is_plain = isinstance(compiled, re.Pattern) and not compiled.flags & re.IGNORECASE
                return compiled.pattern if compiled and is_plain else None
        frame = frame.f_back
    return None


def matching(names: Iterable[str], patterns: Iterable[str]) -> set[str]:
    """With no patterns, all names match."""
    matchers = [re.compile(pattern).match for pattern in patterns]
    return {name for name in names if not matchers or any(match(name) for match in matchers)}
