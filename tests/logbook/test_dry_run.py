"""`tessel run --dry-run`. Each forecast is held against the run that follows it."""

import re
import signal
import socket

import pytest

from tests.support.commands import TESSEL, Command, wait_until
from tests.support.scripts import ORACLE, assert_same, read_files, write_files
from tests.support.stores import stores_of

STUDY = """
    import os, subprocess, sys
    from pathlib import Path
    import numpy as np, tessel

    MEMBERS = 3
    signs = Path(tessel.untracked(os.environ["SIGNS"]))

    @tessel.task
    def count():
        (signs / "count.ran").touch()
        return np.arange(500_000)

    @tessel.task
    def model(member, out: tessel.WriteFile):
        print("member", member)
        (signs / f"model{member}.ran").touch()
        Path(out).write_text(Path(f"forcing{member % 2}").read_text() * 2_000_000)

    @tessel.task
    def analyse(total: tessel.Accumulate[list], source: tessel.ReadFile):
        (signs / f"analyse{Path(source).name}.ran").touch()
        total.append(Path(source).read_text()[0])

    os.makedirs("out", exist_ok=True)
    subprocess.run("head -c 5000000 /dev/zero > grid", shell=True)
    with open("table", "a") as table, open(signs / "runs", "a") as runs:
        print(tessel.sync(count())[-1], file=table), print(file=runs)
    total = []
    for member in range(MEMBERS):
        model(member, f"out/{member}")
        analyse(total, f"out/{member}")
    print(tessel.sync(total), len(Path("out/0").read_text()))
    sys.exit(os.path.exists("stop"))
"""
FILES = {"forcing0": "a", "forcing1": "b", "table": "head\n"}


def state_of(desk):
    own = [job | {"stored_bytes": 0} for job in desk.jobs_at_rest()]
    paths = [path for path in desk.folder.rglob("*") if path.is_file()]
    times = {path: (path.stat().st_ino, path.stat().st_mtime_ns) for path in paths}
    indexes = [(store / "index").read_text() for store in stores_of(desk.folder)]
    folders = desk.folder, desk.signs, desk.home / "logbooks-1"
    return own, indexes, times, *map(read_files, folders)


def start_dry(desk, *options):
    words = [TESSEL, *desk.runner.words[1:], "--dry-run", *options, "script.py"]
    return Command(words, folder=desk.folder, env=desk.env)


def dry(desk, *options, status=0):
    """Return what it prints, having seen that it changed nothing."""
    before = state_of(desk)
    with start_dry(desk, *options) as command:
        assert command.wait() == status and "Traceback" not in command.stderr, str(command)
        assert state_of(desk) == before
        return command.stderr if status else command.stdout


def run_as_foreseen(desk, text, *options):
    """Each call leaves a sign. A report would count twice one that first ran too early."""
    for sign in list(desk.signs.glob("*.ran")):
        sign.unlink()
    outcome = desk.run(*options)
    for task in "count", "model", "analyse":
        ran = len([*desk.signs.glob(f"{task}*.ran")])
        assert re.search(rf": {task}: \d+ to skip, {ran} to run\n", text), text
    counts = re.search(r"In all, (\d+) calls? would be skipped, and (\d+) would run", text).groups()
    ran = len([*desk.signs.glob("*.ran")])
    assert [*map(int, counts)] == [outcome.report["submitted"] - ran, ran], text
    return outcome


def test_a_stopped_job_is_left_as_it_was_and_then_resumes_as_foreseen(laptop, tmp_path):
    laptop.write(STUDY, FILES | {"stop": ""})
    assert dry(laptop).endswith(
        "0 calls would be skipped, and 1 would run.\nscript.py:27 needs the result of a call that"
        " would run, so any calls after that are not counted.\n"
    )
    laptop.run(status=1)
    assert dry(laptop, "--keep").endswith(
        "0 would run.\nscript.py:33 ends the run with SystemExit: True.\n"
    )
    (laptop.folder / "stop").unlink()
    assert dry(laptop).endswith("7 calls would be skipped, and 0 would run.\n")
    laptop.edit("MEMBERS = 3", "MEMBERS = 5")
    laptop.edit("b", "c", "forcing1")
    text = dry(laptop)
    assert text.splitlines()[:4] == [
        "script.py:27: count: 1 to skip, 0 to run",
        "script.py:30: model: 2 to skip, 3 to run",
        "  2 calls: each runs: no done call has the same code, arguments and inputs",
        "  1 call: runs again: it used something that has changed, such as forcing1",
    ]
    # How many old updates have to be remade depends on which of them were stored together.
    assert "\n  3 calls: each runs: it depends on a task that is not skipped\n" in text
    outcome = run_as_foreseen(laptop, text)
    script = (laptop.folder / "script.py").read_text()
    write_files(tmp_path / "twin", FILES | {"forcing1": "c", "script.py": script})
    assert_same(ORACLE.run(tmp_path / "twin", env=laptop.env), outcome)


