"""A cluster's state, for people and programs to read."""

import datetime
from collections import Counter
from collections.abc import Iterable

import msgspec

from tessel.cli.survey import SHORT_ID, HeadState, JobState, NodeState
from tessel.protocol.accounts import Admission
from tessel.protocol.sizes import format_size
from tessel.protocol.wording import harmless, plural

_MOST_NODES = 32  # More would push the heads and the trouble off the screen.


def show_json(value: object) -> None:
    print(msgspec.json.format(msgspec.json.encode(value)).decode())


def show_heads(heads: list[HeadState]) -> None:
    show(
        ["HEAD", "STATE", "MACHINE", "PID", "PROBLEM"],
        (
            [one.name, "up" if one.alive else "down", one.machine, one.pid, one.problem]
            for one in heads
        ),
    )


def show_nodes(nodes: list[NodeState], every: bool) -> None:
    """Of many nodes, list only those that need attention, unless `every`."""
    listed = nodes
    if len(nodes) > _MOST_NODES and not every:
        listed = [node for node in nodes if _state(node) != "up"][:_MOST_NODES]
    if listed:
        show(["NODE", "STATE", "MACHINE", "PID", "BUSY", "STORED", "SENT"], map(_node_row, listed))
    ready = [node for node in nodes if node.ready]
    states = ", ".join(f"{n:,} {state}" for state, n in Counter(map(_state, nodes)).most_common())
    print(
        f"{plural(len(nodes), 'node')}: {states}; {sum(node.busy_cores for node in ready):,} of"
        f" {sum(node.cores for node in ready):,} slots busy;"
        f" {format_size(sum(node.stored_bytes for node in ready))} stored."
        + ("" if listed is nodes else " --all lists every node.")
    )


def show_jobs(jobs: list[JobState]) -> None:
    if not jobs:
        print("No unfinished jobs.")
        return
    headings = ["JOB", "USER", "STATE", "STARTED", "DONE", "RUNNING", "FAILED", "STORED"]
    show([*headings, "FOLDER", "NAME"], map(_job_row, sorted(jobs, key=lambda job: job.opened)))


def show_accounts(admissions: list[Admission]) -> None:
    if not admissions:
        print("No account has been admitted.")
        return
    ordered = sorted(admissions, key=lambda one: (one.account.user, one.serial))
    show(["USER", "RUNS AS", "STATE"], map(_account_row, ordered))


def _account_row(admission: Admission) -> list[object]:
    account, state = admission.account, "revoked" if admission.is_revoked else "admitted"
    return [account.user, account.ids[0] if account.ids else "the owner", state]


def _state(node: NodeState) -> str:
    return "down" if not node.alive else "draining" if node.draining else "up"


def _node_row(node: NodeState) -> list[object]:
    figures: list[object] = [f"{node.busy_cores}/{node.cores}"]
    figures += map(format_size, (node.stored_bytes, node.sent_bytes))
    if not node.ready:
        figures = [None] * 3
    return [node.name, _state(node), node.machine, node.pid, *figures]


def _job_row(job: JobState) -> list[object]:
    since = f"{datetime.datetime.fromtimestamp(job.opened):%Y-%m-%d %H:%M}" if job.opened else None
    figures: list[object] = [f"{job.done:,}/{job.submitted:,}", job.running, job.failed]
    if job.state != "running" or not job.is_confirmed:
        figures = [figures[0], None, job.failed] if job.submitted else [None] * 3
    stored = format_size(job.stored_bytes) if job.is_confirmed else None
    names = job.folder or None, job.short_name
    return [job.id[:SHORT_ID], job.user or None, job.state, since, *figures, stored, *names]


def show(headings: list[str], rows: Iterable[list[object]]) -> None:
    """Print one line for each row, however long, so that grep finds it whole."""
    cells = [["-" if value is None else harmless(str(value)) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(headings, *cells, strict=True)]
    for row in headings, *cells:
        print("  ".join(map(str.ljust, row, widths)).rstrip())
