"""Stop a script part-way, perhaps change something, and run the same command again.

The script stops itself at `pause()`, when some tasks are done and others are still running. Each
task notes that it ran in a file outside the script's folder, which shows what a resume skipped.
"""

import re
import shutil
from collections import Counter

import pytest

from tests.support.scripts import EMBEDDED, ORACLE, PYTHON, SCRIPT, assert_same, write_files

# The undeclared side effects that the tests steer by. The folder is ../control.
CONTROL = """
    import os
    import time

    FOLDER = os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "control")

    def ran(name):
        with open(os.path.join(FOLDER, "ran"), "a") as file:
            file.write(name + "\\n")

    def hold():
        while os.path.exists(os.path.join(FOLDER, "hold")):
            time.sleep(0.01)

    def pause():
        open(os.path.join(FOLDER, "paused"), "w").close()
        hold()
"""

PHYSICS = """
    SOLAR = 3.0

    def absorbed(x):
        return x * SOLAR
"""

ENSEMBLE = """
    import dataclasses
    import sys

    import numpy as np

    import physics
    from control import hold, pause, ran
    from tessel import *

    DAMPING = 0.5

    @dataclasses.dataclass
    class Settings:
        rate: float
        tracers: frozenset = frozenset({"co2", "ch4", "n2o", "o3"})

        def weight(self):
            return self.rate * 1.0

    def damp(x):
        return x * DAMPING + 0.0

    @task
    def spin_up(member, forcing: ReadFile):
        ran("spin_up")
        return np.full(3, member + float(open(forcing).read()))

    @task
    def step(state: ReadWrite[np.ndarray], settings, history: WriteFile, shift=0.0):
        ran("step")
        if "co2" in {"co2", "so2", "dust"} & settings.tracers:
            state += damp(physics.absorbed(state)) * settings.weight() + shift
        print("stepped to", state[0])
        np.save(history, state)

    @task
    def add(total: Accumulate[np.ndarray], history: ReadFile, log: ReadWriteFile):
        ran("add")
        total += np.load(history) / 7
        with open(log, "a") as file:
            file.write("added\\n")

    @task
    def unrelated(names):
        ran("unrelated")
        return sorted(names)

    @task
    def slow(total, out: WriteFile):
        hold()
        np.savetxt(out, total)

    total, states = np.zeros(3), []
    print(sync(unrelated({"a", "b", "c", "d", "e"})))
    for member in range(3):
        states.append(spin_up(member, "forcing.txt"))
        for year in range(2):
            history = scratch("history.npy")
            step(states[-1], Settings(rate=0.1), history)
            add(total, history, "log.txt")
        print("submitted", member)
    barrier()
    slow(total, "total.txt")
    pause()
    print(sync(total).tolist(), sync(states))
"""
FILES = {SCRIPT: ENSEMBLE, "physics.py": PHYSICS, "forcing.txt": "1.5", "log.txt": "header\n"}
ALL_TASKS = Counter(unrelated=1, spin_up=3, step=6, add=6)


class Job:
    """A script's folder, with a twin in which the oracle runs it once, undisturbed."""

    def __init__(self, root, runner, files=FILES):
        self.runner, self.root = runner, root
        self.folder, self.control = root / "real/work", root / "real/control"
        self.files = {}
        self.control.mkdir(parents=True)
        self.write(files | {"control.py": CONTROL})

    def write(self, files):
        self.files |= files
        write_files(self.folder, files)

    def edit(self, name, old, new):
        assert old in self.files[name]
        self.write({name: self.files[name].replace(old, new)})

    def stop_part_way(self, how="kill", **options):
        (self.control / "hold").touch()
        with self.runner.start(self.folder, **options) as running:
            running.wait_for((self.control / "paused").exists, "the pause")
            getattr(running, how)()
            assert running.wait() != 0
        for name in "hold", "paused":
            (self.control / name).unlink()

    def run(self, **options):
        """Run the script to its end. Return the outcome, and a count of the tasks that ran."""
        (self.control / "ran").write_text("")
        outcome = self.runner.run(self.folder, **options)
        return outcome, Counter((self.control / "ran").read_text().split())

    def expected(self, args=()):
        twin = self.root / "oracle"
        shutil.rmtree(twin, ignore_errors=True)
        write_files(twin / "work", self.files)
        (twin / "control").mkdir()
        outcome = ORACLE.run(twin / "work", args=args)
        assert outcome.status == 0, str(outcome)
        return outcome

    def finish(self, **options):
        """Like `run`, and check the outcome against the oracle."""
        outcome, ran = self.run(**options)
        assert_same(self.expected(options.get("args", ())), outcome)
        return outcome, ran


