"""What a task's code calls where it takes a private path for its text.

`script.gating.path_text` puts the calls there, and finds this module among the built-ins.
"""

import builtins
import functools
import operator
import os
import re
import sys
from collections.abc import Callable, Iterator
from pathlib import PurePath
from typing import Any

NAME = "__tessel_spellings__"
#: Left out are those whose result may go on to compiled code.
TEXT_METHODS = frozenset(name for name in dir(str) if name[0] != "_") - {"encode", "join", "format"}
#: Their results go into slices of the private text.
_FINDING = ("find", "rfind", "index", "rindex")
#: Functions of `re` whose results may be opened.
_EDITING = ("sub", "subn", "split")
PATH_MEMBERS = frozenset({"parts", "relative_to", "is_relative_to", "match", "full_match"})
PATH_MEMBERS |= {"expanduser"}
_HASHES = "md5 sha1 sha256 sha512 blake2b"
_LABELS = (
    "title suptitle xlabel ylabel set_title set_xlabel set_ylabel text figtext annotate legend"
)
#: By package: the functions that open none of their arguments. The others may take `TEXT_KEYWORDS`.
_OF_TEXT = {
    "builtins": "len hash strptime",
    "time": "strptime",
    "re": "match fullmatch search findall finditer",
    "fnmatch": "fnmatch",
    "posixpath": "relpath",
    "random": "Random seed",
    "zlib": "crc32 adler32",
    "_hashlib": _HASHES,
    "_blake2": _HASHES,
    "_pickle": "dump dumps",
    "zipfile": "ZipInfo",
    "tarfile": "TarInfo",
    "matplotlib": _LABELS,
    "netCDF4": "setncattr setncatts",
    "xarray": "assign_attrs",
    "numpy": "savez savez_compressed",  # Not their first.
    "pandas": "to_datetime",
    "tabulate": "tabulate",
}
#: These open their first argument, and name it in the archive as their second says.
_ARCHIVING = {("zipfile", "write"), ("tarfile", "add")}
TEXT_FUNCTIONS = frozenset(
    " ".join([*_OF_TEXT.values(), *_EDITING, "write add expanduser"]).split()
)
TEXT_KEYWORDS = frozenset({"attrs", "metadata", "label", "title", "arcname"})
_FILE_FORMATS = ("netCDF4", "h5netcdf", "scipy.io")

#: In a worker: replaces each private path in some text, or returns the very same text.
restore: Callable[[str], str] = lambda text: text  # noqa: E731
#: In a worker: makes what is really at a private path appear there, or all in it if it is listed.
reveal: Callable[[str, bool], None] = lambda path, is_listed: None  # noqa: E731
#: In a worker: see `Mirror.mend_joins`.
mend_joins: Callable[[str], str] = lambda text: text  # noqa: E731


def joined(value: Any) -> Any:
    if not isinstance(value, str | PurePath) or (mended := mend_joins(str(value))) == str(value):
        return value
    return type(value)(mended)


def beside(path: Any, is_listed: bool) -> Any:
    if isinstance(path, str | PurePath) and scripts(path) is not path:
        reveal(os.path.realpath(path), is_listed)
    return path


def scripts(value: Any) -> Any:
    """Return a value as it would be in the script. It is the same object if it is no different."""
    cls: Any = type(value)
    if cls is str:
        return restore(value)
    if cls is bytes or isinstance(value, PurePath):
        text = os.fsdecode(value)
        restored = restore(text)
        return value if restored is text else (os.fsencode if cls is bytes else cls)(restored)
    if cls in (list, tuple, set, frozenset, dict):
        old = list(value.items() if cls is dict else value)
        new = list(map(scripts, old))
        return value if all(map(operator.is_, old, new)) else cls(new)
    return value


def letters(value: Any) -> Any:
    """Paths in a container stay as they are, since they may be opened."""
    return restore(value) if type(value) is str else value


def key(path: Any, table: Any) -> Any:
    """The task may have filled the table itself, or have it from the script."""
    spelling = scripts(path)
    is_own = spelling is path or not hasattr(table, "__contains__") or path in table
    return path if is_own else spelling


def is_in(item: Any, container: Any) -> bool:
    if isinstance(container, str):
        return scripts(item) in scripts(container)
    if item in container:
        return True
    if (spelling := scripts(item)) is not item:
        return spelling in container
    return isinstance(item, str | PurePath) and item in scripts(container)


def stored(value: Any, owner: Any) -> Any:
    """An attribute of an open dataset goes into its file. Any other may yet be opened."""
    return scripts(value) if type(owner).__module__.startswith(_FILE_FORMATS) else value


def all_text(function: Callable[..., Any], files: int = 0) -> Callable[..., Any]:
    """`files` is how many of the first arguments are to stay as they are."""
    return lambda *args, **kwargs: function(
        *args[:files], *scripts(args[files:]), **scripts(kwargs)
    )


