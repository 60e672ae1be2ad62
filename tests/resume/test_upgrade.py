"""A job that an earlier release left unfinished resumes, once the user has chosen what to keep.

A call's fingerprint holds paths and the Python version, so no stored job could be resumed in
every checkout. The earlier release is built, and makes the job here.
"""

import re
import shutil
from collections import Counter

import pytest

from tests.support.releases import CURRENT, REDO, TAKE, UNNUMBERED, Installation, since
from tests.support.scripts import ORACLE, SCRIPT, assert_same, read_files, write_files

VARIED = """
    import dataclasses, enum, os, shutil, sys
    from pathlib import Path

    import numpy as np

    import physics
    from tessel import *

    DAMPING, TABLE = 0.5, {"ocean": np.linspace(0, 1, 5), "names": ("a", "b")}

    def ran(name):
        os.write(2, f"<ran {name}>\\n".encode())

    class Scheme(enum.Enum):
        UPWIND = 1

    @dataclasses.dataclass
    class Settings:
        rate: float
        scheme: Scheme = Scheme.UPWIND

        def weight(self):
            return self.rate * self.scheme.value

    class Model:
        def __init__(self):
            self.heat, self.days = np.ones((2, 3)), []

        @task
        def advance(self: ReadWrite["Model"], day):
            ran("advance")
            self.heat *= 1.1
            self.days.append(day)

    @task(returns=2)
    def spin_up(member, forcing: ReadFile, *, grid):
        ran("spin_up")
        return np.full(3, member + float(open(forcing).read())) + grid[:3], {"member": member}

    @task
    def step(state: ReadWrite[np.ndarray], settings, params: dict, history: WriteFile):
        ran("step")
        state += physics.absorbed(state) * DAMPING * settings.weight() + TABLE["ocean"][1]
        print("year", params["year"], state[0])
        np.save(history, state)

    @task
    def add(total: Accumulate[np.ndarray], seen: Accumulate[list], history: ReadFile):
        ran("add")
        total += np.load(history) / 7
        seen.append(os.path.basename(history))

    @task
    def log(book: ReadWriteFile, about):
        ran("log")
        with open(book, "a") as file:
            file.write(f"{about}\\n")

    @task
    def overwrite(out: Write[np.ndarray], large, parts):
        ran("overwrite")
        out[:] = large.sum() + sum(part.sum() for part in parts["states"])

    @task
    def lay_out(inputs: ReadDir, run: WriteDir):
        ran("lay_out")
        shutil.copytree(inputs, run, dirs_exist_ok=True)

    @task
    def amend(run: ReadWriteDir, files: list[ReadFile]):
        ran("amend")
        Path(run, "sizes.txt").write_text(str([os.path.getsize(file) for file in files]))

    @task
    def surroundings(out: WriteFile):
        ran("surroundings")
        Path(out).write_text(os.environ["SCENARIO"])
        return os.path.basename(os.getcwd()), np.geterr()["divide"], str(np.array([1 / 3]))

    @task
    def last(total, states, model, histories: list[ReadFile], out: WriteFile):
        ran("last")
        np.savetxt(out, total + sum(states) + model.heat[0] + sum(map(np.load, histories)))

    @task
    def square(number):
        ran("square")
        return number**2

    def scaled(factor):
        @task
        def scale(values):
            ran("scale")
            return [value * factor for value in values]
        return scale

    grid, large = put(np.arange(300_000.0)), np.arange(200_000.0)
    total, seen, states, params, model, histories = np.zeros(3), [], [], {}, Model(), []
    for member in range(3):
        state, about = spin_up(member, "forcing.txt", grid=grid)
        for year in range(2):
            params["year"] = year
            history = scratch("history.npy")
            step(state, Settings(rate=0.1), params, history)
            add(total, seen, history)
            model.advance(year)
        step(state, Settings(rate=0.2), params, Path(f"member{member}.npy"))
        log("book.txt", about)
        states.append(state)
        histories.append(history)
        print("submitted", member)
    out = np.zeros(4)
    overwrite(out, large, {"states": states})
    lay_out("inputs", "run")
    amend("run", ["member0.npy", "forcing.txt"])
    print(sync(scaled(3)([1, 2.5, "x"])), sync(scaled(3)([1, 2.5, "x"])), sync(out))
    print(sync([square(2), square(3), square(2)]))
    os.chdir("inputs")
    os.environ["SCENARIO"] = "high"
    np.seterr(divide="raise")
    np.set_printoptions(precision=3)
    print(sync(surroundings("../scenario.txt")))
    os.chdir("..")
    barrier()
    if os.path.exists("../stop"):
        os._exit(9)
    last(total, states, model, histories, "total.txt")
    print(sync(total).tolist(), sync(seen), sync(model).days)
"""
FILES = {
    SCRIPT: VARIED,
    "physics.py": "SOLAR = 3.0\ndef absorbed(x):\n    return x * SOLAR\n",
    "forcing.txt": "1.5",
    "book.txt": "header\n",
    "inputs/grid.txt": "coarse",
    "inputs/more/mask.txt": "land",
}
DONE = Counter(spin_up=3, step=9, add=6, advance=6, log=3, scale=2, square=3)
DONE.update(["overwrite", "lay_out", "amend", "surroundings"])


