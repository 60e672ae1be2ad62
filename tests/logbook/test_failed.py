"""`tessel failed`."""

from tests.support.commands import wait_until

#: Member 1 fails last, so the run ends with failures that its script never hears of.
MEMBERS = """
    import logging, os, subprocess, time, tessel

    logging.basicConfig(filename='study.log')
    @tessel.task
    def spin_up(member):
        return member + 1

    @tessel.task
    def model(member, state, folder: tessel.WriteDir, *, dt=1.0):
        os.makedirs(folder, exist_ok=True)
        print("member", member, "begins"), logging.warning("cold"), logging.error("colder")
        words = f"echo CFL broken at step {member}0 > model.log; head -c 99 /dev/zero > restart"
        subprocess.run(words, shell=True, cwd=folder)
        if member % 2 and dt > 0.1:
            raise ValueError(f"member {member} blew up")

    signs = tessel.untracked(os.environ["SIGNS"])

    @tessel.task
    def hold():
        while not os.path.exists(signs + "/go"):
            time.sleep(0.02)

    hold()
    for member in range(4):
        model(member, spin_up(member), f"run{member}", dt=0.5)
"""


def has_failures(desk, count):
    return any(desk.home.glob("logbooks-1/*/*.failed")) and len(desk.json("failed")) == count


def test_every_failed_call_is_shown_with_its_line_arguments_error_and_logs(laptop):
    laptop.write(MEMBERS)
    with laptop.start() as running:
        running.wait_for(lambda: has_failures(laptop, 2), "both failures, while it runs")
        (laptop.signs / "go").touch()
        assert running.finish().status == 1
    assert not (laptop.folder / "run3").exists()
    heading, first, second = laptop.ask("failed", "script.py").split("\n\n")
    assert heading.endswith("stopped: 2 failed calls")
    for member, text in (1, first), (3, second):
        assert text.startswith(
            f"script.py:26: model(member={member}, state=<from spin_up, script.py:26>,"
            f" folder='run{member}', dt=0.5) failed on node"
        )
        assert 'script.py", line 15, in model' in text
        assert f"  ValueError: member {member} blew up\n" in text
        assert (
            f"It printed:\n    member {member} begins\n    WARNING: cold\n    ERROR: colder" in text
        )
        assert f"run{member}/model.log:\n    CFL broken at step {member}0" in text
        assert "restart" not in text

    laptop.edit("dt=0.5", "dt=0.1")
    laptop.run()
    assert "finished: no failed call\nRun 1 had 2; add `--run 1`." in laptop.ask("failed")
    assert len(laptop.json("failed", "--run", "1")) == 2
    assert "no run 3, only 1, 2" in laptop.refusal("failed", "--run", "3")


def test_a_killed_run_keeps_its_failures_until_the_job_is_discarded(desk):
    desk.write(MEMBERS)
    with desk.start() as running:
        running.wait_for(lambda: has_failures(desk, 2), "both failures")
        running.kill()
    wait_until(lambda: "stopped: 2 failed calls" in desk.ask("failed"), "its master's end")
    desk.ask("cancel", "script.py")
    desk.ask("discard", "script.py")
    assert "has a logbook in" in desk.refusal("failed", "script.py")


def test_failures_that_the_script_caught_are_shown_after_a_resume_has_finished(desk):
    desk.write("""
        import os, sys, tessel

        @tessel.task
        def crash(member):
            os._exit(7)

        @tessel.task
        def fail(member):
            print("x" * 3_000_000, "\\nthe last \\x1b[2J line")
            raise KeyError("\\udcff" + "y" * 100_000)

        for call in crash, fail:
            try:
                tessel.sync(call(5))
            except Exception:
                pass
        os.path.exists("go") or os._exit(3)
    """)
    desk.run(status=3)
    (desk.folder / "go").touch()
    desk.run()
    crash, fail = desk.json("failed")
    assert (crash["call"], crash["node"]) == ("crash(member=5)", "") and "7" in crash["error"]
    assert fail["error"].startswith("KeyError") and len(fail["error"]) < 10_000
    assert fail["printed"] == "...\nthe last \x1b[2J line\n"
    text = desk.ask("failed")
    assert "failed in an earlier run" in text and "\x1b" not in text


def test_a_call_that_only_ran_too_early_is_no_failure(desk):
    desk.write("""
        import os, time, tessel
        from pathlib import Path

        signs = Path(tessel.untracked(os.environ["SIGNS"]))

        @tessel.task
        def write():
            while not (signs / "go").exists():
                time.sleep(0.02)
            Path("table").write_text("1")

        @tessel.task
        def read():
            return Path("TABLE".lower()).read_text()

        write()
        print(read())
    """)
    with desk.start() as running:
        running.wait_for(lambda: has_failures(desk, 1), "the early attempt")
        wait_until(lambda: "Its turn had not come" in desk.ask("failed"), "the doubt")
        (desk.signs / "go").touch()
        assert running.finish().stdout == "1\n"
    assert desk.json("failed") == []


def test_arguments_are_spelt_without_running_any_code_of_theirs(desk):
    desk.write("""
        import argparse, collections, datetime, enum, os, pathlib
        import numpy as np, tessel

        class Loud:
            def __reduce__(self):
                return os.system, ("touch " + tessel.untracked(os.environ["SIGNS"]) + "/built",)

        Scheme, Point = enum.Enum("Scheme", "EULER"), collections.namedtuple("Point", "x y")

        @tessel.task
        def fail(value):
            raise ValueError

        @tessel.task
        def step(grid: tessel.ReadWrite, sources: list[tessel.ReadFile], out: tessel.WriteFile):
            raise ValueError

        values = [
            argparse.Namespace(n=1, out=pathlib.Path("o")), {"k": [1.5, None]}, (np.float32(2),),
            datetime.date(2020, 1, 2), Scheme.EULER, Point(1, 2), float("nan"), list(range(50)),
            list(range(50_000)), tessel.put(np.ones(9)), Loud(),
        ]
        calls = [*(fail(each) for each in values)]
        calls.append(step(np.zeros((2, 3)), ["script.py"], tessel.scratch("h.nc")))
        for call in calls:
            try:
                tessel.sync(call)
            except ValueError:
                pass
    """)
    desk.run()
    (desk.signs / "built").unlink()
    *calls, loud, step = (each["call"] for each in desk.json("failed"))
    assert [call.removeprefix("fail(value=")[:-1] for call in calls] == [
        "Namespace(n=1, out=PosixPath('o'))",
        "{'k': [1.5, None]}",
        "(2.0,)",
        "<date 2020-01-02>",
        "Scheme.EULER",
        "<Point (1, 2)>",
        "nan",
        "[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, ...]",
        "<a large value>",
        "<a value that was put>",
    ]
    assert step == "step(grid=<float64 array (2, 3)>, sources=['script.py'], out=scratch('h.nc'))"
    assert "system" in loud and not (desk.signs / "built").exists()


def test_the_latest_job_is_meant_and_the_others_are_named(desk):
    assert "has a logbook in" in desk.refusal("failed")
    desk.write("import sys, tessel\ntessel.task(int)(sys.argv[1])")
    desk.run(args=["one"], status=1)
    desk.run(args=["two"], status=1)
    assert "'two'" in desk.json("failed", "script.py")[0]["error"]
    assert "also matches 1 older job" in desk.said
    assert "'one'" in desk.json("failed", desk.said.split()[-1])[0]["error"]
    assert "'other.py'" in desk.refusal("failed", "other.py")
