"""A later run ends a script that is still alive, which so leaves that run's files alone."""

import contextlib
import signal
import subprocess

import psutil
import pytest

from tests.cluster.heads import is_alive
from tests.promises.testbed import send
from tests.support.commands import wait_until
from tests.support.scripts import read_files, write_files

SCRIPT = """
    import os, sys, threading, time
    from pathlib import Path
    import psutil
    import tessel

    @tessel.task
    def save(path: tessel.WriteFile):
        Path(path).write_text("new")

    flag = Path(tessel.untracked("../paused"))  # Later, this could wait for the paused master.
    save("first.txt")
    tessel.barrier()
    paused = psutil.Process().children() if sys.stdin.read() else []
    for child in paused:  # So that the master cannot yet tell it of the takeover.
        child.suspend()
    if paused:
        flag.touch()
        while not os.access("../wake", os.F_OK):
            time.sleep(0.02)
        threading.Timer(1, lambda: [child.resume() for child in paused]).start()
    save("second.txt")
"""


@pytest.mark.parametrize("home", ["one", "two"])
def test_a_woken_script_sets_no_file_aside(home, cluster, tmp_path):
    work = tmp_path / "work"
    write_files(work, {"script.py": SCRIPT, "first.txt": "old", "second.txt": "old"})
    with cluster.runner.start(
        work, stdin="pause", env={"TESSEL_HOME": str(tmp_path / "one")}
    ) as old:
        old.wait_for((tmp_path / "paused").exists, "the pause")
        new = cluster.runner.run(work, env={"TESSEL_HOME": str(tmp_path / home)})
        (tmp_path / "wake").touch()
        woken = old.finish()
    assert (new.status, woken.status) == (0, -signal.SIGKILL), f"{new}\n{woken}"
    assert (work / "second.txt").read_text() == "new"
    assert read_files(work) == new.files


PUBLISHING = """
    import os, sys, time
    from pathlib import Path
    import tessel
    from tessel.paths import disk

    @tessel.task
    def save(path: tessel.WriteFile, text):
        Path(path).write_text(text)

    flag = tessel.untracked("../paused")

    def build_and_pause(*arguments, build=disk.build):
        build(*arguments)
        # This may be the thread that shows files. `touch` would ask for the lock that `sync` holds.
        if not os.access(flag, os.F_OK):
            os.mknod(flag)
        while not os.access("../wake", os.F_OK):
            time.sleep(0.02)

    if sys.stdin.read():
        disk.build = build_and_pause
    for text in "stale", "final":
        save("out.txt", text)
        tessel.sync("out.txt")
"""


@pytest.mark.parametrize("before", [{}, {"out.txt": "old"}])
def test_a_script_paused_as_it_publishes_leaves_nothing_stale(before, cluster, tmp_path):
    work = tmp_path / "work"
    write_files(work, {"script.py": PUBLISHING, **before})
    homes = [{"TESSEL_HOME": str(tmp_path / name)} for name in ("one", "two")]
    with cluster.runner.start(work, stdin="pause", env=homes[0]) as old:
        old.wait_for((tmp_path / "paused").exists, "the pause")
        with cluster.runner.start(work, env=homes[1]) as new:
            with contextlib.suppress(subprocess.TimeoutExpired):
                new.process.wait(2)  # For it to get ahead, if it can.
            (tmp_path / "wake").touch()
            outcome = new.finish()
        old.finish()
    assert outcome.status == 0, str(outcome)
    assert {name: data for name, (_, data) in read_files(work).items() if name != "script.py"} == {
        "out.txt": b"final"
    }


SCRATCH = """
    import os, sys, time
    from pathlib import Path
    import tessel

    @tessel.task
    def extend(path: tessel.ReadWriteFile):
        Path(path).write_text(Path(path).read_text() + "+")

    name, path = sys.stdin.read(), tessel.scratch()
    path.write_text("kept")
    extend("input.txt")
    tessel.barrier()
    Path(f"../{name} waits").touch()
    while not os.access(f"../{name} goes on", os.F_OK):
        time.sleep(0.02)
    print(path.read_text())
"""


@pytest.mark.parametrize("end", ["woken", "killed"])
def test_an_overtaken_script_leaves_its_successors_scratch_files(end, cluster, tmp_path):
    def start(name):
        write_files(tmp_path / name, {"script.py": SCRATCH, "input.txt": "0"})
        env, job = {"TESSEL_HOME": str(tmp_path / name / "home")}, ["--job", str(tmp_path)]
        job += ["--moved-from", "../old"] if name == "new" else []
        return cluster.runner.start(tmp_path / name, stdin=name, env=env, options=job)

    with start("old") as old:
        old.wait_for((tmp_path / "old waits").exists, "the old run")
        family = psutil.Process(old.pid).children()
        send([psutil.Process(old.pid)], signal.SIGSTOP)
        with start("new") as new:
            new.wait_for((tmp_path / "new waits").exists, "the new run")
            (tmp_path / "old goes on").touch()
            send([psutil.Process(old.pid)], signal.SIGCONT if end == "woken" else signal.SIGKILL)
            old.wait()
            wait_until(lambda: not any(map(is_alive, family)), "its watcher to end")
            (tmp_path / "new goes on").touch()
            outcome = new.finish()
    assert (outcome.status, outcome.stdout) == (0, "kept\n"), str(outcome)


