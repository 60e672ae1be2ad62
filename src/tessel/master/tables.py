"""The columns of a job's graph. Rows are numbered from 1, so 0 means none."""

from typing import ClassVar

from tessel.master.columns import Column, Table

# A task's states. A task from SENT on is in a unit, or parked until an input can be reached.
WAITING, READY, SENT, RAN, DONE, FAILED = range(6)


class Tasks(Table):
    """`ticket`, `arguments` and `edges` are starts: the next row's value is the end."""

    kind: Column
    site: Column
    ticket: Column
    arguments: Column
    edges: Column
    fingerprint: Column
    epoch: Column  #: Of the run that recorded it. Only loaded from the ledger.
    state: Column
    waiting: Column  #: How many of its inputs are not available. Not kept up once it is done.
    cause: Column  #: The earliest failed task that it depends on, or itself.
    successor: Column  #: The reader that best continues its chain.
    depth: Column  #: Its position on its strand,
    strand: Column  #: which is a chain with its side branches, named by its first task,
    reach: Column  #: whose row has the strand's greatest depth.

    LAYOUT: ClassVar = {
        **dict.fromkeys(("kind", "site", "ticket", "edges", "epoch", "waiting", "cause"), "i"),
        **dict.fromkeys(("successor", "depth", "strand", "reach"), "i"),
        "arguments": "q",
        "fingerprint": "Q",
        "state": "B",
    }


class Versions(Table):
    producer: Column
    references: Column  #: The script's, each sync's, and each read by a task that is not done.
    last_edge: Column
    extent: Column  #: Where it is. A version is *available* if it has one.
    start: Column
    size: Column
    checksum: Column  #: Kept after it is freed. 0 if it was never stored.
    epoch: Column  #: Of the run that decided its bytes. Only kept up while resuming.

    LAYOUT: ClassVar = {
        **dict.fromkeys(("producer", "references", "last_edge", "extent", "start", "epoch"), "i"),
        "size": "q",
        "checksum": "Q",
    }


class Edges(Table):
    """One row for each input of each task."""

    version: Column
    task: Column
    previous: Column  #: The edge of the version's previous reader.

    LAYOUT: ClassVar = dict.fromkeys(("version", "task", "previous"), "i")


class Arguments(Table):
    data: Column

    LAYOUT: ClassVar = {"data": "B"}
