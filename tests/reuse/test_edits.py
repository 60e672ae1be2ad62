"""What a run with `--reuse` skips after a clean finish, and what it does with the folder."""

import shutil
from collections import Counter
from contextlib import ExitStack

import pytest

from tests.resume.jobs import ALL_TASKS, FILES
from tests.reuse.days import Day
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

# The script's `add` appends to a file, and so would run every time.
ENSEMBLE = FILES | {
    SCRIPT: FILES[SCRIPT]
    .replace(", log: ReadWriteFile", "")
    .replace(', "log.txt"', "")
    .replace('with open(log, "a") as file:\n            file.write("added\\n")', "")
    .replace("range(3)", "range(int(sys.argv[1]))")
}

OUTPUTS = """
    import os
    import subprocess
    import tempfile

    from control import ran
    from tessel import *

    def put(path, text):
        os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
        with open(path, "w") as file:
            file.write(text)

    @task
    def build(source: ReadFile, program: WriteFile):
        ran("build")
        put(program, "#!/bin/sh\\necho " + open(source).read())
        os.chmod(program, 0o755)

    @task
    def model(program: ReadFile, days, folder: WriteDir, log: WriteFile):
        ran("model")
        for day in days:
            put(f"{folder}/{day}", subprocess.check_output([program], text=True))
        put(log, "done")

    @task
    def count(folder: ReadDir):
        ran("count")
        return sorted(os.listdir(folder))

    @task
    def append(path: ReadWriteFile):
        ran("append")
        with open(path, "a") as file:
            file.write("once more\\n")

    @task
    def undeclared(folder):
        ran("undeclared")
        put(folder + "/left", subprocess.check_output(["./tool"], text=True))

    build("source", "./program")
    model("./program", [1, 2], "out/days", "logs/model.log")
    print(count("out/days"))
    append("tasks.txt")
    with open("own.txt", "a") as file:
        file.write("once more\\n")
    with tempfile.TemporaryDirectory() as folder:
        undeclared(folder)
        barrier()
        print(open(folder + "/left").read())
"""


@pytest.mark.parametrize("where", ["embedded", "cluster"])
def test_an_edit_runs_only_what_it_touches(day, where, tmp_path):
    day = Day(tmp_path, EMBEDDED, ENSEMBLE) if where == "embedded" else day(ENSEMBLE)
    assert day.run("3") == ALL_TASKS
    day.edit(SCRIPT, '"submitted"', '"a new title"')
    assert not day.run("3") and not day.said
    assert day.run("5") == Counter(spin_up=2, step=4, add=4)
    assert "spin_up (" in day.said[0] and "step (" not in str(day.said)
    day.edit(SCRIPT, "total, states =", "print(unrelated('xy'))\n    total, states =")
    assert day.run("5") == Counter(unrelated=1)
    day.edit(SCRIPT, "rate=0.1", "rate=0.1 + (member == 1)")
    assert day.run("5") == Counter(step=2, add=2)
    day.edit(SCRIPT, "/ 7", "/ 9")
    assert day.run("5") == Counter(add=10)
    assert "add (" in day.said[0] and "its code" in day.said[0]
    day.write({"forcing.txt": "2.5"})
    assert day.run("2") == Counter(spin_up=2, step=4, add=4)

    [job] = day.jobs()
    assert (job["state"], job["name"]) == ("kept", f"{day.folder / SCRIPT} 2")
    assert job["stored_bytes"] > 0
    assert day.run("2", options=()) == day.called  # It neither uses them nor drops them.
    assert not day.run("2")
    assert day.run("2", options=["--reuse", "--fresh"]) == day.called
    day.command("discard", day.jobs()[0]["id"])
    assert not day.jobs()


