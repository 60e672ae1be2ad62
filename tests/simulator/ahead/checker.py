"""What run-ahead must not change, judged from what workers computed and what the script was given.

In a program that varies, each execution gives its own bytes. So a value names the very execution
that made it, and through what that read, all the executions behind it.
"""

from tessel.core.ledger import WITHHELD, read_batches
from tessel.protocol.ahead import FAR
from tessel.protocol.script import Report
from tessel.store.parts import checksum
from tests.simulator.ahead import files, programs
from tests.simulator.checker import Checker


class AheadChecker(Checker):
    def __init__(self, world):
        super().__init__(world)
        self.executions = []  #: Each is a call, what it read, and whether it was speculative.
        self._found = []  # By execution: in the undeclared file.
        self._makers = {}  # By checksum: an index into that, and which output it is.
        self._execution_of, self._call_of = {}, {}  # For all that the script has seen, in any run.
        self._names = set()  # Of the ledger's live records.

    def opened(self, run):
        self._run, self._pieces = run, []
        run.expected_values = run.program.sequential()
        self.contents = files.contents(run.program)

    def attempted(self, program, ticket, versions, read, made):
        assert ticket >= FAR or max(versions, default=0) < FAR, "a call has read from an attempt"
        for position, value in enumerate(made, 1):
            self._makers[checksum(value)] = len(self.executions), position
        self._found.append(program.found(ticket))
        self.executions.append((program.calls[ticket], read, ticket >= FAR))

    def shown(self, label, value):
        """A scout has been given a value."""
        execution, position = self._makers[checksum(value)]
        assert (self.executions[execution][0].arguments, position) == label, "a scout is misled"

    def delivered(self, run, version, value):
        expected = run.expected_values[version]
        if isinstance(expected, int):
            assert isinstance(value, Report) and value.failed and value.ticket == expected
        elif run.program.varies:
            self._accept_value(run, version, value)
        else:
            assert value == expected, "a sync differs from the sequential run"

    def _accept_value(self, run, first_version, first_value):
        calls, todo = run.program.calls, [(first_version, first_value)]
        while todo:
            version, value = todo.pop()
            if version < 0 or version in run.program.constants:
                assert value == run.expected_values[version], "an attempt read another value"
                continue
            execution, position = self._makers[checksum(value)]
            ran, read, _ = self.executions[execution]
            call = calls.get(ticket := version - position)
            assert call and call.arguments == ran.arguments, "a call has another's result"
            is_fresh = self._found[execution] == self.contents[ticket]
            assert is_fresh or files.READS not in call.arguments, "a result rests on a stale read"
            is_new = ticket not in self._execution_of
            known = self._execution_of.setdefault(ticket, execution)
            assert known == execution, "the script has seen two results of one call"
            assert self._call_of.setdefault(execution, ticket) == ticket, "one stands for two calls"
            todo += zip(call.inputs, read, strict=True) if is_new else ()

    def appended(self, job, entry):
        assert job.epoch == self._run.job.epoch, "a master that was replaced wrote to the ledger"
        self._pieces.append(entry)
        for batch in read_batches(self._pieces):
            self._pieces = []
            self._names.difference_update(batch.revoked)
            for old, new in batch.renamed:
                if new == WITHHELD:
                    self._names.discard(old)
                elif old == WITHHELD and new not in batch.revoked:
                    self._name(new)
                elif old in self._names:
                    self._names.remove(old)
                    self._name(new)
            for unit in batch.units:
                assert not unit.revived or self.redoing, "a done task ran again"
                assert all(task < FAR for task, _ in unit.redone), "an attempt was revived"
                for number, extent in enumerate(unit.extents, unit.first_extent):
                    self.live[number] = self._by_pack[extent.pack][number] = extent
                    if not self.copies(extent) and extent in self._harmed:
                        self.destroyed.add(extent)
                for name in filter(None, unit.fingerprints):
                    self._name(name)
            for number in batch.freed:
                if extent := self.live.pop(number, None):
                    del self._by_pack[extent.pack][number]
            if batch.varying:  # The job stops, and says that these are done anew.
                assert self.redoing, "a steady task is distrusted"
                self._execution_of.clear()
                self._call_of.clear()

    def _name(self, name):
        assert name not in self._names, "two live records have one fingerprint"
        self._names.add(name)

    def finished(self, run):
        values, calls = run.expected_values, run.program.calls
        wanted = [t for t, c in calls.items() if values[t] == t or (c.prints and not values[t])]
        assert [report.ticket for report in run.reports] == wanted, "reports are out of order"
        for report in run.reports:
            call = calls[report.ticket]
            assert report.kind == call.kind, "a report has the master's number for its kind"
            expected = files.tagged(programs.report(call), call, self.contents[report.ticket])
            is_right = report.data == expected or (report.crash and report.failed)
            assert is_right or (files.written_by(call) and programs.report(call) in report.data)

    def settled(self, run):
        """The scouts have been dismissed, and nothing of theirs is left."""
        graph, attempts = run.master.graph, run.master.ahead.attempts
        assert not (attempts.by_row or attempts.by_place or attempts.bound or attempts.doomed)
        assert not (attempts.window_bytes or attempts.stored_bytes or attempts.finished)
        assert not any(graph.unfinished) and not graph.ready_count and not run.scouts
        if graph.far_count > FAR:
            far = slice(FAR, graph.tasks.ticket[graph.far_count])
            assert not any(graph.versions.references[far]), "an attempt's version is kept"
            assert not any(graph.versions.extent[far]), "an attempt's extent is kept"
        assert not any(graph.blobs.references[FAR:]), "a scout's blob is kept"
        for extent in self.live.values():
            assert self.copies(extent) >= 2 or (self.data_destroyed and not self.copies(extent))

    def inspect(self, master):
        pass