BUFFERED = """
    import os, sys, time
    from pathlib import Path
    import tessel

    @tessel.task
    def measure(number):
        return number

    is_old = bool(sys.stdin.read())
    with open("rows.txt", "a") as rows, open(tessel.untracked("../log"), "a") as log:
        print("began", file=log)
        for number in range(2):
            rows.write(f"{tessel.sync(measure(number))}\\n")
            if is_old:
                Path(tessel.untracked("../paused")).touch()
                while not os.access("../wake", os.F_OK):
                    time.sleep(0.02)
"""


def test_a_woken_script_adds_no_buffered_row(cluster, tmp_path):
    work = tmp_path / "work"
    write_files(work, {"script.py": BUFFERED, "rows.txt": "title\n"})
    with cluster.runner.start(work, stdin="pause") as old:
        old.wait_for((tmp_path / "paused").exists, "the pause")
        new = cluster.runner.run(work)
        (tmp_path / "wake").touch()
        woken = old.finish()
    assert (new.status, woken.status) == (0, -signal.SIGKILL), f"{new}\n{woken}"
    assert (work / "rows.txt").read_text() == "title\n0\n1\n"
    assert (tmp_path / "log").read_text() == "began\n" * 2


MARKED = """
    import os, subprocess, sys, time
    from pathlib import Path
    import tessel

    @tessel.task
    def measure(number):
        return number

    is_old = bool(sys.stdin.read())
    with open("rows.txt", "a") as rows:
        for number in range(3):
            if not os.path.exists(f"done{number}"):
                if sys.argv[1:]:
                    subprocess.run(sys.argv[1:])
                rows.write(f"{tessel.sync(measure(number))}\\n")
                Path(f"done{number}").touch()
            if is_old:
                Path(tessel.untracked("../paused")).touch()
                while not os.access("../wake", os.F_OK):
                    time.sleep(0.02)
                tessel.sync(measure(-1))
"""


@pytest.mark.parametrize("program", [["true"], []])
def test_a_row_that_it_had_marked_as_done_and_not_written_is_added(program, cluster, tmp_path):
    work = tmp_path / "work"
    write_files(work, {"script.py": MARKED})
    with cluster.runner.start(work, stdin="pause", args=program) as old:
        old.wait_for((tmp_path / "paused").exists, "the pause")
        new = cluster.runner.run(work, args=program)
        (tmp_path / "wake").touch()
        woken = old.finish()
    assert (new.status, woken.status) == (0, -signal.SIGKILL), f"{new}\n{woken}"
    assert (work / "rows.txt").read_text() == "0\n1\n2\n"


def test_a_fresh_run_does_not_silently_skip_that_row(cluster, tmp_path):
    work = tmp_path / "work"
    write_files(work, {"script.py": MARKED})
    with cluster.runner.start(work, stdin="pause") as old:
        old.wait_for((tmp_path / "paused").exists, "the pause")
        fresh = cluster.runner.run(work, options=["--fresh"])
        old.finish()
    assert fresh.status == 1 and "a marker may lack its work" in fresh.stderr, str(fresh)
    assert cluster.runner.run(work).files["rows.txt"][1] == b"0\n1\n2\n"


CLOSING = """
    import os, sys, time
    from pathlib import Path
    import tessel

    label = sys.stdin.read()
    with open("rows.txt", sys.argv[1]) as rows:
        rows.write(f"{label}{tessel.sync(tessel.task(lambda: 7)())}\\n")
        if label == "old":
            Path(tessel.untracked("../paused")).touch()
            while not os.access("../wake", os.F_OK):
                time.sleep(0.02)
            if sys.argv[2:]:
                tessel.sync(tessel.task(lambda: 8)())
"""


@pytest.mark.parametrize(
    ("args", "options"),
    [(["a"], []), (["w"], []), (["w"], ["--fresh"]), (["w", "linked"], ["--fresh"])],
)
def test_a_woken_script_closes_its_file_to_no_effect(args, options, cluster, tmp_path):
    work = tmp_path / "work"
    write_files(work, {"script.py": CLOSING, "rows.txt": ""})
    if "linked" in args:
        (tmp_path / "twin").hardlink_to(work / "rows.txt")
    with cluster.runner.start(work, stdin="old", args=args) as old:
        old.wait_for((tmp_path / "paused").exists, "the pause")
        new = cluster.runner.run(work, stdin="new", args=args, options=options)
        (tmp_path / "wake").touch()
        woken = old.finish()
    assert (new.status, woken.status) == (0, -signal.SIGKILL), f"{new}\n{woken}"
    assert (work / "rows.txt").read_text() == "new7\n"
