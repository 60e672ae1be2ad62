"""`tessel fetch` does not pass the last run's file off as this one's."""

from tests.insight.test_peeking import STUDY, ended
from tests.resume.jobs import Job
from tests.support.commands import TESSEL, Command
from tests.support.scripts import EMBEDDED, SCRIPT


def test_a_file_that_a_task_writes_undeclared_is_refused_until_its_turn(tmp_path):
    study = STUDY.replace("out: WriteFile", "out").replace("folder/c", "c")
    job = Job(tmp_path, EMBEDDED, {SCRIPT: study, "small.txt": "old"})
    (job.control / "hold").touch()
    with job.runner.start(job.folder, env={"TESSEL_SLOTS": "4"}) as script:
        script.wait_for((job.control / "ran").exists, "the slow task")

        def is_refused():
            words = [TESSEL, "fetch", SCRIPT, "small.txt", "-"]
            _, text, complaint = ended(Command(words, folder=job.folder))
            assert not text
            return "from before this run" in complaint

        script.wait_for(is_refused, "the refusal")
        (job.control / "hold").unlink()
        assert script.wait() == 0, str(script)
