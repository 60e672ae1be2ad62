"""Whether an inner call would find the same process elsewhere, and has left nothing in its own."""

import dis
import marshal
import sys
import threading
from types import FrameType
from typing import Any

from tessel.ambient import compiled
from tessel.ambient.guest import Guest
from tessel.ambient.installed.surveys import packages_among
from tessel.protocol.tags import tag_of
from tessel.protocol.work import Kind
from tessel.values.modules import is_tessel_file, is_user_file
from tessel.values.report import read_report
from tessel.worker import doors
from tessel.worker.nested.attributes import Attributes
from tessel.worker.nested.packing import NotPlain, library_of
from tessel.worker.output import Capture
from tessel.worker.programs import Program

_WITH = dis.opmap["WITH_EXCEPT_START"]
#: Events that mean the same from the outer task: what imports have read of the environment.
_PASSED_ON = ("variables",)
LEAVES_STATE = (
    "They log, use a global generator, or change a setting or a library."
    " Pass them what they need, such as a seed for np.random.default_rng"
)


def libraries_of(program: Program) -> set[str]:
    """Return those that may keep state which Tessel cannot compare."""
    values = program.values()
    return {*packages_among(values), *map(library_of, values)} - {"", "__main__"}


def require_plain_task(program: Program, kind: Kind) -> None:
    if kind.timeout or kind.memory or kind.gpus or kind.nodes:
        raise NotPlain("Their caller has a timeout, memory, gpus or nodes, which they must share")
    if program.caches or program.has_properties or program.has_finalizers:
        raise NotPlain(
            "The task reaches a cache, or a class with a cached property, __del__ or its own pickle"
        )
    if compiled.LIBRARIES or doors.are_open:
        raise NotPlain(
            "The job uses a compiled model, or its imports have opened a log or a connection"
        )


def require_same_process(
    program: Program, guest: Guest, capture: Capture, attributes: Attributes
) -> None:
    """The task must not have changed what another worker starts from."""
    if any(thread.name not in ("tessel", "MainThread") for thread in threading.enumerate()):
        raise NotPlain("Their caller's process has other threads")
    if sys.exc_info()[1] is not None:
        raise NotPlain("They are made while an exception is being handled")
    if not (capture.is_in_place and sys.stderr is sys.__stderr__):
        raise NotPlain("Their caller has redirected its output")
    if not (program.intact() and guest.is_as_entered() and attributes.are_unchanged()):
        raise NotPlain(
            "A setting, a global or a global generator has changed since their caller began. Change"
            " it only inside them, and use np.random.default_rng"
        )


def require_plain_callers(
    callers: list[FrameType], libraries: set[str], is_stateless: bool
) -> None:
    """A library may keep state for the length of one of its calls, or of a `with`."""
    files = (frame.f_code.co_filename for frame in callers)
    if not all(is_user_file(file) or is_tessel_file(file) for file in files):
        raise NotPlain(
            "A library makes them. Give it tessel.map, if it takes `workers=` or `pool=`"
        )
    if libraries and not is_stateless:
        raise NotPlain(
            f"The task uses {min(libraries)}, which may keep state between calls. If they depend on"
            " none, mark them @task(stateless=True)"
        )
    if libraries and any(_WITH in frame.f_code.co_code[::2] for frame in callers):
        raise NotPlain(f"Their caller has a `with`, which may change a setting of {min(libraries)}")


def printed_by(report: bytes) -> list[Any]:
    """Return what a call has printed, as `Capture.take` has it. Its report must have no more."""
    if tag_of(len(report)):
        raise NotPlain(LEAVES_STATE)
    fields = vars(read_report(report))
    pieces = marshal.loads(printed) if (printed := fields.pop("printed")) else []
    if any(fields.values()) or any(type(p) is tuple and p[0] not in _PASSED_ON for p in pieces):
        raise NotPlain(LEAVES_STATE)
    return pieces
