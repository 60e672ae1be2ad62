"""What the dashboard shows of a cluster, now and over time."""

import msgspec

from tessel.protocol.insight import Insight

_MAX_SAMPLES = 720


class Head(msgspec.Struct):
    name: str
    ready: bool
    problem: str = ""


class Node(msgspec.Struct):
    name: str
    machine: str | None
    ready: bool
    draining: bool
    cores: int
    busy_cores: int
    stored_bytes: int
    sent_bytes: int


class Job(msgspec.Struct):
    id: str
    name: str
    user: str
    state: str
    submitted: int
    done: int
    running: int
    failed: int
    insight: Insight | None  #: None while it has no master.
    stored_bytes: int = 0


class View(msgspec.Struct):
    heads: list[Head]
    nodes: list[Node]
    jobs: list[Job]
    knows_jobs: bool  #: Some head could reach the records.


class Sample(msgspec.Struct):
    time: float
    slots: float
    busy_slots: float
    stored_bytes: float
    short_packs: int


class History:
    """Samples since the dashboard started. There is a fixed number, so they grow coarser."""

    def __init__(self) -> None:
        self.samples: list[Sample] = []

    def add(self, view: View, now: float) -> None:
        nodes = [node for node in view.nodes if node.ready]
        self.samples.append(
            Sample(
                now,
                sum(node.cores for node in nodes),
                sum(node.busy_cores for node in nodes),
                sum(node.stored_bytes for node in nodes),
                sum(job.insight.short_packs for job in view.jobs if job.insight),
            )
        )
        if len(self.samples) > _MAX_SAMPLES:
            self._thin()

    def _thin(self) -> None:
        """Merge the two neighbours that are closest in time, so that samples stay evenly spread."""
        samples = self.samples
        # The newest is left alone: it is the present.
        at = min(range(len(samples) - 2), key=lambda i: samples[i + 1].time - samples[i].time)
        old, new = samples[at : at + 2]
        samples[at : at + 2] = [
            Sample(
                (old.time + new.time) / 2,
                (old.slots + new.slots) / 2,
                (old.busy_slots + new.busy_slots) / 2,
                (old.stored_bytes + new.stored_bytes) / 2,
                max(old.short_packs, new.short_packs),
            )
        ]
