"""Calls are inserted, removed or moved between a stop and the resume. The others stay done."""

import re
import textwrap
from collections import Counter

import pytest

from tests.resume.jobs import Job
from tests.support.scripts import SCRIPT

HEADER = """
    import os, pathlib, time
    import numpy as np
    from control import FOLDER, pause, ran
    from tessel import *

    @task
    def extra(number, out: WriteFile):
        ran("extra")
        print("extra", number)
        pathlib.Path(out).write_text(str(number))
        return [number]
"""
EXTRA = "    extra(1, scratch('history.npy'))\n"
WITH_A_CLASS = """    class Label(str):
        def loud(self):
            return self.upper()
    extra(Label("a"), scratch("label"))
"""

MEMBERS = """
    @task
    def spin_up(member, table):
        ran("spin_up")
        return np.full(3, member + table.sum())

    @task
    def step(state: ReadWrite[np.ndarray], params, history: WriteFile):
        ran("step")
        state *= 1.5 + params["year"]
        print("stepped to", state[0])
        np.save(history, state)

    @task
    def add(total: Accumulate[np.ndarray], history: ReadFile):
        ran("add")
        total += np.load(history) / 7

    @task
    def lay_out(state, run: WriteDir):
        ran("lay_out")
        os.makedirs(run, exist_ok=True)
        np.savetxt(os.path.join(run, "state.txt"), state)

    @task
    def archive(run: ReadDir, out: WriteFile):
        ran("archive")
        pathlib.Path(out).write_text(pathlib.Path(run, "state.txt").read_text())

    totals, table = {}, np.arange(100_000.0)
    for member in (0, 1, 2):
        state, totals[member] = spin_up(member, table), np.zeros(3)
        for year in range(3):
            history = scratch("history.npy")
            step(state, {"year": year}, history)
            add(totals[member], history)
        run = scratch("run")
        lay_out(state, run)
        archive(run, f"member{member}.txt")
        print("submitted", member)
    barrier()
    pause()
    print(sorted(totals.items()))
"""
ONE_MEMBER = Counter(spin_up=1, step=3, add=3, lay_out=1, archive=1)
EDITS = {
    "at-the-top": ("    totals, table", EXTRA + "    totals, table", {"extra": 1}),
    "between-all": ("            add(", "        " + EXTRA + "            add(", {"extra": 9}),
    "member-inserted": ("(0, 1, 2)", "(7, 0, 1, 2)", ONE_MEMBER),
    "members-reordered": ("(0, 1, 2)", "(2, 0, 1)", {}),
    "with-a-class": ("    totals, table", WITH_A_CLASS + "    totals, table", {"extra": 1}),
    "member-removed": ("(0, 1, 2)", "(1, 2)", {}),
    "call-removed": ("            add(totals[member], history)\n", "", {}),
}


@pytest.fixture
def job_of(cluster, tmp_path):
    return lambda source: Job(tmp_path, cluster.runner, {SCRIPT: HEADER + source})


def ran_until_stopped(job):
    (job.control / "ran").write_text("")
    job.stop_part_way()
    return Counter((job.control / "ran").read_text().split())


@pytest.mark.parametrize("edit", EDITS)
def test_only_new_calls_run(edit, job_of):
    job, (old, new, expected) = job_of(MEMBERS), EDITS[edit]
    job.stop_part_way()
    job.edit(SCRIPT, old, new)
    if edit == "member-removed":  # What an earlier run left stays.
        job.files["member0.txt"] = (job.folder / "member0.txt").read_bytes()
    outcome, ran = job.finish()
    assert ran == expected, str(outcome)
    assert "runs again" not in outcome.stderr


def test_results_of_every_earlier_run_are_found(job_of):
    job = job_of(MEMBERS)
    job.stop_part_way()
    job.edit(SCRIPT, "(0, 1, 2)", "(5, 2)")
    assert ran_until_stopped(job) == ONE_MEMBER
    job.edit(SCRIPT, "(5, 2)", "(6, 1, 5)")
    assert ran_until_stopped(job) == ONE_MEMBER
    job.edit(SCRIPT, "(6, 1, 5)", "(2, 6, 0, 5, 1)")
    assert not job.finish()[1]


def test_a_change_that_is_undone_has_cost_nothing(job_of):
    job = job_of(MEMBERS)
    job.stop_part_way()
    job.edit(SCRIPT, "member + table", "member - table")
    assert ran_until_stopped(job)["step"] == 9
    job.edit(SCRIPT, "member - table", "member + table")
    assert not job.finish()[1]


