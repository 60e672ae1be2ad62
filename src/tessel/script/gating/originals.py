"""The user's functions as they were written, for workers and Numba.

The original of a rewritten function is found by compiling its file again, and taking the code with
the same name and place.
"""

import __future__

import ast
import types
import warnings
from types import CodeType
from typing import Any

from tessel.script.gating import code_cache
from tessel.usercode.gating import sources
from tessel.usercode.gating._hooks import Hook
from tessel.usercode.gating.path_flow import verb
from tessel.values import hooks
from tessel.values.identity import HOOK

Places = dict[tuple[str, int], list[CodeType]]  #: By qualified name and first line.

FUTURE_FLAGS = __future__.annotations.compiler_flag
_originals_of_text: dict[CodeType, CodeType] = {}
loaded: dict[str, CodeType] = {}  #: The rewritten code of each module, by file.


def has_hooks(code: CodeType) -> bool:
    """No compiler makes a constant of a function."""
    return any(type(each) in (Hook, type(HOOK), types.FunctionType) for each in code.co_consts)


def remember(gated: CodeType, plain: CodeType) -> None:
    """Note the originals of the functions in code that has no file."""
    _, *inner = sources.nested_code(gated)
    by_place = _by_place(plain)
    _originals_of_text.update((code, _closest(code, by_place)) for code in inner)


def keep_before_reload(file: str) -> None:
    """A file is about to be loaded with another text, and its old functions may live on."""
    for code in sources.nested_code(loaded.pop(file)) if file in loaded else ():
        _originals_of_text[code] = original_code(code)
        sources.outdated[id(code)] = code


def original_code(code: CodeType) -> CodeType:
    if code in hooks.unwatched:
        return hooks.unwatched[code]
    if not any(map(has_hooks, sources.nested_code(code))):
        return code
    if code in _originals_of_text:
        return _originals_of_text[code]
    return _closest(code, _originals(code.co_filename, code.co_flags & FUTURE_FLAGS))


def _closest(code: CodeType, originals: Places) -> CodeType:
    candidates = originals.get((code.co_qualname, code.co_firstlineno), [code])
    if len(candidates) == 1:
        return candidates[0]
    places = set(code.co_positions())  # These tell apart two lambdas on one line.
    return max(candidates, key=lambda other: len(places.intersection(other.co_positions())))


@sources.of_text
def _originals(file: str, flags: int) -> Places:
    flags |= ast.PyCF_ALLOW_TOP_LEVEL_AWAIT

    def make() -> CodeType:
        with warnings.catch_warnings(action="ignore"), sources.room_for_deep_trees():
            code: CodeType = compile(sources.tree_of(file), file, "exec", flags, dont_inherit=True)
        return code

    return _by_place(code_cache.cached(file, sources.text_of(file), f"plain {flags}", make))


def _by_place(top: CodeType) -> Places:
    found: Places = {}
    for code in sources.nested_code(top):
        found.setdefault((code.co_qualname, code.co_firstlineno), []).append(code)
    return found


def restore(item: Any) -> Any:
    """Give a function, or a class's methods, their original code for good."""
    if isinstance(item, types.FunctionType):
        item.__code__ = original_code(item.__code__)
    elif isinstance(item, type):
        for member in vars(item).values():
            for part in "fget", "fset", "__func__":
                restore(getattr(member, part, None))
            if isinstance(member, types.FunctionType):
                restore(member)
    return item


def compiled_by_numba(tree: ast.Module) -> set[str]:
    """Return the names that may have been handed to Numba: decorated ones, and arguments."""
    names = set()
    for node in ast.walk(tree):
        if getattr(node, "decorator_list", None):
            names.add(node.name)  # type: ignore[attr-defined]
        elif isinstance(node, ast.Call):
            names.update(filter(None, map(verb, node.args)))
    return names


hooks.original_code = original_code
