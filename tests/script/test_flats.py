"""A pointer into a written array is found, whatever arrays the line was given before."""

import pytest

from tests.support.scripts import write_files

SCRIPT = """
    import numpy as np
    import tessel

    @tessel.task
    def step(state: tessel.ReadWrite):
        state += 1

    first = np.zeros(2)
    names = [first] * 5
    step(first[:1])
    for late in False, True:
        state = np.zeros(2) if late else first
        pointer = {} if late else None
        step(state)
    print({})
"""
POINTERS = {
    "state.flat": "pointer[0]",
    "np.ndenumerate(state)": "next(pointer)[1]",
    "memoryview(state)": "pointer[0]",
}


@pytest.mark.parametrize("pointer", POINTERS)
def test_it_sees_the_write(pointer, cluster, tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT.format(pointer, POINTERS[pointer])})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "1.0\n"), str(outcome)
