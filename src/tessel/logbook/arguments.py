"""A recorded call, spelt as the script might have. None of its values' own code runs."""

import datetime
import marshal
import os
import re
import reprlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from typing import Any

import numpy as np

from tessel.logbook.entries import Call, Line
from tessel.protocol.work import DESCRIPTION, SCRATCH_FOLDER
from tessel.trees.descriptions import paths_in
from tessel.trees.tree import WRITE
from tessel.values import immutables, nodes
from tessel.values.nodes import Node

_MOST_ITEMS, _MOST_LEVELS, _MOST_CHARACTERS = 12, 4, 400
_SCRATCH = re.compile(f".*{SCRATCH_FOLDER.pattern.decode()}/?")
_DATES = {each.__name__: each for each in (datetime.date, datetime.datetime, datetime.time)}
_atoms = reprlib.Repr()
_atoms.maxstring = _atoms.maxother = 200
_atoms.maxlist = _atoms.maxtuple = _atoms.maxdict = _MOST_ITEMS


def spell(call: Call, lines: list[Line]) -> str:
    """Return such as `step(state=<from spin_up, study.py:20>, year=3, history='out/3.nc')`."""
    return _Speller(call, lines).whole()


def declared_paths(call: Call, folder: bytes) -> Iterator[tuple[bytes, list[int], bool]]:
    """Yield each real path, the versions that the call finds there, and whether it writes it."""
    parts, inputs = marshal.loads(call.arguments), iter(call.inputs)
    if type(parts) is list and parts[DESCRIPTION]:
        _, directory, arguments = marshal.loads(parts[DESCRIPTION])
        for mode, _, spelling, route, sources in paths_in(arguments):
            path = os.fsencode(route[0] if route else os.path.join(directory, spelling))
            real = os.path.normpath(os.path.join(folder, path))
            yield real, list(islice(inputs, len(sources))), bool(mode & WRITE)


def _listed(items: Iterable[str]) -> str:
    shown = list(islice(items, _MOST_ITEMS + 1))
    return ", ".join(shown[:_MOST_ITEMS] + ["..."] * (len(shown) > _MOST_ITEMS))


def _path(argument: Any) -> str:
    """Spell an argument of a description; see `paths.describe`."""
    match argument:
        case list(["device", _, spelling]) | tuple([_, _, spelling, _, _]):
            name, is_scratch = _SCRATCH.subn("", spelling)
            return f"scratch({name!r})" if is_scratch else repr(spelling)
        case tuple([key, item]):
            return f"{key!r}: {_path(item)}"
        case ["dict", *items]:
            return f"{{{_listed(map(_path, items))}}}"
        case [_, *items]:
            return f"[{_listed(map(_path, items))}]"
    return "None"


def _name(node: Node) -> str:
    """Return that of a class or function, or nothing."""
    match node:
        case tuple([nodes.IMPORTED, module, name]):
            return str(name or module)
        case tuple([nodes.DEFINED, key]):
            return str(key).partition(":")[2].partition("@")[0] or str(key)
    return ""


class _Speller:
    def __init__(self, call: Call, lines: list[Line]) -> None:
        self._call, self._lines = call, lines
        parts = marshal.loads(call.arguments)
        if type(parts) is tuple:
            parts = [(), (), None, parts, {}, (), (), None]
        self._groups, _, _, self._positional, self._keywords, self._table = parts[:6]
        self._paths = marshal.loads(parts[DESCRIPTION])[2] if parts[DESCRIPTION] else []

    def whole(self) -> str:
        line = self._lines[self._call.site]
        names = [*line.parameters, *[""] * len(self._positional)]
        pairs = [*zip(names, self._positional, strict=False), *(self._keywords or {}).items()]
        texts = (
            f"{name}={self._argument(node)}" if name.isidentifier() else self._argument(node)
            for name, node in pairs
            if not name.startswith(nodes.UNPASSED)
        )
        return f"{line.task or self._call.task}({', '.join(texts)})"

    def _argument(self, node: Node) -> str:
        if node == (nodes.SEEN, 0) and self._groups and type(self._groups[0]) is list:
            node = self._groups[0][0]
        text = self._text(node, _MOST_LEVELS)
        return text if len(text) <= _MOST_CHARACTERS else text[:_MOST_CHARACTERS] + "..."

    def _text(self, node: Node, levels: int) -> str:
        if type(node) is not tuple:
            return _atoms.repr(node)

        def each(items: Iterable[Node]) -> Iterator[str]:
            return (self._text(item, levels - 1) if levels else "..." for item in items)

        match node:
            case (nodes.INPUT, position, _):
                return self._input(position)
            case (nodes.SLOT, index):
                return _path(self._paths[index])
            case (nodes.ATOM_TUPLE, value) | (nodes.SCALAR, _, value):
                return _atoms.repr(value)
            case (nodes.TUPLE, items):
                return f"({_listed(each(items))}{',' * (len(items) == 1)})"
            case (nodes.LIST, items):
                return f"[{_listed(each(items))}]"
            case (nodes.SET | nodes.FROZENSET, items, *_):
                return f"{{{_listed(each(items))}}}" if items else "set()"
            case (nodes.DICT, keys, values):
                return f"{{{_listed(map('{}: {}'.format, each(keys), each(values)))}}}"
            case (nodes.ARRAY, index, dtype, *_):
                kind = f"{np.dtype(dtype)} " if type(dtype) is str else ""
                return f"<{kind}array {self._table[index][2][0]}>"
            case (nodes.INSTANCE, cls, (names, values)):
                return f"{_name(cls)}({_listed(map('{}={}'.format, names, each(values)))})"
            case (nodes.CONSTANT, immutables.FIND, [_, item]):
                return self._text(item, levels)
            case (nodes.CONSTANT, (_, str(module), _), [item, *_]) if module.startswith("tessel."):
                return self._text(item, levels)  # The rest says which original it is.
            case (nodes.CONSTANT, (_, _, "scalar"), [(_, _, [str(dtype)]), bytes(data)]) if data:
                return str(np.frombuffer(data, dtype)[0])
            case (nodes.APPLY, maker, [*rest, item]) if not rest or _name(maker) == "last":
                return self._text(item, levels)  # A result that the script knows already.
            case (nodes.CONSTANT, maker, items):
                with suppress(KeyError, TypeError, ValueError):
                    return f"<{_name(maker)} {_DATES[_name(maker)](*items[:1])}>"
                return f"{_name(maker)}({_listed(each(items))})"
            case (nodes.OBJECT, maker, items, state, *_):
                name = (_name(items[0]) if items else "") or _name(maker)
                parts = [*items[name != _name(maker) :], *[state] * (type(state) is dict)]
                return f"<{' '.join([name.strip('_'), *filter(None, [_listed(each(parts))])])}>"
            case (nodes.SPILLED, _):
                return "<a large value>"
        return _name(node) or "<an object>"

    def _input(self, position: int) -> str:
        makers = self._call.makers
        if position >= len(makers):
            return "<a result>"
        if makers[position] < 0:
            return "<a value that was put>"
        line = self._lines[makers[position]]
        return f"<from {line.task or 'the script'}, {os.path.basename(line.site)}>"
