"""Large lists, dicts and tuples whose items cannot change are encoded once.

Such a *table* is known by a digest of all its items, which is taken anew at each use, so no change
can be missed. Nothing mutable is kept, so reference counts stay as they were. In a tree, a token
stands for the table's items, and `splice` puts in the very bytes that a plain encoder gives.
"""

import datetime
import functools
import itertools
import operator
import re
import sys
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import xxhash

from tessel.values import codec, nodes
from tessel.values.by_class import ByClass
from tessel.values.digests import digest
from tessel.values.encoder import Encoder
from tessel.values.members import SEALING_LIBRARIES, SKIPPED, library_of
from tessel.values.nodes import ATOMS, Node

MIN_ITEMS = 64
_MIN_BYTES = 4096  # So a call with a table is never inline.
_MIN_BUFFER_BYTES = 2**16
_MAX_TABLES, _MAX_BYTES, _MAX_SIGHTED = 64, 2**26, 4096
_FIRST_ITEMS = {*ATOMS, tuple, np.float64, np.int64, datetime.date, datetime.datetime}
_PLAIN_DATES = [(nodes.IMPORTED, "datetime", name) for name in ("date", "datetime", "timedelta")]
_MODEL_DATE = nodes.IMPORTED, "cftime._cftime", "_create_datetime"
_NUMBERS_OF_A_DATE = 2  # Its own, and that of the dict that it is made from.
#: All that can change in a date of `cftime`'s. They are caches, but show in its bytes.
_CACHES = operator.attrgetter("_dayofwk"), operator.attrgetter("_dayofyr")
_DATE_CLASSES = "cftime._cftime"
_MARSHALLED_TOKEN = re.compile(rb"s\x1d\0\0\0tessel table .{16}", re.DOTALL)
_MARSHALLED_INPUT = codec.dumps((nodes.INPUT, 0, 0))[:-9]  # Without the numbers.
_MARSHALLED_SEEN = re.compile(
    re.escape(codec.dumps((nodes.SEEN, 0))[:-4]) + b"(?=(....))", re.DOTALL
)


def are_constant(items: Iterable[Node]) -> bool:
    """Say whether these nodes are of values that cannot change, and have no numbers."""
    return all(type(node) in ATOMS or _is_constant(node) for node in items)


def _is_constant(node: Node) -> bool:
    if type(node) is not tuple:
        return False
    if node[0] == nodes.TUPLE:
        return are_constant(node[1])
    if node[0] == nodes.CONSTANT:
        return node[1] in _PLAIN_DATES and ATOMS.issuperset(map(type, node[2]))
    return node[0] in (nodes.ATOM_TUPLE, nodes.SCALAR) or node in nodes.NANS


def are_model_dates(items: Iterable[Node]) -> bool:
    return all(
        type(node) is tuple
        and node[:2] == (nodes.OBJECT, _MODEL_DATE)
        and [part[0] if type(part) is tuple else type(part) for part in node[2]]
        == [nodes.IMPORTED, nodes.ATOM_TUPLE, dict]
        and node[2][0][1] == _DATE_CLASSES
        and "dayofwk" in node[2][2]
        for node in items
    )


def caches_of(dates: list[Any]) -> list[list[int]]:
    return [list(map(read, dates)) for read in _CACHES]


class Table:
    def __init__(self, chunks: list[bytes], dates: list[Any]) -> None:
        """`chunks` has the marshalled nodes of the items, or of the keys and of the values."""
        self.chunks = chunks
        self.tokens = [b"tessel table " + xxhash.xxh3_128_digest(each) for each in self.chunks]
        self.size = sum(map(len, self.chunks))
        self.dates, self.caches = dates, caches_of(dates)  # Their addresses are in the digest.
        self.numbers_from = functools.lru_cache(maxsize=4)(functools.partial(_numbers, dates))


def _numbers(dates: list[Any], first: int) -> dict[int, int]:
    return dict(zip(map(id, dates), itertools.count(first, _NUMBERS_OF_A_DATE), strict=False))


_tables: dict[tuple[type, int], Table] = {}  # By class and digest, oldest use first.


_sighted: set[tuple[type, int]] = set()


def _has_recurred(key: tuple[type, int]) -> bool:
    if key in _sighted:
        return True
    if len(_sighted) > _MAX_SIGHTED:
        _sighted.clear()
    _sighted.add(key)
    return False


def _remember(key: tuple[type, int], table: Table) -> None:
    _tables[key] = table
    size = sum(each.size for each in _tables.copy().values())
    for oldest in list(_tables)[:-1]:
        if len(_tables) <= _MAX_TABLES and size <= _MAX_BYTES:
            break
        if gone := _tables.pop(oldest, None):
            size -= gone.size


def stands_alone(data: bytes, number: int) -> bool:
    """Say whether the marshalled node of an object surely names no input, and no earlier object."""
    seen = _MARSHALLED_SEEN.findall(data) if number else ()
    return _MARSHALLED_INPUT not in data and all(
        int.from_bytes(each, "little") >= number for each in seen
    )


