"""A pointer into a written array is found, whatever arrays the line was given before."""

import pytest

from tests.support.scripts import write_files

SCRIPT = """
    import ctypes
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
    "getattr(state, 'fl' + 'at')": "next(pointer)",
    "np.from_dlpack(state)": "pointer[0]",
    "np.array([state.ctypes.data])": "ctypes.c_double.from_address(int(pointer[0])).value",
    "state[1:].data": "pointer[0]",
    "state[1:].max": "pointer()",
    "np.broadcast(state, 1)": "next(pointer)[0]",
    "max(0, state.ctypes.data)": "ctypes.c_double.from_address(pointer).value",
}


@pytest.mark.parametrize("pointer", POINTERS)
def test_it_sees_the_write(pointer, cluster, tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT.format(pointer, POINTERS[pointer])})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "1.0\n"), str(outcome)


OWNED = """
    import types
    import tessel

    class Settings:
        pass

    @tessel.task
    def bump(table: tessel.ReadWrite[dict]):
        table["x"] += 1

    first = {{"x": 0}}
    names = [first] * 40
    for late in False, True:
        table = first
        if late:
            {}
        bump(table)
    print(owner.x)
"""
OWNERS = [
    "owner = types.SimpleNamespace(x=0); table = vars(owner)",
    "owner = Settings(); owner.x = 0; table = getattr(owner, '__di' + 'ct__')",
    "owner = Settings(); owner.__dict__ = table = {'x': 0}",
    "owner = lambda: 0; owner.x = 0; table = vars(owner)",
]


@pytest.mark.parametrize("owner", OWNERS)
def test_an_object_sees_a_write_to_its_dict(owner, cluster, tmp_path):
    write_files(tmp_path, {"script.py": OWNED.format(owner)})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "1\n"), str(outcome)
