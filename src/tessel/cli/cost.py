"""`tessel cost`."""

from pathlib import Path

import msgspec

from tessel.cli import logbooks, options, tables
from tessel.cli.options import command
from tessel.logbook.entries import Cost, Run
from tessel.protocol.wording import format_duration, some_of

_HOUR = 3600


class _Sum(msgspec.Struct, kw_only=True):
    calls: int = 0
    core_hours: float = 0.0
    lost_core_hours: float = 0.0  #: The part that gave no result, or has yet to.
    gpu_hours: float = 0.0

    def add(self, cost: Cost) -> None:
        self.calls += cost.calls
        self.core_hours += cost.core_seconds / _HOUR
        self.lost_core_hours += max(0.0, round(cost.core_seconds - cost.useful_seconds, 6)) / _HOUR
        self.gpu_hours += cost.gpu_seconds / _HOUR


class _OfLine(_Sum):
    site: str
    task: str


class _OfRun(_Sum):
    run: int
    began: float
    seconds: float
    state: str


class _OfJob(_Sum):
    job: str
    lines: list[_OfLine]
    runs: list[_OfRun]
    missing_runs: list[int]


@command(logbooks.JOB, logbooks.CLUSTER, options.JSON)
def cost(job: str, directory: Path | None, json: bool) -> None:
    """Show a job's core-hours by script line, over all its runs."""
    runs = logbooks.runs_of(job, directory)
    total = _add_up(runs)
    if json:
        tables.show_json(total)
        return

    def figures(each: _Sum) -> list[object]:
        share = f"{each.core_hours / total.core_hours:.0%}" if total.core_hours else None
        hours = _hours(each.core_hours), share, _hours(each.lost_core_hours), _hours(each.gpu_hours)
        return [f"{each.calls:,}", *hours[: len(headings) - 1]]

    headings = ["CALLS", "CORE-HOURS", "SHARE", "LOST", *["GPU-HOURS"] * bool(total.gpu_hours)]
    print(logbooks.heading(runs[-1]), end="\n\n")
    rows = [[logbooks.short(one.site, runs[-1]), one.task, *figures(one)] for one in total.lines]
    tables.show(["LINE", "TASK", *headings], [*rows, ["All", "", *figures(total)]])
    print()
    tables.show(
        ["RUN", "STARTED", "TOOK", "STATE", *headings],
        (
            [
                one.run,
                logbooks.when(one.began),
                format_duration(one.seconds),
                one.state,
                *figures(one),
            ]
            for one in total.runs
        ),
    )
    if total.missing_runs:
        missing = some_of([*map(str, total.missing_runs)])
        print(f"\nThis logbook lacks run {missing}, which may have had another TESSEL_HOME.")


def _add_up(runs: list[Run]) -> _OfJob:
    missing = sorted(set(range(1, runs[-1].number)) - {run.number for run in runs})
    total, lines = _OfJob(runs[-1].job, [], [], missing), dict[object, _OfLine]()
    for run in runs:
        total.runs.append(_OfRun(run.number, run.began, run.updated - run.began, run.state))
        for site, spent in run.costs.items():
            line = run.lines[site]
            key = line.site.rpartition(":")[0], line.identity or line.site, line.task
            of_line = lines.setdefault(key, _OfLine(line.site, line.task or "(built in)"))
            for each in total, total.runs[-1], of_line:
                each.add(spent)
        for line in run.lines:  # Even one whose calls were all skipped may have moved.
            if moved := lines.get((line.site.rpartition(":")[0], line.identity, line.task)):
                moved.site = line.site
    total.lines = sorted(lines.values(), key=lambda line: -line.core_hours)
    return total


def _hours(hours: float) -> str:
    return f"{hours:,.0f}" if hours >= 100 or not hours else f"{hours:.{2 if hours >= 1 else 4}f}"