def taking_text(function: Any) -> Any:
    """Go by what the function is, and not by its name: the user's own `md5` opens its argument."""
    owner = getattr(function, "__self__", None)
    package = (getattr(function, "__module__", None) or type(owner).__module__).partition(".")[0]
    name = getattr(function, "__name__", "").removeprefix("openssl_")
    if function is len:
        return lambda sized: len(letters(sized))
    if function is os.path.expanduser:
        return lambda path: function(_at_home(path))
    if package not in _OF_TEXT:
        return function

    def call(*args: Any, **kwargs: Any) -> Any:
        if (package, name) in _ARCHIVING and args:
            given = args[1] if args[1:] else kwargs.pop("arcname", None)
            return function(
                args[0], scripts(args[0] if given is None else given), *args[2:], **kwargs
            )
        if package == "re" and name in _EDITING and scripts(pair := (args, kwargs)) is not pair:
            return _either(function, all_text(function), args, kwargs)
        # With no folder to start from, a relative path is one to open.
        if name in _OF_TEXT[package].split() and (name != "relpath" or args[1:] or kwargs):
            return all_text(function, package == "numpy")(*args, **kwargs)
        return function(
            *args, **kwargs | {k: scripts(kwargs[k]) for k in TEXT_KEYWORDS & {*kwargs}}
        )

    return call


def _at_home(path: Any) -> Any:
    """In a private path, "~" is a link to the private copy of the home directory."""
    is_short = (spelling := scripts(path)) is not path and os.fsdecode(spelling).startswith("~")
    return type(path)(os.path.realpath(path)) if is_short else path


def padding(function: Callable[..., Any]) -> Callable[..., Any]:
    """Pad paths as the script's would be. They stay private, since a program may be given them."""

    def pad(*args: Any, **kwargs: Any) -> Any:
        text = all_text(function)(*args, **kwargs)
        private = {restore(path): path for path in _private_texts((args, kwargs))}
        spellings = "|".join(map(re.escape, sorted(filter(None, private), key=len, reverse=True)))
        is_padded = spellings and type(text) is str
        return re.sub(spellings, lambda found: private[found[0]], text) if is_padded else text

    return pad


def mend_layouts(formats: Any) -> None:
    """Have pandas lay its tables out around the script's paths."""
    format_array = formats.format_array

    @functools.wraps(format_array)
    def mended(values: Any, *args: Any, **kwargs: Any) -> Any:
        if type(values).__name__ == "ndarray" and values.dtype == object and values.ndim == 1:
            values = values.copy()
            for position, value in enumerate(values):
                values[position] = scripts(value)
        return format_array(values, *args, **kwargs)

    formats.format_array = mended


def field(value: Any, layout: str, conversion: int) -> Any:
    convert: Any = {ord("s"): str, ord("r"): repr, ord("a"): ascii}.get(conversion, lambda x: x)
    return padding(format)(convert(value), layout)


def percent(layout: Any, values: Any) -> Any:
    return padding(layout.__mod__)(values)


def _private_texts(value: Any) -> Iterator[str]:
    if type(value) in (list, tuple, dict):
        for item in value.values() if type(value) is dict else value:
            yield from _private_texts(item)
    elif isinstance(value, str | PurePath) and scripts(value) is not value:
        yield str(value)


def both(value: Any) -> Any:
    is_private = isinstance(value, str | PurePath) and scripts(value) is not value
    return _Both(value) if is_private else value


class _Both:
    """Does a thing to both spellings."""

    def __init__(self, private: str | PurePath) -> None:
        self._private = private

    def __getitem__(self, cut: slice) -> Any:
        return self._call("__getitem__", cut)

    def __getattr__(self, name: str) -> Any:
        if name == "parts":
            return scripts(self._private).parts
        if name == "expanduser":
            return _at_home(self._private).expanduser
        is_pure = isinstance(self._private, str) or name in PATH_MEMBERS
        return functools.partial(self._call, name) if is_pure else getattr(self._private, name)

    def _call(self, name: str, /, *args: Any, **kwargs: Any) -> Any:
        private, spelling = self._private, scripts(self._private)
        on_private, on_spelling = getattr(private, name), all_text(getattr(spelling, name))
        if name not in _FINDING:
            return _either(on_private, on_spelling, args, kwargs)
        if len(args) > 1 or not str(private).endswith(spelling):
            return on_private(*args, **kwargs)
        position = on_spelling(*args)
        return position if position < 0 else position + len(str(private)) - len(spelling)


def _either(on_private: Any, on_spelling: Any, args: Any, kwargs: dict[str, Any]) -> Any:
    """Prefer the private result, which can be opened, if it maps back to the right one."""
    right = on_spelling(*args, **kwargs)
    try:
        private = on_private(*args, **kwargs)
    except ValueError:
        return right
    return private if scripts(private) == right else right


vars(builtins)[NAME] = sys.modules[__name__]