def tasks_run(outcome):
    return Counter(re.findall(r"<ran (\w+)>", outcome.stderr))


class UpgradedJob:
    """The script has stopped near its end on an earlier release, and this one is installed."""

    def __init__(self, earlier, root):
        self.root, self.folder, self.files = root, root / "real/work", dict(FILES)
        self.installation = Installation(root / "environment")
        self.installation.install(earlier)
        write_files(self.folder, FILES)
        assert tasks_run(self.stop_part_way()) == DONE
        self.installation.install(CURRENT)

    def edit(self, old, new):
        assert old in self.files[SCRIPT]
        self.files[SCRIPT] = self.files[SCRIPT].replace(old, new)
        write_files(self.folder, {SCRIPT: self.files[SCRIPT]})

    def run(self, choice=()):
        return self.installation.runner.run(self.folder, env={"TESSEL_SLOTS": "2", **dict(choice)})

    def stop_part_way(self, choice=()):
        (self.root / "real/stop").touch()
        outcome = self.run(choice)
        (self.root / "real/stop").unlink()
        assert outcome.status == 9, str(outcome)
        return outcome

    def finish(self, choice=()):
        """Run to the end, and compare with the oracle. Return a count of the tasks that ran."""
        shutil.rmtree(self.root / "oracle", ignore_errors=True)
        write_files(self.root / "oracle/work", self.files)
        outcome = self.run(choice)
        assert_same(ORACLE.run(self.root / "oracle/work"), outcome)
        return tasks_run(outcome)


@since("0.1.0")
def test_old_results_are_asked_about_once_and_can_be_made_again(earlier, tmp_path):
    job = UpgradedJob(earlier, tmp_path)
    before, asked = read_files(job.folder), job.run()
    assert (asked.status, asked.stdout, asked.files) == (1, "", before), str(asked)
    assert "Mended since" in asked.stderr and "--old-results redo" in asked.stderr
    assert not tasks_run(asked)
    assert tasks_run(job.stop_part_way(REDO)) == DONE
    assert job.finish() == {"last": 1}


@since("0.3.0")
def test_old_results_that_are_taken_stay_taken(earlier, tmp_path):
    job = UpgradedJob(earlier, tmp_path)
    assert "--old-results take" in job.run().stderr
    assert not tasks_run(job.stop_part_way(TAKE))
    assert job.finish(REDO) == {"last": 1}


@pytest.mark.parametrize("earlier", [UNNUMBERED], indirect=True)
def test_results_of_the_same_answer_level_are_taken_unasked(earlier, tmp_path):
    assert UpgradedJob(earlier, tmp_path).finish() == {"last": 1}


@pytest.mark.parametrize("earlier", ["0.2.0"], indirect=True)
def test_results_that_no_call_can_match_are_not_dropped_unasked(earlier, tmp_path):
    job = UpgradedJob(earlier, tmp_path)
    refused = job.run(TAKE)
    assert (refused.status, "finish it on" in refused.stderr) == (1, True), str(refused)
    job.installation.install(earlier)
    assert job.finish() == {"last": 1}


@since("0.3.0")
@pytest.mark.parametrize(
    "edit", [("member in range(3)", "member in (0, 2, 1)"), ("rate=0.2", "rate=0.3")]
)
def test_a_job_of_an_earlier_release_may_be_edited_before_it_resumes(edit, earlier, tmp_path):
    job = UpgradedJob(earlier, tmp_path)
    job.edit(*edit)
    ran, cut_off = Counter(), 0
    # Freed updates of `total` are needed again, and this release encodes them otherwise.
    for _ in range(2):
        (tmp_path / "real/stop").touch()
        ran += tasks_run(outcome := job.run(TAKE))
        (tmp_path / "real/stop").unlink()
        if "done anew" not in outcome.stderr:
            break
        # Unless the script had printed its result, the stop may have come before it was done.
        cut_off = min(1, ran["overwrite"]) if "xxx" not in outcome.stdout else 0
    assert outcome.status == 9, str(outcome)  # So it has stopped for them once at most.
    assert 1 <= ran["overwrite"] <= 1 + cut_off and not ran["lay_out"]
    assert job.finish() == {"last": 1}
