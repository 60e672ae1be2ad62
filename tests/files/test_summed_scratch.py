"""A function that adds to a large sum is presumed not to give its scratch paths away."""

from tests.support.scripts import assert_same, run_with_oracle

SCRIPT = """
    import time, numpy as np, tessel
    from tessel import Accumulate, ReadFile, WriteFile

    @tessel.task
    def write(number, path: WriteFile):
        time.sleep(0.01)
        np.full(100, float(number)).tofile(path)

    @tessel.task
    def add(total: Accumulate[np.ndarray], path: ReadFile):
        total += np.tile(np.fromfile(path), 3000)
        return str(path)

    total, names = np.zeros(300_000), []
    for number in range(80):
        write(number, path := tessel.scratch("field"))
        names.append(add(total, path))
    del path
    print(tessel.sync(total)[-1], [np.fromfile(name)[0] for name in tessel.sync(names)])
"""


def test_one_that_does_still_leaves_the_files_for_the_script(cluster, tmp_path):
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {"script.py": SCRIPT}))
