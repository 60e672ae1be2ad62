"""Whether something else holds a compiled part of a library's object. A sync would replace that."""

import sys
from typing import Any

from tessel.ambient.installed import surveys, wholeness
from tessel.values import hooks, reducers


def may_lend(value: Any) -> bool:
    """While a call is being packed, its plan passes for such a holder."""
    parts = _parts(value)
    counts = zip(map(sys.getrefcount, parts), map(id, parts), strict=True)
    # The value, the list and the call hold it too.
    return any(count > 3 + hooks.kept_references(key) for count, key in counts)


def any_lends(values: Any) -> bool:
    owners = list(filter(_parts, surveys.reachable([values])))
    return any(map(may_lend, owners))


def _parts(value: Any) -> list[Any]:
    cls = type(value)
    if not wholeness.is_foreign(cls) or wholeness.is_opaque(cls) or reducers.is_transparent(cls):
        return []
    return [each for each in reducers.attributes(value).values() if wholeness.is_opaque(type(each))]
