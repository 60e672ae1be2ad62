"""`tessel fetch` does not pass the last run's file off as this one's."""

import pytest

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


REWRITES = """
    from control import hold
    from tessel import *

    @task
    def draft(out: WriteFile):
        with open(out, "w") as file:
            file.write("old")

    @task
    def slow(out: WriteFile):
        hold()
        open(out, "w").close()

    @task
    def analyse():
        with open("result.txt", "w") as file:
            file.write("new" * SIZE)

    draft("other.txt")
    draft("result.txt")
    sync("result.txt")
    slow("slow.txt")
    analyse()
    barrier()
"""


@pytest.mark.parametrize("size", [1, 1_000_000])
def test_so_is_one_that_a_later_task_has_rewritten_undeclared(tmp_path, size):
    job = Job(tmp_path, EMBEDDED, {SCRIPT: REWRITES.replace("SIZE", str(size))})
    (job.control / "hold").touch()

    def fetch(name):
        return ended(Command([TESSEL, "fetch", SCRIPT, name, "-"], folder=job.folder))

    with job.runner.start(job.folder, env={"TESSEL_SLOTS": "4"}) as script:
        script.wait_for(lambda: "analyse" in fetch("result.txt")[2], "the refusal")
        assert fetch("other.txt")[:2] == (0, "old")
        (job.control / "hold").unlink()
        assert script.wait() == 0, str(script)