def test_a_run_starts_from_the_folder_as_it_is(day):
    day = day({SCRIPT: OUTPUTS, "source": "one", "tasks.txt": "", "tool": "#!/bin/sh\necho a"})
    for folder in day.folders:
        (folder / "tool").chmod(0o755)
    assert day.run() == day.called
    assert day.run() == Counter(append=1)
    for folder in day.folders:
        shutil.rmtree(folder / "out")
        shutil.rmtree(folder / "logs")
        (folder / "program").unlink()
    assert day.run() == Counter(append=1)
    day.write({"source": "two", "tool": "#!/bin/sh\necho b"})
    assert day.run() == day.called
    assert day.run() == Counter(append=1)
    day.edit(SCRIPT, "[1, 2]", "[3]")  # The old days stay, and are counted.
    assert day.run() == Counter(append=1, model=1, count=1)
    day.edit(SCRIPT, "[3]", "[1, 2]")  # Its record lacks day 3.
    assert day.run() == Counter(append=1, model=1, count=1)
    day.write({"out/days/mine": ""})
    assert day.run() == Counter(append=1, model=1, count=1)
    assert day.run() == Counter(append=1)


def test_a_killed_run_resumes_from_the_files_that_the_last_finish_left(day):
    script = OUTPUTS.replace("import ran", "import pause, ran") + "    pause()\n"
    day = day({SCRIPT: script, "source": "one", "tasks.txt": "", "tool": "#!/bin/sh\necho a"})
    for folder in day.folders:
        (folder / "tool").chmod(0o755)
    day.run()
    for _ in range(2):
        (day.control / "paused").unlink()
        (day.control / "hold").touch()
        with day.runner.start(day.folder, options=["--reuse"]) as running:
            running.wait_for((day.control / "paused").exists, "the pause")
            running.kill()
        (day.control / "hold").unlink()
        assert not day.run()


def test_an_upgraded_package_or_installed_program_runs_everything_again(day, tmp_path):
    script = f"""
        import subprocess

        from control import ran
        from tessel import task

        @task
        def model():
            ran("model")
            return subprocess.check_output(["{tmp_path}/base/bin/model"])

        print(model())
    """
    day, env = day({SCRIPT: script}), {"PYTHONUSERBASE": str(tmp_path / "base")}
    env["PYTHONPATH"] = str(packages := tmp_path / "site-packages")

    def install(text):
        write_files(tmp_path, {"base/bin/model": f"#!/bin/sh\necho {text}"})
        (tmp_path / "base/bin/model").chmod(0o755)

    install("first")
    packages.mkdir()
    assert day.run(env=env)
    (packages / "ocean-1.0.dist-info").mkdir()
    assert not day.run(env=env)
    (packages / "ocean-1.0.dist-info").rename(packages / "ocean-1.1.dist-info")
    assert day.run(env=env) and "package:ocean" in day.said[0]
    install("second")
    assert day.run(env=env) and "program:model" in day.said[0]


def test_runs_with_other_arguments_at_once_do_not_take_each_other_over(day):
    script = """
        import sys

        from control import pause, ran
        from tessel import sync, task

        @task
        def square(x):
            ran("square")
            return x * x

        print(sync(square(int(sys.argv[1]))))
        pause()
    """
    day = day({SCRIPT: script})
    day.run("1")
    (day.control / "hold").touch()
    with ExitStack() as stack:
        starts = (day.runner.start(day.folder, args=[x], options=["--reuse"]) for x in "234")
        runs = list(map(stack.enter_context, starts))
        runs[0].wait_for(lambda: [j["state"] for j in day.jobs()] == ["running"] * 3, "three jobs")
        (day.control / "hold").unlink()
        assert [(run.wait(), run.stdout) for run in runs] == [(0, "4\n"), (0, "9\n"), (0, "16\n")]
    assert not day.run("3")


def test_a_remark_does_not_repeat_calls_that_start_a_library(tmp_path):
    script = """import tessel, zarr
@tessel.task
def member(store: tessel.WriteDir):
    zarr.open_array(store, mode="w", shape=(4,), dtype="f8")[:] = 1
member("m.zarr")
"""
    for text in script, f"{script}# A remark.\n":
        write_files(tmp_path, {SCRIPT: text})
        outcome = EMBEDDED.run(tmp_path, options=["--reuse"])
    assert outcome.report["skipped"] == 1, str(outcome)
