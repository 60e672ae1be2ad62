"""`tessel follow` and `tessel fetch`."""

import pytest
from msgspec.msgpack import decode

from tessel.node.tails import Tails
from tessel.protocol.peeks import Tail, Written
from tests.resume.jobs import Job
from tests.support.commands import TESSEL, Command
from tests.support.scripts import EMBEDDED, SCRIPT, assert_same

STUDY = """
    import os
    import subprocess

    from control import hold, ran
    from tessel import *

    @task
    def slow(log: WriteFile):
        with open(log, "w", buffering=1) as file:
            file.write("day 1\\n")
            print("from Python", flush=True)
            subprocess.run(["echo", "from a program"])
            ran("slow")
            hold()
            file.write("day 2\\n" * 200_000)

    @task
    def quick(text, out: WriteFile):
        with open(out, "w") as file:
            file.write(text)

    @task
    def fill(folder: WriteDir):
        os.makedirs(folder, exist_ok=True)
        for name in "ab":
            with open(f"{folder}/{name}", "w") as file:
                file.write(name)

    slow("model.log")
    quick("large" * 500_000, "large.txt")
    fill("folder")
    quick("c", "folder/c")
    quick("small", "small.txt")
"""


@pytest.fixture(params=["embedded", "cluster"])
def running(request, tmp_path, cluster):
    """Yield the job, held in its first task, and a function that starts a command about it."""
    where = ["--cluster", cluster.folder] if request.param == "cluster" else []
    job = Job(tmp_path, cluster.runner if where else EMBEDDED, {SCRIPT: STUDY, "small.txt": "old"})
    (job.control / "hold").touch()

    def start(command, *words):
        return Command([TESSEL, command, *where, *words], folder=job.folder)

    with job.runner.start(job.folder, env={"TESSEL_SLOTS": "4"}) as script:
        script.wait_for((job.control / "ran").exists, "the slow task")
        yield job, script, start


def ended(command):
    with command:
        return command.wait(), command.stdout, command.stderr


def test_a_log_and_standard_output_are_followed_to_their_ends(running):
    job, script, start = running
    with start("follow", SCRIPT, "model.log") as log, start("follow", SCRIPT) as printed:
        log.wait_for(lambda: log.stdout == "day 1\n", "the first line")
        printed.wait_for(lambda: printed.stdout == "from Python\nfrom a program\n", "the text")
        status, _, complaint = ended(start("follow", SCRIPT, "other.log"))
        assert status == 1 and "called no task that writes it" in complaint
        (job.control / "hold").unlink()
        assert_same(job.expected(), script.finish())
        assert log.wait() == printed.wait() == 0
        # The job may end, and its nodes with it, before all of the last lines have been read.
        assert ("day 1\n" + "day 2\n" * 200_000).startswith(log.stdout)
        assert "model.log (node" in log.stderr


def test_finished_files_are_fetched_ahead_of_their_turn(running, tmp_path):
    job, script, start = running

    def fetch(*words):
        return ended(start("fetch", SCRIPT, *words))

    script.wait_for(lambda: fetch("small.txt", "-")[1] == "small", "the small file")
    script.wait_for(lambda: fetch("large.txt", tmp_path)[0] == 0, "the large file")
    script.wait_for(
        lambda: fetch("folder/c", "-")[1] == "c" and fetch("folder/a", "-")[1], "the folder"
    )
    assert fetch("folder", tmp_path / "copy")[0] == 0
    assert (tmp_path / "large.txt").read_text() == "large" * 500_000
    assert [file.read_text() for file in sorted(tmp_path.glob("copy/*"))] == ["a", "b", "c"]
    assert fetch("folder/b")[0] == 0
    (job.folder / "b.fetched").rename(tmp_path / "b")
    assert (tmp_path / "b").read_text() == "b"
    assert not (job.folder / "large.txt").exists()
    assert "slow (" in fetch("model.log")[2]
    assert "called no task that writes it" in fetch("folder/d")[2]
    assert "name another place" in fetch("small.txt", ".")[2]
    assert "no unfinished job matches" in ended(start("fetch", "never_run.py", "small.txt"))[2]
    (job.control / "hold").unlink()
    assert_same(job.expected(), script.finish())


def test_a_file_whose_call_may_run_again_is_fetched_with_a_word_of_that(tmp_path):
    source = (
        STUDY.partition('    slow("model.log")')[0]
        + """
    @task
    def model(out: WriteFile):
        subprocess.run(f"cat for''cing > {out}", shell=True)

    slow("model.log")
    model("doubtful")
    quick("text", "sure")
    """
    )
    job = Job(tmp_path, EMBEDDED, {SCRIPT: source, "forcing": "old"})
    (job.control / "hold").touch()

    def fetch(name):
        return ended(Command([TESSEL, "fetch", SCRIPT, name, "-"], folder=job.folder))

    with EMBEDDED.start(job.folder, env={"TESSEL_SLOTS": "4"}) as script:
        script.wait_for(lambda: fetch("doubtful")[1] and fetch("sure")[1], "both files")
        assert "may not be the final doubtful" in fetch("doubtful")[2]
        assert fetch("sure") == (0, "text", "")


@pytest.mark.parametrize("text", [b"new\n", b"a new and longer log\n"])
def test_a_file_that_is_written_anew_is_followed_from_its_start(text, tmp_path):
    (log := tmp_path / "job-a/0/files/log").parent.mkdir(parents=True)
    tails = Tails(tmp_path)

    def news():
        return decode(tails.answer(Tail(0, "job", b"/log")).data, type=list[Written])[0].data

    log.write_bytes(b"the old log\n")
    assert news() == b"the old log\n"
    log.write_bytes(text)
    assert (news(), news()) == (text, b"")
    tails.close()


def test_links_are_followed_and_a_full_folder_is_not_replaced(cluster, tmp_path):
    links = """
    @task
    def link(to, out: WriteFile):
        os.symlink(to, out)

    link("small.txt", "latest"), link("nowhere", "dangling")
    """
    job = Job(tmp_path, cluster.runner, {SCRIPT: STUDY + links})
    (job.control / "hold").touch()

    def fetch(*words):
        words = [TESSEL, "fetch", "--cluster", cluster.folder, SCRIPT, *words]
        while "as it is written" in (outcome := ended(Command(words, folder=job.folder)))[2]:
            pass
        return outcome

    with job.runner.start(job.folder) as script:
        script.wait_for(lambda: fetch("latest", tmp_path / "copy")[0] == 0, "the link")
        assert not (tmp_path / "copy").is_symlink() and (tmp_path / "copy").read_text() == "small"
        script.wait_for(lambda: f"no {job.folder}/nowhere" in fetch("dangling", "-")[2], "a word")
        assert fetch("folder", tmp_path)[0] == 0
        assert "remove it, or name another place" in fetch("folder", tmp_path)[2]
        assert "name a file in it" in fetch("folder", "-")[2]
        (job.control / "hold").unlink()
        assert script.wait() == 0
