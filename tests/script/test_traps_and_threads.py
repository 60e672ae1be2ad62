"""No thread finds an array without its trap while its memory is out of date."""

import pytest

from tests.support.scripts import write_files

# A profiler stands in for the other thread, which could run wherever that does.
SCRIPT = """
    import ctypes, sys
    import numpy as np
    from tessel import ReadWrite, sync, task
    from tessel.objects.renaming.memory import Region

    @task
    def step(field: ReadWrite[np.ndarray]):
        field += 1

    def look(*_):
        if kind.value == id(np.ndarray) and memory.tolist() != [[2, 2], [1, 1]]:
            stale.append(memory.tolist())

    grid, stale = np.zeros((2, 2)), []
    memory, kind = Region(grid).window, ctypes.c_void_p.from_address(id(grid) + 8)
    {calls}
    sys.setprofile(look)
    row, shape = grid[1], grid.shape
    sync(row)
    sync(grid)
    sys.setprofile(None)
    print(len(stale), grid.tolist())
"""


@pytest.mark.parametrize(
    "calls", ["step(grid), step(grid[0])", "[step(grid[m]) for m in (0, 0, 1)]"]
)
def test_array_is_trapped_until_it_is_filled(calls, cluster, tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT.format(calls=calls)})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "0 [[2.0, 2.0], [1.0, 1.0]]\n"), str(outcome)
