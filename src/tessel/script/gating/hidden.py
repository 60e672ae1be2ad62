"""Stand-ins in a library's own lists and dicts, as after `graph.edges[a, b]["flow"] = f(a)`.

The gate cannot tell such a container from the script's own. So before a call of a library, `_hooks`
searches its objects, and if it sees a future in one, all that that object holds is synced.
"""

import gc
import sys
from collections.abc import Iterator
from typing import Any

from tessel.client.future import Future
from tessel.cpython import native
from tessel.script.gating import kinds
from tessel.usercode.gating.syntax import NAME
from tessel.values.by_class import ByClass

_may_hide = ByClass(kinds.may_hide)


def holders(root: Any) -> Iterator[Any]:
    """Yield the containers that hold a future, and the trapped items of arrays."""
    array = sys.modules["numpy"].ndarray
    found, seen = [root], {id(root)}
    for item in found:  # The list grows as it is read.
        if (cls := type(item)) is array:
            inside = list(item.flat) if item.dtype.kind == "O" else []
            yield [each for each in inside if type(each) in native.real_types]
        elif _may_hide[cls] and not (cls is dict and NAME in item):
            inside = gc.get_referents(item)
            if cls in (list, dict) and _has_future(inside):
                yield item
        else:
            continue
        new = {id(each): each for each in inside if id(each) not in seen}
        seen.update(new)
        found += new.values()


def _has_future(items: list[Any]) -> bool:
    """One in a tuple counts."""
    while items and Future not in map(type, items):
        items = gc.get_referents(*{id(e): e for e in items if type(e) is tuple}.values())
    return bool(items)
