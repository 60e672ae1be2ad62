"""A run that is stopped, and resumed unchanged, skips what was done and gives the same answer."""

import pytest

from tests.resume.jobs import ALL_TASKS, FILES, Job
from tests.support.scripts import EMBEDDED, PYTHON, SCRIPT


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


@pytest.mark.parametrize("all_get_one", [False, True])
def test_hash_seed_matters_only_to_calls_that_get_a_set(all_get_one, job):
    others = {"step": 6, "add": 6} if all_get_one else {}
    # The script holds what `spin_up` made. If not, whether that is still stored is up to timing.
    job.edit(SCRIPT, "total, states = np.zeros(3), []", "total, states, ics = np.zeros(3), [], []")
    job.edit(SCRIPT, "states.append(spin_up(", "states.append(np.zeros(3)), ics.append(spin_up(")
    job.edit(SCRIPT, "Settings(rate=0.1), history", "Settings(rate=0.1), history, ics[-1]")
    if not all_get_one:
        job.edit(SCRIPT, '{"co2", "ch4", "n2o", "o3"}', '{"co2"}')
    job.stop_part_way(env={"PYTHONHASHSEED": "1"})
    assert job.finish(env={"PYTHONHASHSEED": "2"})[1] == {"unrelated": 1} | others


SET_LOOP = """
from model import draw
import control
print(sorted((name, float(draw(name))) for name in {f"station{n}" for n in range(20)}))
control.pause()
"""
MODEL = """
import tessel, control
@tessel.task
def draw(name):
    control.ran(name)
    return len(name)
"""


def test_a_loop_over_a_set_may_come_in_another_order(tmp_path):
    job = Job(tmp_path, PYTHON, {SCRIPT: SET_LOOP, "model.py": MODEL})
    job.stop_part_way(env={"PYTHONHASHSEED": "1"})
    assert not job.finish(env={"PYTHONHASHSEED": "2"})[1]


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
        with open(untracked("../seen"), "a") as file:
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


def test_log_is_whole_again_and_a_cache_is_filled_once(cluster, tmp_path):
    script = """
        import functools, logging
        from control import pause, ran
        from tessel import *

        logging.basicConfig(filename="run.log", filemode="w", level="INFO")

        @functools.cache
        def table():
            print("loading")
            return 2

        @task
        def step(year):
            ran("step")
            logging.info("year %d gives %d", year, year * table())

        for year in range(8):
            logging.info("calling")
            step(year)
            if year == 3:
                barrier()
                pause()
    """
    job = Job(tmp_path, cluster.runner, {SCRIPT: script})
    job.stop_part_way()
    assert job.finish()[1]["step"] == 4
