"""What a task has to say besides its outputs: the content of its ticket."""

import builtins
import functools
import marshal
from typing import Any, NamedTuple

from tessel.values.nodes import MARSHAL_VERSION

_FORMAT = 2
#: An array's shape and strides, and the offset, shape, strides and dtype of a view of it.
Window = tuple[tuple[int, ...], tuple[int, ...], int, tuple[int, ...], tuple[int, ...], str]
#: Two objects that meet: the fingerprints of the output's and of the argument's, the position of
#: that among the argument's objects, and the part of it that is meant, if not all.
Part = tuple[int, int, int, Window | None]


class Shared(NamedTuple):
    """An output holds an object, or memory, that an argument or a global also holds."""

    output: int
    parameter: str
    whole: bool  #: The output is that very object.
    size: int  #: How many mutable objects a read argument has, or 0.
    partner: int | None  #: The argument's own output, if the task writes it; or another result.
    parts: list[Part]


class Failure(NamedTuple):
    encoded: bytes  #: Empty if the exception cannot travel.
    type_name: str
    base_name: str  #: The nearest built-in class.
    message: str
    traceback: str


class TaskReport:
    def __init__(
        self,
        printed: bytes = b"",
        files: bytes = b"",
        seeded: tuple[str, ...] = (),
        drew: tuple[str, ...] = (),
        shared: Any = (),
        failure: Any = None,
        released: Any = (),
    ) -> None:
        self.printed, self.files = printed, files
        self.seeded = seeded  #: Modules whose global generator the task seeded.
        self.drew = drew  #: Modules whose global generator it drew from without seeding it.
        self.shared = [Shared(*fields) for fields in shared]
        #: Objects that a written argument no longer holds: its index, and their fingerprints.
        self.released: list[tuple[int, int]] = list(released)
        self.failure = failure and Failure(*failure)

    def dump(self) -> bytes:
        shared, failure = list(map(tuple, self.shared)), self.failure and tuple(self.failure)
        fields = (
            self.printed,
            self.files,
            self.seeded,
            self.drew,
            shared,
            failure,
            self.released,
        )
        return marshal.dumps((_FORMAT, *fields), MARSHAL_VERSION)

    @functools.cached_property
    def error(self) -> BaseException | None:
        """The task's exception, with its traceback as a note."""
        if self.failure is None:
            return None
        from tessel.values import codec  # Not earlier: it imports NumPy.

        try:
            error: BaseException = codec.decode(self.failure.encoded)[0]
        except Exception:
            error = _stand_in(self.failure)
        if self.failure.traceback:
            # Not `add_note`, which a frozen dataclass would refuse.
            vars(error)["__notes__"] = [*vars(error).get("__notes__", ()), self.failure.traceback]
        return error


def read_report(data: bytes | memoryview) -> TaskReport:
    stamp, *fields = marshal.loads(data) if data else (_FORMAT,)
    if stamp != _FORMAT:
        raise ValueError(f"unknown report format {stamp}; is this another version of Tessel?")
    return TaskReport(*fields)


def _stand_in(failure: Failure) -> BaseException:
    """Imitate the name, message and built-in base of an exception that cannot be rebuilt."""
    base = getattr(builtins, failure.base_name)
    if issubclass(base, BaseExceptionGroup):
        base = Exception
    names = {"__str__": lambda self: failure.message, "__module__": "builtins"}
    cls: Any = type(failure.type_name, (base,), names)
    return base.__new__(cls, failure.message)  # type: ignore[no-any-return]
