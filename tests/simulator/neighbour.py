"""Another user's job, which shares the nodes and the heads and must keep the same promises."""

from tests.simulator import program as programs
from tests.simulator.checker import Checker
from tests.simulator.masters import Run


class Neighbour:
    """The world, as that job sees it."""

    user = "neighbour"

    def __init__(self, world):
        self._world = world
        self.checker = Checker(self)
        self.program = programs.generate(world.random, 60, 8)
        self.program.varies = False
        self.run = Run(self, self.program)
        world.checkers.append(self.checker)

    def __getattr__(self, name):
        return getattr(self._world, name)

    def finish(self, deadline):
        for _ in range(3):
            if not self.run.alive:
                self.run = Run(self, self.program)
            self.clock.run_until(lambda: self.run.finished or not self.run.alive, deadline)
        assert self.run.finished, f"the second job does not finish: {self.run.error}"
        self.checker.finished(self.run)
        self.run.kill()
        self.checkers.remove(self.checker)
        for node in self.nodes.values():
            node.node.on_finished([self.run.job.id])
