"""A run's failed calls, as people read them."""

import msgspec

from tessel.logbook import storage
from tessel.logbook.arguments import spell
from tessel.logbook.entries import FailedCall, Run


class Failed(msgspec.Struct):
    call: str
    site: str
    node: str
    error: str
    is_checked: bool  #: If not, it may only have read an undeclared file too early.
    printed: str
    traceback: str = ""
    logs: dict[str, str] = {}


def failed_calls(run: Run) -> dict[int, Failed]:
    """Return them by ticket, in program order."""
    latest: dict[int, FailedCall] = {}
    for batch in storage.read(run, storage.FAILED, list[FailedCall]):
        latest = {each.call.ticket: each for each in batch} | latest
    standing, unchecked = sorted(latest.keys() - run.withdrawn), set(run.unchecked)
    return {each: _describe(latest[each], run, each not in unchecked) for each in standing}


def _describe(entry: FailedCall, run: Run, is_checked: bool) -> Failed:
    where = run.lines[entry.call.site].site, entry.node
    printed = entry.printed.decode(errors="replace")
    call = Failed(spell(entry.call, run.lines), *where, entry.crash, is_checked, printed)
    if failure := entry.failure:
        call.error = f"{failure.type_name}: {failure.message}".removesuffix(": ")
        call.traceback = failure.traceback.partition("\n")[2]
        call.logs = {name: text.decode(errors="replace") for name, text in failure.logs}
    return call
