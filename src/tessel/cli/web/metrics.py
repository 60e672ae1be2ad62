"""A view in Prometheus's text format."""

from collections.abc import Iterator

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from tessel.cli.web.view import View

# A metric's name, the field that it comes from, and its meaning.
_NODE_GAUGES = [
    ("up", "ready", "Whether a head hears from the node."),
    ("slots", "cores", "Cores for tasks."),
    ("busy_slots", "busy_cores", "Cores that tasks have."),
    ("stored_bytes", "stored_bytes", "Bytes in the node's store."),
]
_COUNT_GAUGES = [
    ("submitted_tasks", "submitted", "Tasks that this run has submitted."),
    ("done_tasks", "done", "Those that are done, by this run or an earlier one."),
    ("running_tasks", "running", "Those that are running."),
    ("failed_tasks", "failed", "Those that have failed."),
]
_INSIGHT_GAUGES = [
    ("busy_slots", "busy_slots", "Slots that the job has work on."),
    ("window_used_ratio", "window_used", "The part of the window that is taken."),
    ("packs", "packs", "Packs of stored outputs."),
    ("short_packs", "short_packs", "Packs with fewer than two whole copies in reach."),
]


def render(view: View) -> bytes:
    return generate_latest(_Collector(view))


class _Collector(Collector):
    def __init__(self, view: View) -> None:
        self._view = view

    def collect(self) -> Iterator[Metric]:
        view = self._view
        heads: _Subjects = [([head.name], head) for head in view.heads]
        nodes: _Subjects = [([node.name], node) for node in view.nodes]
        yield from _gauges("head", ["head"], heads, [("up", "ready", "Whether it is in service.")])
        yield from _gauges("node", ["node"], nodes, _NODE_GAUGES)
        sent = CounterMetricFamily("tessel_node_sent_bytes", "Bytes sent out.", labels=["node"])
        for node in view.nodes:
            sent.add_metric([node.name], node.sent_bytes)
        yield sent
        labels = ["id", "name", "user"]  # Not "job", which Prometheus keeps for its own use.
        states = GaugeMetricFamily("tessel_job_up", "Whether its script runs.", labels=labels)
        for job in view.jobs:
            states.add_metric([job.id, job.name, job.user], job.state == "running")
        yield states
        every = [([job.id, job.name, job.user], job) for job in view.jobs]
        stored = "stored_bytes", "stored_bytes", "Bytes that nodes store for the job."
        yield from _gauges("job", labels, list(every), [stored])
        jobs = [(values, job) for values, job in every if job.insight]
        yield from _gauges("job", labels, list(jobs), _COUNT_GAUGES)
        yield from _gauges("job", labels, [(v, job.insight) for v, job in jobs], _INSIGHT_GAUGES)


_Subjects = list[tuple[list[str], object]]  # Each with its labels' values.


def _gauges(
    prefix: str, labels: list[str], subjects: _Subjects, gauges: list[tuple[str, str, str]]
) -> Iterator[Metric]:
    for name, field, meaning in gauges:
        family = GaugeMetricFamily(f"tessel_{prefix}_{name}", meaning, labels=labels)
        for values, subject in subjects:
            family.add_metric(values, getattr(subject, field))
        yield family
