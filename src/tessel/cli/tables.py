"""A cluster's state, for people to read."""

import datetime
from collections.abc import Iterable

from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from tessel.cli.survey import HeadState, JobState, NodeState
from tessel.wire.sizes import format_size
from tessel.wire.wording import harmless

SHORT_ID = 8


def show_heads(heads: list[HeadState]) -> None:
    _show(
        ["HEAD", "STATE", "MACHINE", "PID", "PROBLEM"],
        (
            [one.name, "up" if one.alive else "down", one.machine, one.pid, one.problem]
            for one in heads
        ),
    )


def show_nodes(nodes: list[NodeState]) -> None:
    _show(["NODE", "STATE", "MACHINE", "PID", "BUSY", "STORED", "SENT"], map(_node_row, nodes))


def show_jobs(jobs: list[JobState]) -> None:
    if not jobs:
        print("No unfinished jobs.")
        return
    headings = ["JOB", "USER", "STATE", "SINCE", "DONE", "RUNNING", "FAILED", "NAME"]
    _show(headings, map(_job_row, jobs))


def _node_row(node: NodeState) -> list[object]:
    state = "down" if not node.alive else "draining" if node.draining else "up"
    figures = [f"{node.busy_cores}/{node.cores}"]
    figures += map(format_size, (node.stored_bytes, node.sent_bytes))
    return [node.name, state, node.machine, node.pid, *(figures if node.ready else [None] * 3)]


def _job_row(job: JobState) -> list[object]:
    since = f"{datetime.datetime.fromtimestamp(job.opened):%Y-%m-%d %H:%M}" if job.opened else None
    figures: list[object] = [f"{job.done}/{job.submitted}", job.running, job.failed]
    if job.state != "running":
        figures = [None] * 3
    return [job.id[:SHORT_ID], job.user, job.state, since, *figures, job.name]


def _show(headings: list[str], rows: Iterable[list[object]]) -> None:
    table = Table(*(Column(one, overflow="fold") for one in headings), box=None, pad_edge=False)
    for row in rows:
        table.add_row(*(Text("-" if value is None else harmless(str(value))) for value in row))
    console = Console()
    if not console.is_terminal:
        console.width = 10_000  # One line for each row, for grep.
    console.print(table)
