"""Whether the user's own code may have made a change inside an installed library.

`ambient.installed.purposes` tells settings from caches and counts by how the *library* stores into
a place. That says nothing of a store by the script, which is always meant. The gate hooks such a
store only if it can see that a name stands for a library's object, so the others are found here,
once the change has been seen. A call pays nothing unless a library has changed.
"""

import ast
import sys
import types
from typing import Any

from tessel.ambient.installed import places
from tessel.ambient.installed.inventory import HARMLESS, Change
from tessel.ambient.installed.purposes import is_plain
from tessel.usercode.gating import sources
from tessel.usercode.gating.syntax import walk
from tessel.values.modules import is_user_class

_METHODS = types.MethodType, types.BuiltinMethodType


def may_be_users(change: Change) -> bool:
    """A wrong yes only sends tasks a value that they would have found line by line."""
    *way, key = change.path
    if any(HARMLESS.search(str(each)) for each in way[1:]) or not _is_data(change.new):
        return False  # What lies in caches travels as `fills`.
    is_attribute = places.storage(change.owner) is not change.owner
    if change.is_harmless and not (is_attribute and places.is_public(change.path)):
        return False
    if type(key) is str and any(key in _stored_names(file) for file in _files()):
        return True
    is_private = is_attribute and key.startswith("_")
    return not (change.is_harmless or is_private) and _has_a_name(change.owner)


def _is_data(value: Any) -> bool:
    return is_plain(value) or places.is_array(type(value)) or is_user_class(type(value))


def _files() -> set[str]:
    """Return those of the user's code. A notebook's cells are found by their running frames."""
    files = set(sources.texts)
    frame: types.FrameType | None = sys._getframe()
    while frame:
        files.update(filter(sources.is_users, [frame.f_code.co_filename]))
        frame = frame.f_back
    return files


@sources.of_text
def _stored_names(file: str) -> frozenset[str]:
    """Return the attributes and keys that a file assigns to, but for those of its own objects."""
    names = set()
    for node in walk(sources.tree_of(file)):
        match node:
            case ast.Attribute(ast.Name("self" | "cls")):
                pass
            case (
                ast.Attribute(_, name, ast.Store())
                | ast.Subscript(_, ast.Constant(str(name)), ast.Store())
                | ast.Call(ast.Name("setattr"), [_, ast.Constant(str(name)), _])
            ):
                names.add(name)
    return frozenset(names)


def _has_a_name(owner: Any) -> bool:
    """Say whether a global of the script's holds an object, or one of its methods."""
    if issubclass(type(owner), types.ModuleType | type):  # Any import names those.
        return False
    return any(
        value is owner or (type(value) in _METHODS and value.__self__ is owner)
        for value in [*vars(sys.modules["__main__"]).values()]
    )
