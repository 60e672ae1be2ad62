"""`tessel failed`."""

from pathlib import Path

from tessel.cli import logbooks, options, tables
from tessel.cli.options import command, flag, number
from tessel.logbook.entries import Run
from tessel.logbook.failures import Failed, failed_calls
from tessel.protocol.wording import harmless, plural, some_of
from tessel.system.errors import ClusterError

_MOST_IN_FULL = 10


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
    calls = list(failed_calls(run).values())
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


def _show(call: Failed, run: Run, *, in_full: bool) -> None:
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
