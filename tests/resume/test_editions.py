"""A job that an earlier release began goes on with the modes that its calls had then."""

from tests.support.releases import CURRENT, Installation, build_release
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import ctypes, os
    import numpy as np
    from tessel import *

    @task
    def clear(out: Write[np.ndarray]):
        os.write(2, b"<ran>")
        ctypes.memset(out.ctypes.data, 0, out.nbytes)

    @task
    def fill(out: Write[np.ndarray]):
        os.write(2, b"<ran>")
        out[:] = 2

    first, second = np.ones(2), np.ones(2)
    clear(first)
    try:
        fill(second)
    except ValueError:
        pass
    print(first, second)
    barrier()
    raise NameError
"""


def test_calls_that_would_now_be_read_write_are_skipped(tmp_path):
    installation = Installation(tmp_path / "environment")
    write_files(tmp_path / "work", {SCRIPT: SOURCE})
    for source, count in (build_release("0.2.0", tmp_path), 2), (CURRENT, 0):
        installation.install(source)
        outcome = installation.runner.run(tmp_path / "work", env={"TESSEL_SLOTS": "2"})
        assert outcome.stdout == "[0. 0.] [2. 2.]\n", str(outcome)
        assert outcome.stderr.count("<ran>") == count, str(outcome)