@pytest.mark.parametrize(
    ("old", "new", "lines"),
    [
        ("1.5 +", "2.5 +", {"step": "its code", "add": "depends on", "archive": "depends on"}),
        ("100_000.0", "90_000.0", {"spin_up": "same code, arguments", "step": "depends on"}),
    ],
)
def test_each_line_that_is_not_skipped_gets_its_reason(old, new, lines, job_of):
    job = job_of(MEMBERS)
    job.stop_part_way()
    job.edit(SCRIPT, old, new)
    stderr = job.finish()[0].stderr
    for name, reason in lines.items():
        [line] = re.findall(rf"\b{name} \(\S+\) runs.*", stderr)
        assert reason in line


@pytest.mark.parametrize("arguments", ["member", "member=member", "[member]", "np.ones(member)"])
def test_the_first_call_of_a_task_is_like_any_other(arguments, job_of):
    job = job_of(f"""
    @task
    def show(member):
        ran("show")
        print(member)

    for member in (1, 2, 3):
        show({arguments})
    barrier()
    pause()
    """)
    job.stop_part_way()
    job.edit(SCRIPT, "(1, 2, 3)", "(4, 3, 2, 1)")
    assert job.finish()[1] == {"show": 1}


DRAWS = """
    @task
    def draw():
        ran("draw")
        return os.urandom(8).hex()

    @task
    def tag(value, member):
        ran("tag")
        return value, member

    drawn = [draw() for _ in range(3)]
    tagged = [tag(drawn[member], member) for member in (0, 1, 2)]
    print(sorted(sync(tagged)) == sorted(zip(sync(drawn), range(3))), len(set(sync(drawn))))
    pause()
"""


def test_equal_calls_keep_their_own_results(job_of):
    job = job_of(DRAWS)
    job.stop_part_way()
    job.edit(SCRIPT, "    drawn =", EXTRA + "    drawn =")
    job.edit(SCRIPT, "(0, 1, 2)", "(2, 0, 1)")
    assert job.finish()[1] == {"extra": 1}


def test_an_equal_call_that_was_not_done_does_not_take_a_later_ones_result(job_of):
    job = job_of("""
    @task
    def draw():
        ran("draw")
        if os.path.exists(FOLDER + "/fail"):
            raise ValueError
        return os.urandom(8).hex()

    @task
    def tag(value):
        ran("tag")
        return value

    has_failed = False
    first = draw()
    try:
        sync(first)
    except ValueError:
        if os.path.exists(FOLDER + "/fail"):
            os.remove(FOLDER + "/fail")
        has_failed = True
    second = draw()
    print(sync(tag(second)) == sync(second))
    assert not has_failed
    print(sync(first) == sync(second))
    """)
    (job.control / "fail").touch()
    assert job.run()[0].status == 1
    again, ran = job.run()  # The caught failure stands once more, and is then given up.
    assert (again.status, again.stdout) == (1, "True\n") and not ran, str(again)
    job.edit(SCRIPT, "    first =", EXTRA + "    first =")
    assert job.finish()[1] == {"extra": 1, "draw": 1}


FREED = """
    @task
    def make():
        ran("make")
        return np.full(2000, 7)

    @task
    def first(values):
        ran("first")
        return int(values[0])

    @task
    def last(values):
        ran("last")
        return int(values[-1])

    values = make()
    ends = [first(values)]
    del values
    print(len(set(sync(ends))))
    barrier()
    sync(extra(0, "later.txt"))
    pause()
"""


def test_a_freed_result_is_made_again_for_an_inserted_reader(job_of):
    job = job_of(FREED)
    job.stop_part_way()
    job.edit(SCRIPT, "[first(values)]", "[last(values), first(values)]")
    ran = job.finish()[1]
    assert (ran["make"], ran["last"], ran["extra"]) == (1, 1, 0)


def test_a_freed_result_that_comes_out_differently_is_never_mixed_with_the_old(job_of):
    job = job_of(FREED.replace("2000, 7", "2000, int.from_bytes(os.urandom(7))"))
    job.stop_part_way()
    job.edit(SCRIPT, "[first(values)]", "[last(values), first(values)]")
    stopped, _ = job.run()
    assert stopped.status and not stopped.stdout and "done anew" in stopped.stderr
    assert job.finish()[1] == {"make": 1, "first": 1, "last": 1}


