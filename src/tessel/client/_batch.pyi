from collections.abc import Callable

class Batch:
    """A subclass supplies `_make_room`, `_before_call`, and `_on_first_call` of each batch."""

    submitted: int  #: Tasks.
    next_ticket: int
    _calls: list[tuple[int, int, bytes, list[int], int]]
    _taken: int  #: Bytes of the window so far.
    _flush_at: int  #: The value of `_taken` from which a call needs `_make_room` first.
    _caller: tuple[int, int] | None  #: Until `end_call`: a thread, and how many calls came before.

    def __init__(
        self, call_cost: int, input_cost: int, output_cost: int, most_bytes: int, /
    ) -> None:
        """The costs are in bytes of the window. `most_bytes` limits a call's arguments."""

    def submit(
        self, kind: int, site: int, arguments: bytes, inputs: list[int], outputs: int, /
    ) -> int:
        """Submit a call, waiting first if the window is full. Return its ticket.

        Its outputs are the versions `ticket + 1` to `ticket + outputs`; drop each in time.
        `arguments` should name inputs by position, and must be the same on every run of an
        unchanged script. `inputs` may repeat a version, and belongs to the link from now on.
        No other thread sends it until `end_call`, or it could retire before it is noted.
        """

    def end_call(self) -> None: ...
    def _share_with_drops(
        self, given: set[int], add_mark: Callable[[int], None], routine: list[int], /
    ) -> None:
        """Take those parts of a `Drops`. It comes before any `submit`."""
