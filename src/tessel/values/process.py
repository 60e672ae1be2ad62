"""The state of the script's process, as a call carries it. `tessel.ambient` fills it in."""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from numpy._core.umath import _extobj_contextvar  # type: ignore[attr-defined,unused-ignore]

#: Returns an object that is replaced whenever NumPy's handling of float errors is.
float_error_state = _extobj_contextvar.get


class Meaning(NamedTuple):
    """State that can change a result, so that a resumed run must match it.

    Its name, module and fields are in the fingerprint of every stored call.
    """

    directory: str  #: From where the script started.
    variables: dict[str, str | None]  #: Changes since the script started.
    float_errors: Any  #: With `call` and `bufsize`, if they matter and are unusual.
    print_options: Any
    precision: tuple[Any, ...]  #: Of `decimal`: two fields, or six if the rest are unusual.
    seeded: tuple[str, ...]
    fatal_warnings: bool
    library_patches: list[tuple[Any, Any, Any]]


class State(NamedTuple):
    data: bytes
    digest: int
    definitions: list[str]  #: Keys of the user's functions in it, such as print formatters.
    holds: Callable[[], bool]  #: Says whether the process is still like this.
    pieces: Sequence[memoryview] = ()  #: What `data` only names. Each call has them as inputs.


Capture = Callable[[], State]
