"""Members' folders lie side by side, with the same inputs. None is a copy of a stopped job."""

from tests.support.scripts import SCRIPT, write_files
from tests.support.stores import await_seals

SOURCE = """
    import os, tessel

    @tessel.task
    def step(path: tessel.WriteFile, mode):
        open(path, mode).close()

    step("state", "a" if os.getcwd().endswith("first") else "w")
"""


def test_a_job_that_stopped_with_no_update_hinders_no_other(cluster, tmp_path):
    for name, status in ("first", 1), ("second", 0):
        write_files(tmp_path / name, {SCRIPT: SOURCE, "state": "old"})
        outcome = cluster.runner.run(tmp_path / name)
        assert outcome.status == status, str(outcome)
        await_seals(tmp_path / name)
