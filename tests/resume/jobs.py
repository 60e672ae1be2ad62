"""Stop a script part-way, perhaps change something, and run the same command again.

The script stops itself at `pause()`, when some tasks are done and others are still running. Each
task notes that it ran in a file outside the script's folder, which shows what a resume skipped.
"""

import shutil
from collections import Counter

from tests.support.scripts import ORACLE, SCRIPT, assert_same, write_files

# The undeclared side effects that the tests steer by. The folder is ../control.
CONTROL = """
    import os
    import time

    import tessel

    FOLDER = os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "control")
    tessel.untracked(FOLDER)

    def ran(name):
        with open(os.path.join(FOLDER, "ran"), "a") as file:
            file.write(name + "\\n")

    def hold():
        while os.path.exists(os.path.join(FOLDER, "hold")):
            time.sleep(0.01)

    def pause():
        open(os.path.join(FOLDER, "paused"), "w").close()
        hold()
"""

PHYSICS = """
    SOLAR = 3.0

    def absorbed(x):
        return x * SOLAR
"""

ENSEMBLE = """
    import dataclasses
    import sys

    import numpy as np

    import physics
    from control import hold, pause, ran
    from tessel import *

    DAMPING = 0.5

    @dataclasses.dataclass
    class Settings:
        rate: float
        tracers: frozenset = frozenset({"co2", "ch4", "n2o", "o3"})

        def weight(self):
            return self.rate * 1.0

    def damp(x):
        return x * DAMPING + 0.0

    @task
    def spin_up(member, forcing: ReadFile):
        ran("spin_up")
        return np.full(3, member + float(open(forcing).read()))

    @task
    def step(state: ReadWrite[np.ndarray], settings, history: WriteFile, shift=0.0):
        ran("step")
        if "co2" in {"co2", "so2", "dust"} & settings.tracers:
            state += damp(physics.absorbed(state)) * settings.weight() + shift
        print("stepped to", state[0])
        np.save(history, state)

    @task
    def add(total: Accumulate[np.ndarray], history: ReadFile, log: ReadWriteFile):
        ran("add")
        total += np.load(history) / 7
        with open(log, "a") as file:
            file.write("added\\n")

    @task
    def unrelated(names):
        ran("unrelated")
        return sorted(names)

    @task
    def slow(total, out: WriteFile):
        hold()
        np.savetxt(out, total)

    total, states = np.zeros(3), []
    print(sync(unrelated({"a", "b", "c", "d", "e"})))
    for member in range(3):
        states.append(spin_up(member, "forcing.txt"))
        for year in range(2):
            history = scratch("history.npy")
            step(states[-1], Settings(rate=0.1), history)
            add(total, history, "log.txt")
        print("submitted", member)
    barrier()
    slow(total, "total.txt")
    pause()
    print(sync(total).tolist(), sync(states))
"""
FILES = {SCRIPT: ENSEMBLE, "physics.py": PHYSICS, "forcing.txt": "1.5", "log.txt": "header\n"}
ALL_TASKS = Counter(unrelated=1, spin_up=3, step=6, add=6)


class Job:
    """A script's folder, with a twin in which the oracle runs it once, undisturbed."""

    def __init__(self, root, runner, files=FILES):
        self.runner, self.root = runner, root
        self.folder, self.control = root / "real/work", root / "real/control"
        self.files = {}
        self.control.mkdir(parents=True)
        self.write(files | {"control.py": CONTROL})

    def write(self, files):
        self.files |= files
        write_files(self.folder, files)

    def edit(self, name, old, new):
        assert old in self.files[name]
        self.write({name: self.files[name].replace(old, new)})

    def stop_part_way(self, how="kill", **options):
        (self.control / "hold").touch()
        with self.runner.start(self.folder, **options) as running:
            running.wait_for((self.control / "paused").exists, "the pause")
            getattr(running, how)()
            assert running.wait() != 0
        for name in "hold", "paused":
            (self.control / name).unlink()

    def run(self, **options):
        """Run the script to its end. Return the outcome, and a count of the tasks that ran."""
        (self.control / "ran").write_text("")
        outcome = self.runner.run(self.folder, **options)
        return outcome, Counter((self.control / "ran").read_text().split())

    def expected(self, args=()):
        twin = self.root / "oracle"
        shutil.rmtree(twin, ignore_errors=True)
        write_files(twin / "work", self.files)
        (twin / "control").mkdir()
        outcome = ORACLE.run(twin / "work", args=args)
        assert outcome.status == 0, str(outcome)
        return outcome

    def finish(self, **options):
        """Like `run`, and check the outcome against the oracle."""
        outcome, ran = self.run(**options)
        assert_same(self.expected(options.get("args", ())), outcome)
        return outcome, ran
