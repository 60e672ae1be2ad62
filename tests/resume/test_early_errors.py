"""A resumed run that fails before it has caught up costs no done task its record."""

import numpy as np
import pytest

from tests.resume.jobs import Job
from tests.support.scripts import SCRIPT

PRELUDE = """
    import os, numpy as np
    from control import FOLDER, pause, ran
    from tessel import *

    def noise():
        return np.random.default_rng({seed}).random(20_000)

    @task
    def leg(restart: ReadWriteFile):
        ran("leg")
        np.save(restart, np.load(restart) + noise())

    @task
    def member(total: Accumulate):
        ran("member")
        total += noise()

    @task
    def note(path: WriteFile):
        open(path, "w").write("begun")

    total = np.zeros(20_000)
    np.save("restart.npy", total)
    note("note.txt")
    for number in range(20):
        if number == 10 and os.path.exists(FOLDER + "/unmounted"):
            raise FileNotFoundError("no forcing")
        {call}
    with open(FOLDER + "/seen", "a") as seen:
        print(sync(total).sum(), np.load("restart.npy").sum(), file=seen)
    barrier()
    pause()
"""


def fail_early(cluster, tmp_path, call, seed):
    job = Job(tmp_path, cluster.runner, {SCRIPT: PRELUDE.format(call=call, seed=seed)})
    job.stop_part_way()
    (job.control / "unmounted").touch()
    outcome, _ = job.run()
    assert outcome.stderr.count("FileNotFoundError: no forcing") == 1, str(outcome)
    assert outcome.status == 1 and (job.folder / "note.txt").read_text() == "begun"
    (job.control / "unmounted").unlink()
    return job


@pytest.mark.parametrize("call", ["leg('restart.npy')", "member(total)"])
def test_random_results_stay(call, cluster, tmp_path):
    job = fail_early(cluster, tmp_path, call, None)
    outcome, ran = job.run()
    assert outcome.status == 0 and not ran, str(outcome)
    first, last = (job.control / "seen").read_text().splitlines()
    assert first == last


def test_a_file_that_can_be_made_again_is_left_as_at_the_error(cluster, tmp_path):
    job = fail_early(cluster, tmp_path, "leg('restart.npy')", 0)
    assert np.allclose(
        np.load(job.folder / "restart.npy"), 10 * np.random.default_rng(0).random(20_000)
    )
