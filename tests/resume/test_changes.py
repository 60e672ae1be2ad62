"""Between a stop and the resume, something changes. Only a real change runs tasks again."""

import re

import pytest

from tests.resume.jobs import ALL_TASKS, Job
from tests.support.scripts import SCRIPT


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


HIDDEN_INPUTS = """
    import csv, enum, functools, os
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
        return os.environ["SCENARIO"], csv.get_dialect("own").lineterminator, settings()

    @functools.cache
    def settings():
        return {}

    settings()["name"] = "entry-1"
    csv.register_dialect("own", lineterminator="library-1")
    os.environ["SCENARIO"] = "environment-1"
    print(sync([run(make(), Scheme.UPWIND, "inputs"), scenario()]))
    pause()
"""
HIDING_PLACES = """enum attribute property decorator closure cached docstring environment entry
    library"""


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