def _choose_handler(cls: type) -> Callable[[Any, Any, int], Node]:
    if cls in _CONTAINERS:
        return TableEncoder._container
    if cls.__module__ == "pyarrow.lib" and cls.__name__ in _ARROW_HANDLERS:
        return _ARROW_HANDLERS[cls.__name__]
    handler = Encoder._handlers[cls]
    is_sealing = handler is Encoder._library_instance and library_of(cls) in SEALING_LIBRARIES
    return TableEncoder._sealing if is_sealing else handler


class TableEncoder(Encoder):
    """For values that are only read. Its trees' bytes need `splice` before they are decoded."""

    _handlers: Any = ByClass(_choose_handler)
    tables: tuple[Table, ...] = ()
    is_eager = False  #: Whether it makes a table at first sight, so that equal values look equal.
    ignores_caches = False
    _is_in_text = False
    seals = 0  #: How many frames and datasets it is inside. The dates in those have no identity.
    #: For each outermost frame or dataset: its number, its node and the positions of its arrays.
    outermost: tuple[tuple[int, Node, range], ...] = ()

    def splice(self, data: bytes) -> bytes:
        if not self.tables:
            return data
        chunks = {
            codec.dumps(token): chunk
            for table in self.tables
            for token, chunk in zip(table.tokens, table.chunks, strict=True)
        }
        return _MARSHALLED_TOKEN.sub(lambda found: chunks.get(found[0], found[0]), data)

    def _sealing(self, value: Any, key: int) -> Node:
        number, arrays = len(self.objects), len(self.arrays)
        self.seals += 1
        try:
            node = self._library_instance(value, key)
        finally:
            self.seals -= 1
        if not self.seals and self.numbers.get(key) == number:
            self.outermost += ((number, node, range(arrays, len(self.arrays))),)
        return node

    def _text_column(self, value: Any, key: int) -> Node:
        self._is_in_text = len(self.parts) != 1  # The first part of a call is what it writes.
        try:
            return self._library_instance(value, key)
        finally:
            self._is_in_text = False

    def _arrow_buffer(self, value: Any, key: int) -> Node:
        """As an array, a large one is hashed where it lies, and a worker maps it."""
        if not self._is_in_text or value.size < _MIN_BUFFER_BYTES:
            return self._library_instance(value, key)
        maker = sys.modules["pyarrow"].py_buffer
        return self._object(value, key, (maker, (np.frombuffer(value, np.uint8),)))

    def _container(self, value: Any, key: int) -> Node:
        tag, plainly = _CONTAINERS[cls := type(value)]
        if len(value) < MIN_ITEMS or not self._may_be_table(value):
            return plainly(self, value, key)
        name = cls, digest([value] if cls is tuple else value)
        first = len(self.objects) + (cls is not tuple)
        if (table := _tables.get(name)) and self._fits(table, first):
            _tables[name] = _tables.pop(name, table)
            if cls is not tuple:
                self.number(value, key)
        elif not (self.is_eager or _has_recurred(name)):
            return plainly(self, value, key)
        else:
            sealed, node = len(self.sealed), plainly(self, value, key)
            has_dates = cls is list and self.seals and are_model_dates(node[1])
            if has_dates:
                has_dates = len(self.objects) == first + _NUMBERS_OF_A_DATE * len(value)
            if not (has_dates or all(map(are_constant, node[1:]))):
                return node
            chunks = [self.splice(codec.dumps(part)) for part in node[1:]]
            # Another thread may have changed it meanwhile.
            is_same = name[1] == digest([value] if cls is tuple else value)
            table = Table(chunks, value[:] if has_dates else [])
            if table.size <= _MIN_BYTES or not is_same:
                return node
            _remember(name, table)
            for item in self.objects[first:]:
                del self.numbers[id(item)]
            del self.objects[first:], self.sealed[sealed:]
        if table.dates:
            self.numbers.update(table.numbers_from(first))
            self.objects.extend([SKIPPED] * (_NUMBERS_OF_A_DATE * len(table.dates)))
        self.tables += (table,)
        return tag, *table.tokens

    def _may_be_table(self, value: Any) -> bool:
        is_written = len(self.parts) == 1  # The first part of a call is what it writes.
        cls = type(next(iter(value.values() if type(value) is dict else value)))
        return not is_written and (cls in _FIRST_ITEMS or cls.__module__ == _DATE_CLASSES)

    def _fits(self, table: Table, first: int) -> bool:
        return not table.dates or bool(
            self.seals
            and self.numbers.keys().isdisjoint(table.numbers_from(first).keys())
            and (self.ignores_caches or caches_of(table.dates) == table.caches)
        )


#: pandas keeps its text columns in these.
_ARROW_HANDLERS = {
    "StringArray": TableEncoder._text_column,
    "LargeStringArray": TableEncoder._text_column,
    "Buffer": TableEncoder._arrow_buffer,
}
_CONTAINERS: dict[type, tuple[int, Callable[[Encoder, Any, int], Node]]] = {
    tuple: (nodes.TUPLE, Encoder._tuple),
    list: (nodes.LIST, Encoder._list),
    dict: (nodes.DICT, Encoder._dict),
}
