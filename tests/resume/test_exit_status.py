"""Status 0 means that the job has finished. Any other leaves it to be resumed."""

import gzip
import os

import pytest

from tests.support.commands import TESSEL, Command
from tests.support.scripts import PYTHON, SCRIPT, write_files

DEPOSIT = """
import os, sys
import tessel

@tessel.task
def deposit(path: tessel.ReadWriteFile):
    balance = int(open(path).read())
    with open(path, "w") as file:
        file.write(str(balance + 1))
    print("deposited")

deposit("balance")
"""


def run_twice(runner, folder, source):
    """Return the statuses, and how many updates the two runs have left."""
    write_files(folder, {SCRIPT: source, "balance": "0"})
    statuses = [runner.run(folder).status for _ in range(2)]
    return *statuses, int((folder / "balance").read_text())


@pytest.mark.parametrize(
    ("ending", "status"),
    [
        ("sys.exit(3)", 3),
        ("sys.exit('Aborted!')", 1),
        ("sys.exit(256)", 0),
        ("tessel.sync(tessel.task(lambda: sys.exit(0))())", 0),
        ("os._exit(0)", 0),
        ("os.execvp('true', ['true'])", 0),
    ],
)
def test_only_status_0_finishes_the_job(ending, status, cluster, tmp_path):
    updates = 1 if status else 2
    assert run_twice(cluster.runner, tmp_path, DEPOSIT + ending) == (status, status, updates)


@pytest.mark.parametrize("status", [0, 3])
def test_the_same_if_the_import_is_in_the_last_statement(status, tmp_path):
    body = "\n    ".join(DEPOSIT.splitlines())
    source = f"def main():{body}\n    sys.exit({status})\nmain()\n"
    assert run_twice(PYTHON, tmp_path, source) == (status, status, 1 if status else 2)


@pytest.mark.parametrize("status", [0, 3])
def test_the_same_under_a_tracer(status, tmp_path):
    caught = "try:\n    sys.exit(1)\nexcept SystemExit as exit:\n    exit.code\n"
    ending = f"sys.exit({status})" if status else ""
    source = "import sys\nsys.settrace(lambda *_: None)\n" + DEPOSIT + caught + ending
    assert run_twice(PYTHON, tmp_path, source) == (status, status, 1 if status else 2)


@pytest.mark.parametrize("status", [0, 3])
@pytest.mark.parametrize("ending", ["raise SystemExit({})", "exit({})", "leave({})"])
def test_the_same_for_any_exit_under_a_tracer(ending, status, tmp_path):
    start = "import sys\nfrom sys import exit as leave\nsys.settrace(lambda *_: None)\n"
    source = start + DEPOSIT + ending.format(status)
    assert run_twice(PYTHON, tmp_path, source) == (status, status, 1 if status else 2)


def test_a_thread_cannot_end_an_unfinished_job_with_status_0(cluster, tmp_path):
    ending = (
        "tessel.barrier()\nimport threading\nthreading.Thread(target=os._exit, args=[0]).start()"
    )
    assert run_twice(cluster.runner, tmp_path, DEPOSIT + ending) == (1, 1, 1)


def test_ctrl_c_that_becomes_an_exit_waits_for_no_task(cluster, tmp_path):
    source = """
        import sys, threading, tessel
        try:
            endless = tessel.task(lambda: threading.Event().wait())()
            open("called", "w").close()
            tessel.sync(endless)
        except KeyboardInterrupt:
            sys.exit(7)
    """
    write_files(tmp_path, {SCRIPT: source})
    with cluster.runner.start(tmp_path) as running:
        running.wait_for((tmp_path / "called").exists, "the call")
        running.interrupt()
        assert running.wait() == 7


def test_output_that_cannot_be_written_leaves_the_job_to_resume(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: DEPOSIT, "balance": "0"})
    words = TESSEL, "run", "--cluster", cluster.folder, SCRIPT
    with Command(["sh", "-c", '"$@" > /dev/full', "sh", *words], folder=tmp_path) as command:
        assert command.wait() != 0
        assert "No space left" in command.stderr
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "deposited\n")
    assert (tmp_path / "balance").read_text() == "1"


def test_a_report_that_cannot_be_written_does_not_fail_a_finished_job(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: DEPOSIT, "balance": "0"})
    outcome = cluster.runner.run(tmp_path, options=["--report", "/dev/full"])
    assert outcome.status == 0 and "cannot write /dev/full" in outcome.stderr, str(outcome)


def test_a_task_may_name_a_function_that_ends_the_process(cluster, tmp_path):
    source = """
        import tessel
        from os import _exit, execv
        print(tessel.task(lambda: (_exit.__name__, execv.__name__))())
    """
    write_files(tmp_path, {SCRIPT: source})
    assert cluster.runner.run(tmp_path).stdout == "('_exit', 'execv')\n"


def test_a_child_of_multiprocessing_waits_for_its_tasks(tmp_path):
    source = """
        import multiprocessing, tessel

        @tessel.task
        def save(path: tessel.WriteFile):
            open(path, "w").close()

        def run():
            save("saved")

        if __name__ == "__main__":
            child = multiprocessing.get_context("forkserver").Process(target=run)
            child.start()
            child.join()
            print(child.exitcode)
    """
    write_files(tmp_path, {SCRIPT: source})
    outcome = PYTHON.run(tmp_path, env={"TMPDIR": "/tmp"})  # A socket's path must be short.
    assert outcome.stdout == "0\n" and os.path.isfile(tmp_path / "saved"), str(outcome)


def test_a_fork_does_not_swallow_a_failure(cluster, tmp_path):
    source = """
        import os, tessel

        def count():
            return len(checks)

        try:
            checks = [tessel.task(lambda n: 1 / n)(n) for n in range(2)]
            if not os.fork():
                os._exit(0)
            os.wait()
        except ZeroDivisionError:
            raise SystemExit(1)
        tessel.barrier()
        print(count())
    """
    write_files(tmp_path, {SCRIPT: source})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (1, ""), str(outcome)


def test_a_closed_file_does_not_keep_others_from_being_closed(cluster, tmp_path):
    source = """
        import gzip, tessel
        results = gzip.open("results.gz", "wb")

        def record(data, file=results):
            file.write(data)

        with gzip.open("other.gz", "wb") as other:
            record(tessel.sync(tessel.task(bytes)(3)))
    """
    write_files(tmp_path, {SCRIPT: source})
    outcome = cluster.runner.run(tmp_path)
    assert "Traceback" not in outcome.stderr
    assert gzip.decompress(outcome.files["results.gz"][1]) == bytes(3)
