"""A later task's undeclared write does not reach the disk as a failed run goes back."""

from tests.support.scripts import write_files

SCRIPT = """
    import os, time
    from pathlib import Path
    import tessel
    from tessel.paths.ahead import Ahead
    from tessel.script.retirement.retirer import Retirer

    WAITING, BACK = (tessel.untracked(os.path.abspath(name)) for name in ("waiting", "back"))

    def wait_for(is_so):
        while not is_so():
            time.sleep(0.01)

    def before_waiting(self, version, is_fetch, plain=Retirer.before_waiting):
        plain(self, version, is_fetch)
        global is_retiring
        is_retiring = self._thread.is_alive
        Path(WAITING).touch()

    def go_back(self, ticket, plain=Ahead.go_back):
        kept = plain(self, ticket)
        Path(BACK).touch()
        wait_for(lambda: "late" in Path("log").read_text() or not is_retiring())
        return kept

    @tessel.task
    def fail():
        wait_for(lambda: os.path.exists(WAITING))
        raise ValueError("diverged")

    @tessel.task(timeout=600)  # It gets a unit of its own.
    def append(row, gate="/"):
        wait_for(lambda: os.path.exists(gate))
        with open("log", "a") as log:
            log.write(row)

    @tessel.task
    def save(path: tessel.WriteFile):
        Path(path).touch()

    append("first")
    tessel.barrier()
    fail()
    append("second")
    Retirer.before_waiting, Ahead.go_back = before_waiting, go_back
    Path("log").read_text()  # This waits past the failure.
    append("late", BACK)
    save("data")
    tessel.sync("data")
"""


def test_no_row_is_added_after_the_files_have_gone_back(cluster, tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status == 1 and "diverged" in outcome.stderr, str(outcome)
    assert (tmp_path / "log").read_text() == "first"