@pytest.fixture
def job(cluster, tmp_path):
    return Job(tmp_path, cluster.runner)


@pytest.mark.parametrize("how", ["kill", "interrupt"])
@pytest.mark.parametrize("way", ["cluster", "embedded", "python"])
def test_same_command_skips_what_was_done(way, how, cluster, tmp_path):
    job = Job(tmp_path, {"cluster": cluster.runner, "embedded": EMBEDDED, "python": PYTHON}[way])
    job.stop_part_way(how)
    outcome, ran = job.finish()
    assert not ran
    if outcome.report:
        assert outcome.report["skipped"] >= ALL_TASKS.total()
        assert outcome.report["executed"] <= 1


def test_resume_survives_being_stopped_again(job):
    for how in "kill", "interrupt", "kill":
        job.stop_part_way(how)
    assert not job.finish()[1]


def test_hash_seed_does_not_matter(job):
    job.stop_part_way(env={"PYTHONHASHSEED": "1"})
    assert not job.finish(env={"PYTHONHASHSEED": "2"})[1]


def test_cosmetic_edits_keep_results(job):
    job.stop_part_way()
    helper = "    def damp(x):\n        return x * DAMPING + 0.0\n"
    job.edit(SCRIPT, helper, "")
    job.edit(SCRIPT, "    total, states =", helper + "\n\n    UNUSED = 1\n    total, states =")
    job.edit(SCRIPT, 'ran("step")', "# A comment.\n\n        ran(\n          'step' )")
    job.edit(SCRIPT, "sync(states))", "sync(states), 'a new last word')")
    job.edit("physics.py", "    SOLAR =", "    def unused():\n        pass\n\n    SOLAR =")
    job.write({"forcing.txt": "1.5"})  # The same bytes, with a new time.
    assert not job.finish()[1]


CHANGES = {
    "task": (SCRIPT, "state += damp", "state -= damp"),
    "constant-in-a-task": (SCRIPT, "/ 7", "/ 9"),
    "default-argument": (SCRIPT, "shift=0.0", "shift=1.0"),
    "called-function": (SCRIPT, "DAMPING + 0.0", "DAMPING + 1.0"),
    "method": (SCRIPT, "self.rate * 1.0", "self.rate * 2.0"),
    "global": (SCRIPT, "DAMPING = 0.5", "DAMPING = 0.6"),
    "argument": (SCRIPT, "rate=0.1", "rate=0.2"),
    "first-value-of-an-accumulator": (SCRIPT, "np.zeros(3), []", "np.ones(3), []"),
    "function-of-a-module": ("physics.py", "x * SOLAR", "x + SOLAR + 1"),
    "global-of-a-module": ("physics.py", "3.0", "4.25"),
    "input-file": ("forcing.txt", "1.5", "2.5"),
    "more-members": (SCRIPT, "member in range(3)", "member in range(4)"),
    "fewer-steps": (SCRIPT, "year in range(2)", "year in range(1)"),
    "order-of-calls": (SCRIPT, "member in range(3)", "member in (2, 0, 1)"),
}


@pytest.mark.parametrize("change", CHANGES)
def test_real_change_never_reuses_results(change, job):
    job.stop_part_way()
    job.edit(*CHANGES[change])
    _, ran = job.finish()
    assert not ran["unrelated"]


def test_user_is_told_what_runs_again(job):
    job.stop_part_way()
    job.edit(*CHANGES["called-function"])
    outcome, ran = job.finish()
    assert ran["step"] == ALL_TASKS["step"]
    assert re.search(r"\bstep\b", outcome.stderr), str(outcome)


def test_script_takes_another_path(job):
    job.edit(SCRIPT, '        print("submitted"', '        branch()\n        print("submitted"')
    branch = """    def branch():
        if open("switch.txt").read() == "on":
            step(states[-1], Settings(rate=0.1), "extra.npy")\n\n"""
    job.edit(SCRIPT, "    total, states =", branch + "    total, states =")
    job.write({"switch.txt": "off"})
    job.stop_part_way()
    job.write({"switch.txt": "on"})
    job.finish()


def test_other_arguments_give_their_own_answer(job):
    job.edit(SCRIPT, "rate=0.1", "rate=float(sys.argv[1])")
    job.edit(SCRIPT, '"log.txt"', 'scratch("log.txt")')
    job.stop_part_way(args=["0.1"])
    job.finish(args=["0.2"])


def test_fresh_discards_the_unfinished_job(job):
    job.stop_part_way()
    job.write({"log.txt": FILES["log.txt"]})
    outcome, ran = job.finish(options=["--fresh"])
    assert ran == ALL_TASKS
    assert outcome.report["skipped"] == 0


