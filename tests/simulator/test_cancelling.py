"""A cancel settles every call under faults, and leaves nothing wrong for the next run."""

from functools import partial

import pytest

from tessel.protocol import script
from tests.simulator.world import World, scaled_down


class Interrupted(World):
    """Its first runs cancel their calls, wait until those have settled, and end."""

    cancels_left, cancelled = 2, 0

    def start_run(self):
        super().start_run()
        if self.cancels_left:
            self.cancels_left -= 1
            self.run.after(self.random.expovariate(1), partial(self._cancel, self.run))

    def _cancel(self, run):
        graph = run.master.graph

        def end():
            if script.CANCELLED in graph.crashes.values():
                self.cancelled += 1
            assert not run.master.dispatcher.units or run.master.lineage.revived
            run.interrupt()
            yield bool

        if not run.finished:
            run.master.on_script(script.Cancel())
            run._awaited, run._script = lambda: graph.settled() == graph.count, end()


@pytest.mark.parametrize("coupled", [False, True])
def test_cancelled_calls_end_and_the_next_run_makes_them(coupled, tmp_path):
    cancelled = 0
    for seed in range(10):
        (folder := tmp_path / str(seed)).mkdir()
        with scaled_down(eager_crews=coupled):
            (world := Interrupted(seed, folder, coupled=coupled)).play()
        cancelled += world.cancelled
    assert cancelled >= 4
