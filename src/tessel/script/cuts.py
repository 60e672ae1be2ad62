"""Taking a notebook's cell back to its *cut*: the first call that failed, or was cancelled.

Line by line the cell stops there. Its later lines and calls have run, though, and may have removed
what that call was to read. So their changes of files go back, as in a script that a failure ends,
and `script.salvage` does the same for variables.
"""

import os
import shlex
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from tessel.client.link import Link
from tessel.paths import Files
from tessel.protocol.script import CANCELLED, Report
from tessel.protocol.wording import plural
from tessel.script.failures import Failures
from tessel.system.removal import discard_folder
from tessel.usercode.sites import Site

if TYPE_CHECKING:
    from tessel.script.salvage import Salvage

RAN_ON = (
    "{0.name} failed at line {0.line}, and its cell may have run on. What later lines and calls"
    " have changed stands. To stop at the failure, put the calls in a `try`"
)
_FAILED = "{0.name} failed at line {0.line}"
_CANCELLED = "the interrupt has cancelled the unfinished calls, from {0.name} at line {0.line} on"
_BACK = "Files, and the objects that tasks write, are as at that call"
_VARIABLES = "What later lines have done in memory stands, as does all that they have synced"


def obstacle(salvage: "Salvage", files: Files, link: Link, first: int) -> str:
    """Say what cancelling would lose, if anything. The cell's calls begin with the `first`."""
    if link.settled < first:
        return "an earlier cell's are still running"
    if not files.may_go_back(link.next_ticket):
        return "its changes of files could not be undone"
    return salvage.obstacle and f"to cancel them could lose a value: {salvage.obstacle}"


def find(failures: Failures, shown: BaseException | None, link: Link, first: int) -> Report | None:
    """Return the failure to which a cell that ends with this error is to go back, if any."""
    found = failures.earliest_fatal(shown) if link.settled >= link.next_ticket else None
    if found is None or found[0] < first or failures.is_misuse(found[0]):
        return None
    return failures.report_of(found[0])


def go_back(files: Files, cut: Report, site: Site, folder: str, inexact: list[str]) -> str:
    """Return what to tell the user."""
    what = (_CANCELLED if cut.crash == CANCELLED else _FAILED).format(site)
    before = _directory()
    try:
        count = files.go_back(cut.ticket, folder)
    except OSError as error:
        discard_folder(folder)
        what += f". There is no room to save what was written since ({error.strerror})"
        count = files.go_back(cut.ticket, "")
    parts = [what, ", but ".join([_BACK, *inexact]), _VARIABLES]
    if before and _directory() != before:
        parts.append(f"The working directory is now {_enter_nearest(before)}")
    if count:
        parts.append(
            f"To get the {plural(count, 'file')} written since, before the kernel ends:"
            f" cp -RT {shlex.quote(folder)} others"
        )
    return ". ".join(parts)


def _directory() -> str:
    with suppress(FileNotFoundError):
        return os.getcwd()
    return ""


def _enter_nearest(path: str) -> Path:
    """A later line had made this folder, so it has gone aside. What is written there is lost."""
    nearest = next(each for each in (Path(path), *Path(path).parents) if each.is_dir())
    os.chdir(nearest)
    return nearest