def test_clean_finish_starts_a_new_job(job):
    job.finish()
    job.write({"log.txt": FILES["log.txt"]})
    assert job.finish()[1] == ALL_TASKS


def test_job_is_found_by_its_name(job, tmp_path):
    job.edit(SCRIPT, '"log.txt"', 'scratch("log.txt")')
    first, second = (["--job", f"{tmp_path.name}-{n}"] for n in (1, 2))
    job.stop_part_way(options=first)
    assert job.finish(options=second)[1] == ALL_TASKS
    assert not job.finish(options=first)[1]


def test_failed_task_runs_again_once_its_code_is_fixed(job):
    job.edit(SCRIPT, "np.savetxt(out, total)", "np.savetxt(out, totl)")
    assert "NameError" in job.run()[0].stderr
    job.edit(SCRIPT, "totl", "total")
    assert not job.finish()[1]


def test_failed_task_runs_again_though_nothing_declared_changed(job):
    job.edit(SCRIPT, "        hold()", "        open('mounted').close()")
    assert "FileNotFoundError" in job.run()[0].stderr
    job.write({"mounted": ""})
    assert not job.finish()[1]


def test_published_output_that_was_deleted_comes_back(job):
    job.edit(SCRIPT, 'scratch("history.npy")', 'f"history-{member}.npy"')
    job.stop_part_way()
    (job.folder / "history-1.npy").unlink()
    assert not job.finish()[1]


FILE_OPERATIONS = """
    import os
    import shutil

    from control import pause, ran
    from tessel import *

    @task
    def append(path: ReadWriteFile, text):
        ran("append")
        with open(path, "a") as file:
            file.write(text)

    @task
    def write(path: WriteFile, text):
        ran("write")
        with open(path, "w") as file:
            file.write(text)

    @task
    def advance(folder: ReadWriteDir):
        ran("advance")
        with open(os.path.join(folder, str(len(os.listdir(folder)))), "w") as file:
            file.write("made")

    @task
    def read(path: ReadFile):
        ran("read")
        return open(path).read()

    {}
    pause()
    append("state.txt", "end")
"""
BEFORE_THE_STOP = {
    "sync-of-a-read-write-file": 'append("state.txt", "a"); print(open(sync("state.txt")).read())',
    "read-then-overwritten": 'print(read("state.txt")); append("state.txt", "a"); barrier()',
    "script-reads-then-task-writes": (
        'print(open("state.txt").read()); append("state.txt", "a"); barrier()'
    ),
    "rename-of-an-input": (
        'append("state.txt", "a"); os.rename("state.txt", "old.txt"); print(read("old.txt"))'
    ),
    "removal-of-an-input": 'print(read("state.txt")); os.remove("state.txt")',
    "script-appends-between-tasks": (
        'append("state.txt", "a"); open("state.txt", "a").write("b"); print(read("state.txt"))'
    ),
    "read-write-directory": 'advance("run"); advance("run"); print(sorted(os.listdir("run")))',
    "new-output-is-tested-for": 'print(os.path.exists("new")); write("new", "a"); barrier()',
    "script-reads-then-task-overwrites": (
        'print(open("state.txt").read()); write("state.txt", "a"); barrier()'
    ),
    "restart-file-is-rotated": (
        'write("next", read("state.txt") + "+"); os.replace("next", "state.txt"); barrier()'
    ),
    "outputs-land-in-a-listed-directory": (
        'print(os.listdir("run")); write("run/output", "a"); barrier()'
    ),
    "file-then-its-directory": (
        'append("run/log", "a"); advance("run"); barrier(); append("run/log", "b"); barrier();'
        ' advance("run"); barrier()'
    ),
    "directory-then-a-file-in-it-then-the-directory": (
        'advance("run"); write("run/log", "a"); barrier(); append("run/log", "b");'
        ' print(open("run/log").read()); print(sync(advance("run")))'
    ),
    "output-is-tested-for": (
        'print(os.path.exists("new.txt")); append("new.txt", "a"); print(open("new.txt").read())'
    ),
}


@pytest.mark.parametrize("lines", BEFORE_THE_STOP)
def test_files_are_not_updated_twice(lines, cluster, tmp_path):
    script = FILE_OPERATIONS.format(BEFORE_THE_STOP[lines])
    job = Job(tmp_path, cluster.runner, {SCRIPT: script, "state.txt": "start", "run/input": ""})
    job.stop_part_way()
    assert job.finish()[1] == Counter(append=1)


