"""Short coupled tasks on real processes, where they run in crews."""

import textwrap

import pytest

from tests.support.scripts import SEQUENTIAL, write_files

RING = """
    import time
    import numpy as np
    import tessel
    from tessel import ReadFile, ReadWrite, WriteFile, sync, task

    tessel.untracked({calls!r})

    def trouble(step, member):
        with open({calls!r}, "a") as calls:
            print(step, member, file=calls)
        time.sleep(0.001)
        if member == 1 and step == 150:
            {trouble}

    @task
    def advance(state: ReadWrite[np.ndarray], left, right: ReadFile, out: WriteFile, step, member):
        size = trouble(step, member) or 300
        with open(right) as file:
            state += left[:300].sum() % 7 + len(file.read())
        with open(out, "w") as file:
            file.write("x" * int(state[0] % 2000))
        if step % 100 == 0:
            print(step, member, state[0])
        return np.resize(state, size)

    states, edges = [np.arange(5000.0) + n for n in range(3)], [np.ones(300)] * 3
    for member in range(3):
        open(f"0-{{member}}", "w").close()
    for step in range(300):
        old, new = step % 2, 1 - step % 2
        edges = [
            advance(states[n], edges[n - 1], f"{{old}}-{{(n + 1) % 3}}", f"{{new}}-{{n}}", step, n)
            for n in range(3)
        ]
    print([float(state.sum()) for state in sync(states)])
"""

TROUBLES = {
    "none": "pass",
    "slow": "time.sleep(1.2)",
    "too-large-to-feed": "return 300_000",
    "raises": "raise ValueError('diverged')",
}


@pytest.mark.parametrize("trouble", TROUBLES)
def test_a_ring_gives_the_sequential_answer(cluster, tmp_path, trouble):
    outcomes = []
    for name, runner in ("plain", SEQUENTIAL), ("cluster", cluster.runner):
        folder = tmp_path / name
        source = RING.format(calls=str(folder / "calls"), trouble=TROUBLES[trouble])
        write_files(folder, {"script.py": textwrap.dedent(source)})
        outcomes.append(runner.run(folder))
    plain, real = outcomes
    assert (real.stdout, real.status) == (plain.stdout, plain.status), real
    if trouble == "raises":
        assert "diverged" in real.stderr
    else:
        calls = (folder / "calls").read_text().splitlines()
        assert len(calls) == len(set(calls)) == 900