def test_a_random_ensemble_stops_only_once_for_its_freed_results(job_of):
    source, _, loop = FREED.replace("2000, 7", "2000, int.from_bytes(os.urandom(7))").partition(
        "    values = make()\n"
    )
    body = textwrap.indent("    values = make()\n" + loop.replace("    pause()\n", ""), "    ")
    job = job_of(f"{source}    for member in range(4):\n{body}    pause()\n")
    job.stop_part_way()
    job.edit(SCRIPT, "[first(values)]", "[last(values), first(values)]")
    assert "done anew" in job.run()[0].stderr
    assert job.finish()[1] == {"make": 4, "first": 4, "last": 4}


NAMED = """
    @task
    def write(data: WriteFile, namelist: WriteFile):
        ran("write")
        pathlib.Path(data).write_text("restart")
        pathlib.Path(namelist).write_text(" " * PADDING + IN_FILE)
        return RETURNED

    @task
    def read(returned, data: ReadFile, namelist: ReadFile, version):
        return str(data) in (returned, pathlib.Path(namelist).read_text().strip())

    data, namelist = scratch("data"), scratch("namelist")
    returned = write(data, namelist)
    print(sync(read(returned, data, namelist, 1)))
    pause()
"""


@pytest.mark.parametrize(
    "words",
    [
        ("0", "''", "str(data)"),
        ("0", "''", "np.array([str(data)])"),
        ("0", "str(data)", "''"),
        ("2**21", "str(data)", "''"),
    ],
)
def test_a_result_that_names_a_scratch_path_is_kept_only_for_that_path(words, job_of):
    source = NAMED
    for name, word in zip(("PADDING", "IN_FILE", "RETURNED"), words, strict=True):
        source = source.replace(name, word)
    job = job_of(source)
    job.stop_part_way()
    assert not ran_until_stopped(job)
    job.edit(SCRIPT, "    data, namelist =", EXTRA + "    data, namelist =")
    job.edit(SCRIPT, "namelist, 1)", "namelist, 2)")
    outcome, ran = job.finish()
    assert outcome.stdout.endswith("True\n") and ran["write"] == 1


def test_a_scratch_path_that_is_passed_as_text_counts_whole(job_of):
    job = job_of("""
    text = str(scratch("data"))
    print(sync(task(lambda text: text.upper())(text)) == text.upper())
    pause()
    """)
    job.stop_part_way()
    job.edit(SCRIPT, "    text =", EXTRA + "    text =")
    job.finish()


def test_members_that_write_one_path_can_be_moved(job_of):
    job = job_of(MEMBERS.replace('scratch("history.npy")', '"history.npy"'))
    job.stop_part_way()
    job.edit(SCRIPT, "(0, 1, 2)", "(7, 1, 0, 2)")
    assert job.finish()[1] == ONE_MEMBER


def test_a_task_that_left_a_file_unwritten_is_not_skipped_after_another_writer(job_of):
    job = job_of("""
    @task
    def leave(out: WriteFile):
        pass

    sync(leave("out.txt"))
    pause()
    """)
    job.stop_part_way()
    job.edit(SCRIPT, "    sync(leave", "    extra(1, 'out.txt')\n    sync(leave")
    outcome, _ = job.run()
    assert outcome.status and "did not write out.txt" in outcome.stderr


def test_a_task_that_compares_times_sees_the_new_order_of_its_inputs(job_of):
    job = job_of("""
    @task
    def newest(paths: list[ReadFile]):
        return max(paths, key=os.path.getmtime)

    @task
    def slowly(out: WriteFile):
        time.sleep(0.05)
        pathlib.Path(out).touch()

    for name in "ab":
        slowly(name)
    print(sync(newest(["a", "b"])))
    pause()
    """)
    job.stop_part_way()
    job.edit(SCRIPT, '"ab"', '"ba"')
    assert job.finish()[0].stdout == "a\n"


def test_updates_of_one_accumulator_do_not_disturb_anothers(job_of):
    job = job_of("""
    @task
    def add(total: Accumulate[np.ndarray], number):
        ran("add")
        total += 1 / number

    total, other = np.zeros(200), np.zeros(200)
    for number in range(1, 2200):
        add(total, number)
    print(sync(total)[0])
    pause()
    """)
    job.stop_part_way()
    job.edit(SCRIPT, "    for number", "    add(other, -1)\n    for number")
    assert job.finish()[1] == {"add": 1}


def test_operations_on_files_are_not_named_as_tasks_that_run(job_of):
    job = job_of("""
    import shutil
    extra(1, "first")
    shutil.copy("first", "second")
    barrier()
    pause()
    """)
    job.stop_part_way()
    job.edit(SCRIPT, "extra(1", "extra(2")
    outcome, ran = job.finish()
    assert ran == {"extra": 1} and "extra (" in outcome.stderr, str(outcome)
    assert "on_paths" not in outcome.stderr