def test_values_already_seen_stay_the_same_though_tasks_are_random(cluster, tmp_path):
    script = """
        import os
        from control import pause
        from tessel import *

        @task
        def draw():
            return os.urandom(8).hex()

        draws = [draw() for _ in range(50)]
        joined = task("".join)(draws)
        with open("../seen", "a") as file:
            print(sync(joined), file=file)
        pause()
        print("".join(sync(draws)))
    """
    job = Job(tmp_path, cluster.runner, {SCRIPT: script})
    job.stop_part_way()
    outcome, _ = job.run()
    assert (job.folder.parent / "seen").read_text() == outcome.stdout * 2, str(outcome)


def test_kill_in_full_flight(cluster, tmp_path):
    script = """
        import numpy as np
        from control import pause, ran
        from tessel import *

        @task
        def step(year, state: ReadWrite, total: Accumulate, log: ReadWriteFile):
            ran(str(year))
            state[:] = np.sin(state) + 0.3
            total += state
            print(state[0])
            with open(log, "a") as file:
                print(state[1], file=file)

        total, states = np.zeros(2), [np.full(2, member / 7) for member in range(6)]
        for year in range(100):
            for member, state in enumerate(states):
                step(year, state, total, f"{member}.log")
            if year == 30:
                print(sync(total).tolist())
        pause()
        print(sync(total).tolist())
    """
    job = Job(tmp_path, cluster.runner, {SCRIPT: script})
    job.stop_part_way()
    outcome, ran = job.finish()
    # The sync saw years 0 to 30 done. Later ones may still trickle in from the killed run.
    assert not [year for year in ran if int(year) <= 30], outcome.stderr


HIDDEN_INPUTS = """
    import enum, functools, os
    from control import pause
    from tessel import *

    class Scheme(enum.Enum):
        UPWIND = "enum-1"

    class Base:
        depth = "attribute-1"

        @property
        def rate(self):
            return "property-1"

    class Model(Base):
        pass

    def logged(function):
        @functools.wraps(function)
        def wrapper(*arguments):
            return function(*arguments), "decorator-1"
        return wrapper

    def closure(kept):
        return lambda: kept

    @functools.cache
    def cached():
        return "cached-1"

    def helper():
        "docstring-1"

    HELPERS = {"closure": closure("closure-1"), "cached": cached}

    @task
    def make():
        return Model()

    @task
    @logged
    def run(model, scheme, folder: ReadDir):
        import lazy
        inputs = {name: open(os.path.join(folder, name)).read() for name in os.listdir(folder)}
        helped = [function() for function in HELPERS.values()], helper.__doc__
        return model.depth, model.rate, scheme.value, lazy.VALUE, inputs, helped

    @task
    def scenario():
        return os.environ["SCENARIO"]

    os.environ["SCENARIO"] = "environment-1"
    print(sync([run(make(), Scheme.UPWIND, "inputs"), scenario()]))
    pause()
"""
HIDING_PLACES = "enum attribute property decorator closure cached docstring environment"


@pytest.mark.parametrize("place", [*HIDING_PLACES.split(), "lazy.py", "inputs/a.txt"])
def test_change_is_noticed_wherever_it_hides(place, cluster, tmp_path):
    files = {
        SCRIPT: HIDDEN_INPUTS,
        "lazy.py": "VALUE = 'lazy.py-1'",
        "inputs/a.txt": "inputs/a.txt-1",
    }
    job = Job(tmp_path, cluster.runner, files)
    job.stop_part_way()
    job.edit(place if place in files else SCRIPT, f"{place}-1", f"{place}-22")
    assert f"{place}-22" in job.finish()[0].stdout


def test_variable_that_a_task_reads_is_changed_in_the_shell(cluster, tmp_path):
    script = """
        import os
        from control import pause
        from tessel import *
        print(sync(task(lambda: os.environ["SCENARIO"])()))
        pause()
    """
    job = Job(tmp_path, cluster.runner, {SCRIPT: script})
    job.stop_part_way(env={"SCENARIO": "low"})
    assert job.run(env={"SCENARIO": "high"})[0].stdout == "high\n"


def test_variable_that_no_task_reads_keeps_results(job):
    job.stop_part_way(env={"SLURM_JOB_ID": "1", "WINDOW": "1"})
    assert not job.finish(env={"SLURM_JOB_ID": "2", "WINDOW": "2"})[1]


def test_file_that_the_user_edits_after_the_stop_is_not_lost(cluster, tmp_path):
    script = FILE_OPERATIONS.format('append("state.txt", "a"); barrier()')
    job = Job(tmp_path, cluster.runner, {SCRIPT: script, "state.txt": "start"})
    job.stop_part_way()
    job.write({"state.txt": "corrected by hand"})
    job.finish()
