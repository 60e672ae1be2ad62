"""What the script tells workers once about a task function: the contents of `Kind.code`."""

import functools
import inspect
import marshal
from typing import Any, NamedTuple

from tessel.values import origin
from tessel.values.codec import dumps
from tessel.values.signatures import signature

_FORMAT = 1


class Code(NamedTuple):
    function: str | None  #: Its key, or None if each call brings the function.
    results: int
    split: bool  #: Whether the returned value is unpacked into the results.
    recipes: dict[str, bytes]
    static: dict[tuple[str, str], bytes | None]
    dynamic: list[tuple[str, str]]
    compiled: list[str]  #: Keys of Numba functions.
    compared: list[int]  #: Positions in `dynamic` of what the code tests with `is` or `==`.
    libraries: list[str]
    library_folders: list[str]
    sources: dict[str, list[str]]  #: For tracebacks, as the files were when the script read them.
    files: dict[str, tuple[str, bytes]]  #: Modules to import from a file, by name.
    state: bytes  #: Of the process, unless the call brings its own.
    variables: dict[str, str] | None = None  #: To set before any import. `dump` fills it in.
    tasks: tuple[str, ...] = ()  #: Keys of the bodies of tasks, if it may ask for their `options`.
    unnamed: dict[str, Any] | None = None  #: See `values.unnamed`.
    #: By the key of its body: each task that it may call, as a `values.nested.Callee`.
    callees: dict[str, tuple[Any, ...]] | None = None

    def dump(self) -> bytes:
        return dumps((_FORMAT, *self._replace(variables=origin.added_variables())))


def load_code(data: bytes) -> Code:
    stamp, *fields = marshal.loads(data)
    if stamp != _FORMAT:
        raise ValueError(f"unknown code format {stamp}; is this another version of Tessel?")
    return Code(*fields)


def parameter_name(function: Any, position: int) -> str:
    """Return the name of a function's parameter, for a message."""
    try:
        parameters = _parameters(function)
    except (TypeError, ValueError):
        parameters = []
    for index, parameter in enumerate(parameters):
        if parameter.kind is parameter.VAR_POSITIONAL:
            return f"{parameter.name}[{position - index}]"
        if index == position:
            return parameter.name
    return f"argument {position + 1}"


@functools.lru_cache(256)
def _parameters(function: Any) -> list[inspect.Parameter]:
    return list(signature(function).parameters.values())
