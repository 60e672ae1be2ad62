"""When garbage is collected decides no fingerprint, and not whether a call waits."""

import numpy as np
import pytest

from tests.support.scripts import write_files

SCRIPT = """
    import gc, os, sys, traceback
    import numpy as np
    import tessel

    class Model:
        def __init__(self):
            self.trail, self.field = [], np.zeros(4)

    @tessel.task
    def evolve(state: tessel.ReadWrite):
        os.write(2, b"<ran>")

    def litter(*things):
        cycle = [things]
        cycle.append(cycle)

    gc.set_threshold(int(sys.stdin.read()))
    states = []
    for member in range({members}):
        states.append(state := {make})
        {meddle}
        evolve(state)
        evolve(state)
    tessel.barrier()
    os._exit(9)
"""
KINDS = {
    "nothing": (1500, "Model()", "pass"),
    "a dead iterator": (20, "[member]", "litter(iter(state))"),
    "a dead method": (20, "{'n': member}", "litter(state.get)"),
    "a dead __dict__": (20, "Model()", "litter(vars(state))"),
    "a dead memory view": (20, "np.zeros(3)", "litter(memoryview(state))"),
    "a dead buffer": (20, "np.frombuffer(bytearray(8))", "litter(state.base.obj)"),
}


@pytest.mark.parametrize("kind", KINDS)
def test_a_resume_runs_nothing_again(kind, cluster, tmp_path):
    members, make, meddle = KINDS[kind]
    script = SCRIPT.format(members=members, make=make, meddle=meddle)
    write_files(tmp_path, {"script.py": script})
    runs = [cluster.runner.run(tmp_path, stdin=threshold) for threshold in ("100", "1", "100000")]
    assert [run.status for run in runs] == [9] * 3, runs
    assert [run.stderr.count("<ran>") for run in runs] == [2 * members, 0, 0]


PADDED = """
    import os, sys
    import numpy as np
    import tessel

    @tessel.task
    def total(value):
        os.write(2, b"<ran>")
        return np.sum(value)

    junk = int(sys.stdin.read())
    for cls in np.longdouble, np.clongdouble:
        small, large = np.ones(2, cls) / 3, np.ones(400, cls) / 3
        for array in small, large:
            array.view(np.uint8).reshape(-1, 16)[:, 10:] = junk
        for value in small, large, large[::2], [small], small[0], [large[0]]:
            assert total(value) == np.sum(value)
    tessel.barrier()
    os._exit(9)
"""


@pytest.mark.skipif(np.finfo(np.longdouble).nmant != 63, reason="only x87's numbers have padding")
def test_nor_does_the_padding_of_a_long_double(cluster, tmp_path):
    write_files(tmp_path, {"script.py": PADDED})
    runs = [cluster.runner.run(tmp_path, stdin=junk) for junk in "12"]
    assert [(run.status, run.stderr.count("<ran>")) for run in runs] == [(9, 12), (9, 0)], runs
