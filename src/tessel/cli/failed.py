"""`tessel failed`."""

from pathlib import Path

import msgspec

from tessel.cli import logbooks, options, tables
from tessel.cli.options import command, flag, number
from tessel.logbook import storage
from tessel.logbook.arguments import spell
from tessel.logbook.entries import FailedCall, Run
from tessel.protocol.wording import harmless, plural, some_of
from tessel.system.errors import ClusterError

_MOST_IN_FULL = 10


class _Failed(msgspec.Struct):
    call: str
    site: str
    node: str
    error: str
    is_checked: bool  #: If not, it may only have read an undeclared file too early.
    printed: str
    traceback: str = ""
    logs: dict[str, str] = {}


@command(
    logbooks.JOB,
    logbooks.CLUSTER,
    number("--run", dest="wanted", among=range(1, 10**6), help="that run (default: the latest)"),
    flag("--full", f"show the traceback and logs of more than the first {_MOST_IN_FULL}"),
    options.JSON,
)
def failed(job: str, directory: Path | None, wanted: int | None, full: bool, json: bool) -> None:
    """Show a job's failed calls, with their lines, arguments, errors and logs."""
    runs = {run.number: run for run in logbooks.runs_of(job, directory)}
    if (run := runs.get(wanted or max(runs))) is None:
        raise ClusterError(f"the logbook has no run {wanted}, only {some_of([*map(str, runs)])}")
    calls = _failures(run)
    if json:
        tables.show_json(calls)
        return
    count = max(run.failed, len(calls))
    print(f"{logbooks.heading(run)}: {plural(count, 'failed call') if count else 'no failed call'}")
    for position, call in enumerate(calls):
        _show(call, run, in_full=full or position < _MOST_IN_FULL)
    if len(calls) > _MOST_IN_FULL and not full:
        print("\n--full shows the traceback and logs of each.")
    if count > len(calls):
        print(f"\nThe logbook lacks the other {count - len(calls):,}.")
    if earlier := [each for each in runs.values() if each.failed and not (count or wanted)]:
        last = earlier[-1]
        print(f"Run {last.number} had {last.failed:,}; add `--run {last.number}`.")


def _failures(run: Run) -> list[_Failed]:
    """In program order."""
    latest: dict[int, FailedCall] = {}
    for batch in storage.read(run, storage.FAILED, list[FailedCall]):
        latest = {each.call.ticket: each for each in batch} | latest
    standing, unchecked = sorted(latest.keys() - run.withdrawn), set(run.unchecked)
    return [_describe(latest[ticket], run, ticket not in unchecked) for ticket in standing]


def _describe(entry: FailedCall, run: Run, is_checked: bool) -> _Failed:
    where = run.lines[entry.call.site].site, entry.node
    printed = entry.printed.decode(errors="replace")
    call = _Failed(spell(entry.call, run.lines), *where, entry.crash, is_checked, printed)
    if failure := entry.failure:
        call.error = f"{failure.type_name}: {failure.message}".removesuffix(": ")
        call.traceback = failure.traceback.partition("\n")[2]
        call.logs = {name: text.decode(errors="replace") for name, text in failure.logs}
    return call


def _show(call: _Failed, run: Run, *, in_full: bool) -> None:
    node = f"on {harmless(call.node)}" if call.node else "in an earlier run"
    print(f"\n{logbooks.short(call.site, run)}: {harmless(call.call)} failed {node}")
    if not call.is_checked:
        print("  Its turn had not come, so it may only have missed an earlier call's work.")
    if not in_full:
        _indent(call.error.partition("\n")[0], 2)
        return
    _indent(call.traceback or call.error, 2)
    sections = {f"The end of {harmless(name)}": text for name, text in call.logs.items()}
    for title, text in ({"It printed": call.printed} | sections).items():
        if text:
            print(f"  {title}:")
            _indent(text, 4)


def _indent(text: str, width: int) -> None:
    for line in text.splitlines():
        print(" " * width + harmless(line.expandtabs()))
