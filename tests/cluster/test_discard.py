"""`tessel discard` gives up the undo log of the job that it names, and no other."""

from tests.cluster.test_forgotten_jobs import COUNTER
from tests.support.commands import TESSEL, Command
from tests.support.scripts import EMBEDDED, SCRIPT, write_files


class Study:
    def __init__(self, folder):
        self.work, self.env = folder / "work", {"TESSEL_HOME": str(folder / "home")}
        write_files(self.work, {SCRIPT: COUNTER, "state": b""})

    def stop(self, runner):
        assert "stop here" in runner.run(self.work, env=self.env).stderr

    def discard(self):
        with Command([TESSEL, "discard", "--all"], env=self.env) as command:
            assert command.wait() == 0 and "Discarded" in command.stdout, str(command)

    def finish(self, runner):
        (self.work / "go").touch()
        outcome = runner.run(self.work, env=self.env)
        assert outcome.status == 0, str(outcome)
        return (self.work / "state").read_text()


def test_the_log_stays_with_a_later_job_on_another_cluster(cluster, tmp_path):
    study = Study(tmp_path)
    study.stop(EMBEDDED), study.stop(cluster.runner)
    study.discard()
    assert study.finish(cluster.runner) == "x"


def test_the_log_is_found_in_a_renamed_folder(tmp_path):
    study = Study(tmp_path)
    study.stop(EMBEDDED)
    study.work = study.work.rename(tmp_path / "renamed")
    study.discard()
    assert study.finish(EMBEDDED) == "xx"
