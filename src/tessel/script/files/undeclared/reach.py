"""The texts that a call can get at, any of which may be a path, and whether it may change files.

Both are read from the user's own code and objects, without running any of it.
"""

import dis
import functools
import gc
import re
from collections.abc import Iterable
from itertools import islice
from pathlib import PurePath
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

from tessel.script import native
from tessel.script.containers import is_users_class, module_of
from tessel.script.files.scratch import ScratchPath
from tessel.script.future import PENDING, Future, get_value
from tessel.script.gating import sources
from tessel.values.by_class import ByClass

_CHANGING = re.compile(
    r"save|im(write|save)|write|dump$|export|copy(file|tree|2)|move|rename|replace$|mkdir|makedirs"
    r"|touch|unlink|remove|rmdir|rmtree|(sym|hard)?link(_to)?$|chmod|utime|truncate|extract"
    r"|(make|unpack)_archive|to_(csv|netcdf|zarr|parquet|hdf|pickle|json|file|excel|feather|sql)"
    r"|tofile|flush|connect|create_engine|O_(WRONLY|RDWR|CREAT)|\w*FileHandler|basicConfig"
    r"|mk[ds]temp|NamedTemporaryFile|shutil|subprocess|system$|Popen|check_(call|output)|popen|run$"
)
_OPENING = re.compile(r"open|Dataset$|\w*File$|memmap|HDFStore")  # Those take a mode.
_MODE = re.compile(r"[bt]?([wax]|r[bt]?\+)[bt+]{0,2}([:|]\w*|-|s)?")
_PATH = re.compile(r"[\w./-]{1,255}")
_HOLDERS = {"argparse", "functools", "tempfile", "types"}
_CONTAINERS = list, tuple, dict, set, frozenset
_MAX_ITEMS = 1024  # Nearest first.


class Reach(NamedTuple):
    texts: list[str]
    changes: bool
    is_whole: bool  #: Whether all was looked at.
    stems: set[str]  #: The texts in its code that look like a folder's name, or the start of one.


class _Code(NamedTuple):
    names: tuple[str, ...]
    changes: bool
    opens: bool
    stems: frozenset[str]


def reach_of(items: Iterable[Any]) -> Reach:
    """Take a task and its arguments."""
    found, texts, seen = list(items), list[str](), set[int]()
    changes = opens = False
    stems: set[str] = set()
    for item in islice(found, _MAX_ITEMS):  # The list grows as it is read.
        if (kind := type(item)) is str:
            texts.append(item)
        elif kind is not float and kind is not int and id(item) not in seen:
            seen.add(id(item))
            if kind is FunctionType and sources.is_users(item.__code__.co_filename):
                code = _survey(item.__code__)
                changes, opens = changes or code.changes, opens or code.opens
                found += _named(item, code.names)
                stems |= code.stems
            elif len(found) <= _MAX_ITEMS:
                found += _inside(item, kind)
    changes = changes or (opens and any(map(_MODE.fullmatch, texts)))
    return Reach(texts, changes, len(found) <= _MAX_ITEMS, stems)


@functools.lru_cache(maxsize=4096)
def _survey(code: CodeType) -> _Code:
    codes = [code, *sources.nested_code(code)]
    names = tuple({name: None for each in codes for name in each.co_names})
    opens = any(map(_OPENING.match, names))
    texts = [text for each in codes for text in each.co_consts if type(text) is str]
    changes = any(map(_CHANGING.match, names)) or (opens and any(map(_MODE.fullmatch, texts)))
    paths = [text for text in texts if "/" in text] + [t for c in codes for t in _formatted(c)]
    stems = (part for path in filter(_PATH.fullmatch, paths) for part in path.split("/"))
    return _Code(names, changes, opens, frozenset(stems))


def _formatted(code: CodeType) -> list[str]:
    """Return the texts that a variable follows in an f-string."""
    steps = list(dis.get_instructions(code))
    return [
        step.argval
        for at, step in enumerate(steps)
        if step.opname == "LOAD_CONST" and type(step.argval) is str
        if steps[at + 1].opname.startswith("LOAD_")
        if any(each.opname.startswith("FORMAT_") for each in steps[at + 2 : at + 4])
    ]


def _named(function: FunctionType, names: tuple[str, ...]) -> list[Any]:
    """Return the globals, defaults and enclosed variables that a function may use."""
    values = [function.__globals__[name] for name in names if name in function.__globals__]
    for module in [each for each in values if type(each) is ModuleType]:
        if sources.is_users(vars(module).get("__file__") or "<frozen>"):
            values += (vars(module)[name] for name in names if name in vars(module))
    cells = gc.get_referents(*function.__closure__ or ())
    return [*values, *cells, *(function.__defaults__ or ()), function.__kwdefaults__]


def _inside(item: Any, kind: type) -> Iterable[Any]:
    if kind is Future:
        return () if (value := get_value(item)) is PENDING else (value,)
    if kind in (list, tuple, set, frozenset):
        return islice(item, _MAX_ITEMS)
    if kind is dict:
        return islice(item.values(), _MAX_ITEMS)
    if kind is FunctionType:
        return (vars(item).get("__wrapped__"),)
    if issubclass(kind, type):
        bases = filter(is_users_class, item.__mro__)
        return [value for base in bases for value in vars(base).values()]
    if issubclass(kind, PurePath):
        return (str(item),) if kind is not ScratchPath and native.real_type(item) is kind else ()
    return gc.get_referents(item)[:_MAX_ITEMS] if _is_open[native.real_type(item)] else ()


@ByClass
def _is_open(cls: type) -> bool:
    """Whether to look into its instances."""
    is_holder = module_of(cls) in _HOLDERS or cls in (MethodType, staticmethod, classmethod)
    return is_holder or issubclass(cls, _CONTAINERS) or is_users_class(cls)
