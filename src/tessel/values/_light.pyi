from collections.abc import Callable
from typing import Any

_Step = Callable[..., object]

class Sender:
    """The parts are in the order of their use. A call that is not light returns 0."""

    def __init__(
        self,
        *,
        program: object,
        may_be_bare: bool,
        is_flat: _Step,
        read_places: _Step,  # It gives the values of the globals that each call brings.
        make_encoder: _Step,
        refer: _Step,
        encode: _Step,
        function: object,
        known: object,
        catalog: object,  # A call with inputs needs a program of its epoch.
        dumps_within: _Step,
        most_bytes: int,
        enter: _Step,
        site: int,
        first: int,  # The first written version, counted from the ticket.
        note_as_last: _Step,
        recorder: type,  # What stands for an accumulator holds nothing of the script's.
        reached: object,
        keep_bare: _Step,  # One of these two follows, if `note_as_last` will not do.
        keep_originals: _Step,
        note: _Step,
        no_checksums: object,
        end_call: _Step,
        no_files: object,
        after: _Step,
    ) -> None: ...
    def __call__(
        self, args: tuple[Any, ...], kwargs: dict[str, Any], writes: Any, files: Any, /
    ) -> int: ...
