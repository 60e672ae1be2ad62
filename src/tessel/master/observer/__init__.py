"""Watching a run for the people who wait on it. Nothing here changes what the master does."""

from collections.abc import Callable

from tessel.master.master import Master
from tessel.wire.framing import Message
from tessel.wire.heads import JobStatus
from tessel.wire.insight import Observe


class Observer:
    def __init__(self, master: Master, to_script: Callable[[Message], None]) -> None:
        self._master, self._to_script = master, to_script

    def on_message(self, message: Observe) -> None:
        """Take in a message from the script."""

    def tick(self) -> None:
        """Called 50 times a second."""

    def close(self) -> None:
        """The run is ending."""

    def status(self) -> JobStatus:
        graph, dispatcher = self._master.graph, self._master.dispatcher
        submitted = graph.count - 1
        done = max(0, submitted - sum(graph.unfinished) - graph.failed)
        running = min(len(dispatcher.units), dispatcher.placement.cores)
        return JobStatus(submitted, done, graph.skipped, running, graph.failed)
