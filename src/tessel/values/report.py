"""What a task has to say besides its outputs: the content of its ticket."""

import builtins
import functools
import marshal
from collections.abc import Sequence
from typing import Any, NamedTuple

from tessel.protocol import tags
from tessel.protocol.reports import FORMAT, Failure, fields_of
from tessel.trees.tree import Buffer
from tessel.values.nodes import MARSHAL_VERSION
from tessel.values.uses import Uses

MOST_MARSHALLED_BYTES = 2**30  #: In one string. `marshal` refuses 2 GiB.
#: An array's shape and strides, and the offset, shape, strides and dtype of a view of it.
Window = tuple[tuple[int, ...], tuple[int, ...], int, tuple[int, ...], tuple[int, ...], str]
#: How one object comes from another: None if it is that one, or else its window in that, or ().
View = Window | tuple[()] | None
#: Objects with consecutive tags: where they are, the first tag and how many; then where they go and
#: the first tag there; then a `View`, or for a change where the log is that may have made it, or
#: 0 if the call did.
Run = tuple[int, int, int, int, int, Any]
#: A column's memory: where it is and its tag, the same in an output, and which is in a frame.
#: If it says that neither is, both are in the very same frame.
Link = tuple[int, int, int, int, bool, bool]
#: The `parameter` of a review whose shares are values of a table, and not views of it.
OF_A_TABLE = "a defaultdict"


class Review(NamedTuple):
    """What a call did to objects that may be copies; see `tessel.worker.sharing`.

    *Where* an object is, is 0 for the call's own arguments, n for its nth output, and ~n for its
    input at position n. An output that carries on from a written input starts with that one's tags.
    """

    changes: list[Run]
    moves: list[Run]  #: Unchanged objects that came from a version which is now at an end.
    shares: list[Run]  #: Objects that their source still holds.
    replaced: list[int]  #: Outputs that hold nothing from before, apart from the above.
    parameter: str  #: The name of a source.
    #: Outputs with members that their argument no longer holds, and the first tag of those.
    aside: Sequence[tuple[int, int]] = ()
    links: Sequence[Link] = ()  #: The rest is for `objects.sharing.frames`.
    has_raw_write: bool = False  #: A column changed under a raw array.
    has_compared: bool = False  #: NumPy told the task that two arrays share no memory.


class TaskReport:
    def __init__(
        self,
        printed: bytes | list[bytes] = b"",
        files: bytes = b"",
        seeded: tuple[str, ...] = (),
        drew: tuple[str, ...] = (),
        reviews: Any = (),
        failure: Any = None,
        residue: bytes = b"",
        defaults: bytes = b"",
        joins: bytes = b"",
    ) -> None:
        self.printed = b"".join(printed) if isinstance(printed, list) else printed
        self.files = files
        self.uses: Uses | None = None  #: Of undeclared files. Only a worker has them here.
        self.seeded = seeded  #: Modules whose global generator the task seeded.
        self.drew = drew  #: Modules whose global generator it drew from without seeding it.
        self.reviews = [Review(*fields) for fields in reviews]
        self.failure = failure and Failure(*failure)
        self.residue = residue  #: An encoded `values.residue.Left`, if it used any holder.
        self.defaults = defaults  #: Encoded `values.defaults.Use`s, if any.
        self.joins = joins  #: An encoded `values.joins.Joined`, if it may have got copies.

    def dump(self) -> bytes:
        reviews, failure = list(map(tuple, self.reviews)), self.failure and tuple(self.failure)
        printed: bytes | list[bytes] = self.printed
        if len(printed) > MOST_MARSHALLED_BYTES:
            step = MOST_MARSHALLED_BYTES
            printed = [self.printed[at : at + step] for at in range(0, len(printed), step)]
        fields = printed, self.files, self.seeded, self.drew, reviews, failure
        rare = [self.residue, self.defaults, self.joins]
        while rare and not rare[-1]:
            rare.pop()
        data = marshal.dumps((FORMAT, *fields, *rare), MARSHAL_VERSION)
        return data + tags.padding(len(data), 0)

    def pieces(self) -> Sequence[Buffer]:
        """Return the content of the task's ticket."""
        return self.uses.dump(self.dump()) if self.uses else [self.dump()]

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
    return TaskReport(*fields_of(data))


def _stand_in(failure: Failure) -> BaseException:
    """Imitate the name, message and built-in base of an exception that cannot be rebuilt."""
    base = getattr(builtins, failure.base_name)
    if issubclass(base, BaseExceptionGroup):
        base = Exception
    names = {"__str__": lambda self: failure.message, "__module__": "builtins"}
    cls: Any = type(failure.type_name, (base,), names)
    return base.__new__(cls, failure.message)  # type: ignore[no-any-return]
