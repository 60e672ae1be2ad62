"""What a logbook holds. Fields are stored by name, so one with a default can be added."""

import time
from typing import Literal

import msgspec

from tessel.protocol.reports import Failure
from tessel.system.runs import Runner

Ending = Literal["", "stopped", "finished", "kept"]  #: Empty if a run was never seen to end.
_SILENT_SECONDS = 60.0  # A live run saves itself far more often.


class Line(msgspec.Struct):
    """A place in the script that calls one task."""

    site: str  #: `file:line`.
    task: str = ""
    parameters: list[str] = []  #: The names of its positional arguments.
    identity: int = 0  #: See `Signature`.


class Cost(msgspec.Struct):
    calls: int = 0  #: That gave a result.
    core_seconds: float = 0.0  #: Of all attempts.
    gpu_seconds: float = 0.0
    useful_seconds: float = 0.0  #: The core-seconds of those calls.


class Run(msgspec.Struct):
    """One run of a job, as of its last news."""

    job: str  #: Its id.
    number: int  #: Its epoch.
    name: str  #: The job's, on its cluster.
    title: str
    folder: bytes
    cluster: bytes
    runner: Runner
    began: float  #: In Unix time, like the next.
    updated: float = 0.0
    ending: Ending = ""
    is_cut: bool = False  #: Some of its calls, or their files, were not recorded.
    submitted: int = 0
    done: int = 0
    skipped: int = 0
    failed: int = 0
    lines: list[Line] = []  #: By site.
    costs: dict[int, Cost] = {}  #: Likewise.
    #: Tickets of recorded failures: those that were taken back,
    withdrawn: list[int] = []
    #: and those whose undeclared reads have not been checked.
    unchecked: list[int] = []

    @property
    def state(self) -> str:
        is_heard = time.time() - self.updated < _SILENT_SECONDS
        return self.ending or ("running" if is_heard and self.runner.may_be_alive() else "stopped")


class Call(msgspec.Struct, array_like=True, gc=False):
    ticket: int
    task: str
    site: int
    arguments: bytes  #: See `values.calls`.
    inputs: list[int]
    makers: list[int]  #: The site of the call that made each input, or -1 for the script.


class FailedCall(msgspec.Struct):
    call: Call
    node: str  #: Empty if an earlier run saw it fail.
    crash: str = ""  #: How its process ended, or why its error is not known.
    failure: Failure | None = None
    printed: bytes = b""  #: The end of its standard output.


class Calls(msgspec.Struct):
    """A row of calls, as the columns of `core.tables`. A column of starts has one more cell."""

    names: dict[int, str]  #: By kind.
    kinds: bytes
    sites: bytes
    tickets: bytes
    input_starts: bytes
    inputs: bytes
    argument_starts: bytes
    arguments: bytes

    def call(self, row: int) -> Call:
        """Its `makers` are left out."""
        ticket, kind, site = (
            memoryview(column).cast("i")[row] for column in (self.tickets, self.kinds, self.sites)
        )
        arguments = self.arguments[_span(memoryview(self.argument_starts).cast("q"), row)]
        inputs = memoryview(self.inputs).cast("i")[
            _span(memoryview(self.input_starts).cast("i"), row)
        ]
        return Call(ticket, self.names[kind], site, arguments, inputs.tolist(), [])


def _span(starts: memoryview, row: int) -> slice:
    return slice(starts[row] - starts[0], starts[row + 1] - starts[0])
