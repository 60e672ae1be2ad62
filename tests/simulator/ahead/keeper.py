"""The script's side of promises: it sees a kept call's values before the master hears of it."""

from collections import deque

from msgspec.structs import astuple

from tessel.protocol import ahead, script


class Keeper:
    def __init__(self, run, forward):
        self._run, self._forward = run, forward
        self.voids = 0  #: Calls that were not kept, and redos.
        self._promises, self._unsent = deque(), deque()
        self._ticket, self._checksums = 1, [0]

    def hear(self, message):
        self._promises += ((message.since, promise) for promise in message.promises)

    def on_script(self, message):
        world, kept, was_waiting = self._run.world, 0, bool(self._unsent)
        if isinstance(message, script.Put):
            self._checksums.append(message.part.checksum)
        elif isinstance(message, script.Submit) and (kept := sum(map(self._keep, message.calls))):
            self._unsent.append(ahead.Kept([1] * kept))
        self._unsent.append(message)
        if kept and not was_waiting:
            self._run.after(world.keeping_seconds * world.random.random(), self._flush)
        elif not was_waiting:
            self._flush()

    def _flush(self):
        while self._unsent:
            self._forward(self._unsent.popleft())

    def _keep(self, call):
        kind, site, arguments, inputs, outputs = call
        ticket, self._ticket = self._ticket, self._ticket + 1 + outputs
        while self._promises and self._promises[0][0] != self.voids:
            self._promises.popleft()
        named = [each if each > 0 else self._checksums[-each] for each in inputs]
        promise = self._promises.popleft()[1] if self._promises else None
        if not promise or astuple(promise)[:6] != (ticket, kind, site, arguments, outputs, named):
            self.voids += 1
            return False
        world = self._run.world
        world.seen = max(world.seen, self._ticket - 1)
        for version, value in promise.values.items():
            world.checker.delivered(self._run, version, value)
        return True
