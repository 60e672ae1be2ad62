"""One job's use of the disks does not stop another job."""

import json

from tests.promises.test_limits import cramped  # noqa: F401
from tests.support.commands import tessel, wait_until
from tests.support.scripts import write_files

HOG = """
    import numpy as np, tessel

    @tessel.task
    def make(number):
        return np.full(125_000, number)

    arrays = [make(number) for number in range(500)]
    tessel.barrier()
"""

MODEST = """
    import time
    from pathlib import Path
    import numpy as np, tessel

    @tessel.task
    def meet(folder, name, other):
        Path(folder, name).touch()
        while not Path(folder, other).exists():
            time.sleep(0.02)
        return np.full(25_000, ord(name))

    folder = tessel.untracked(str(Path.cwd()))
    print([int(a[0]) for a in tessel.sync([meet(folder, "a", "b"), meet(folder, "b", "a")])])
"""


def test_a_job_that_fills_the_disks_does_not_stop_another(cramped, testbed, tmp_path):  # noqa: F811
    def are_full():
        nodes = json.loads(tessel("status", "--cluster", testbed.cluster, "--json"))["nodes"]
        return sum(node["stored_bytes"] > 47e6 for node in nodes) >= 2  # Of 50.3e6 each.

    write_files(tmp_path / "hog", {"script.py": HOG})
    write_files(tmp_path / "modest", {"script.py": MODEST})
    with cramped.start(tmp_path / "hog"):
        wait_until(are_full, "full disks")
        modest = cramped.run(tmp_path / "modest")
    assert modest.stdout == "[97, 98]\n", str(modest)


def test_nor_does_one_that_has_stopped_for_lack_of_room(cramped, tmp_path):  # noqa: F811
    write_files(tmp_path / "hog", {"script.py": HOG})
    write_files(tmp_path / "modest", {"script.py": MODEST})
    hog = cramped.run(tmp_path / "hog")
    assert hog.status == 1 and "disks are full" in hog.stderr, str(hog)
    modest = cramped.run(tmp_path / "modest")
    assert modest.stdout == "[97, 98]\n", str(modest)