@pytest.mark.parametrize("place", ["desk", "laptop"])
def test_kept_results_stay_kept(place, request):
    desk = request.getfixturevalue(place)
    desk.write(STUDY, FILES)
    desk.run("--reuse")
    desk.edit("read_text()[0]", "read_text()[1]")
    text = dry(desk, "--reuse")
    assert "analyse: 0 to skip, 3 to run\n  3 calls: each runs again: its code" in text
    run_as_foreseen(desk, text, "--reuse")


def test_a_caught_failure_stands_and_values_that_were_freed_are_counted(desk):
    desk.write("""
        import os, numpy as np, tessel

        @tessel.task
        def step(state):
            return state + np.ones(10_000)

        @tessel.task
        def look(state, at):
            return state[at]

        try:
            tessel.sync(look([], 0))
        except IndexError:
            pass
        state = 0
        for _ in range(4):
            state = step(state)
        first = look(state, 0)
        del state
        print(first), tessel.sync(look([1], 0))
        os.path.exists("go") or os._exit(3)
    """)
    desk.run(status=3)
    wait_until(lambda: desk.json("cost")["runs"][0]["state"] == "stopped", "its master's end")
    assert dry(desk).endswith("ends the run with SystemExit: 3.\n")
    desk.edit("look(state, 0)", "look(state, 1)")
    (desk.folder / "go").touch()
    text = dry(desk)
    assert "script.py:12: look: 1 to skip, 0 to run" in text
    assert "4 calls: each runs again, to remake a value" in text and "and 5 would run" in text
    assert desk.run().report["executed"] == 5


def test_it_stops_short_of_a_server(desk):
    with socket.create_server(("127.0.0.1", 0)) as server:
        desk.write(f"""
            import pathlib, socket, tessel
            pathlib.Path("new").write_text("x")
            tessel.task(abs)(-1)
            socket.create_connection({server.getsockname()})
        """)
        assert "1 would run.\nThe script would do what cannot be undone" in dry(desk)
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()


WAITING = """
    import os, sys, time, pathlib, tessel

    @tessel.task
    def save(out: tessel.WriteFile):
        pathlib.Path(out).write_text("result")

    save("out"), tessel.barrier()
    with open("table", "a") as table:
        table.write("row\\n")
    print("waiting", file=sys.stderr, flush=True)
    while os.path.exists(os.environ["SIGNS"] + "/hold"):
        time.sleep(0.02)
    sys.exit(os.path.exists(os.environ["SIGNS"] + "/stop"))
"""


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_one_that_is_cut_off_loses_nothing(desk, number):
    desk.write(WAITING, {"table": "head\n"})
    (desk.signs / "stop").touch()
    desk.run(status=1)
    (desk.signs / "stop").rename(desk.signs / "hold")
    before = state_of(desk)
    with start_dry(desk) as command:
        command.wait_for(lambda: "waiting" in command.stderr, "its changes")
        command.process.send_signal(number)
        assert command.wait() != 0
    assert number == signal.SIGKILL or state_of(desk) == before
    (desk.signs / "hold").unlink()
    outcome = desk.run()
    assert outcome.report["executed"] == 0
    assert (outcome.files["table"][1], outcome.files["out"][1]) == (b"head\nrow\n", b"result")


def test_it_leaves_a_running_job_alone(desk):
    desk.write(WAITING)
    (desk.signs / "hold").touch()
    with desk.start() as running:
        running.wait_for(lambda: "waiting" in running.stderr, "its changes")
        with start_dry(desk) as command:
            assert command.wait() == 1 and "the job is running" in command.stderr
        (desk.signs / "hold").unlink()
        assert running.finish().status == 0


def test_it_gives_the_refusal_that_a_run_would_and_keeps_a_strangers_change(desk):
    desk.write(WAITING)
    (desk.signs / "stop").touch()
    desk.run(status=1)
    (desk.folder / "out").write_text("mine")
    assert "and so has someone else" in dry(desk, status=1)
    assert "1 call would be skipped" in dry(desk, "--undo")
    assert "cannot go with --fresh" in dry(desk, "--fresh", status=1)
    assert "and so has someone else" in desk.run(status=1).stderr


@pytest.mark.parametrize("option", ["--slurm=-t 1", "--detach"])
def test_it_asks_for_no_nodes_and_stays_in_the_foreground(laptop, option):
    laptop.write("")
    assert "cannot go with --slurm or --detach" in dry(laptop, option, status=1)


def test_a_barrier_after_calls_whose_input_has_changed_is_passed(laptop):
    script = """
        import tessel
        results = [tessel.task(lambda n: n * open("rate").read())(n) for n in range(4)]
        tessel.barrier()
        tessel.task(lambda text: len(text))(results[1])
    """
    laptop.write(script, {"rate": "7"})
    laptop.run("--reuse")
    laptop.edit("7", "8", "rate")
    assert "0 calls would be skipped, and 5 would run" in dry(laptop, "--reuse")
