"""`tessel cost`. Each task notes its own time, so no figure depends on how busy the machine is."""

import os
import signal

import pytest

from tests.logbook.desk import Desk
from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import NO_SCOUTS

WORK = """
    import os, time, tessel

    signs = tessel.untracked(os.environ["SIGNS"])

    def note(name, began):
        with open(f"{signs}/{name}", "a") as notes:
            print(time.perf_counter() - began, file=notes)

    def work(name, seconds):
        began = time.perf_counter()
        time.sleep(seconds)
        note(name, began)
"""


def noted(desk, name):
    path = desk.signs / name
    return sum(map(float, path.read_text().split())) / 3600 if path.exists() else 0


def lines_of(desk):
    return {line["task"]: line for line in desk.json("cost")["lines"]}


def test_hours_add_up_by_line_over_runs_though_an_edit_moves_the_lines(desk):
    desk.env |= NO_SCOUTS  # An attempt would end at its note, and count as lost time.
    desk.write(f"""{WORK}
    @tessel.task(cores=2)
    def model(member):
        work("model", 0.3)
        return 1.0

    @tessel.task(retries=1)
    def analyse(total: tessel.Accumulate[list], value):
        work("analyse", 0.3)
        total.append(value / 0)

    began = time.perf_counter()
    total, values = [], [tessel.sync(model(member)) for member in range(3)]
    note("models", began)
    began = time.perf_counter()
    try:
        analyse(total, sum(values))
        print(tessel.sync(total))
    finally:
        note("analysis", began)
    """)
    desk.run(status=1)
    lost, lost_wait = noted(desk, "analyse"), noted(desk, "analysis")
    desk.edit("value / 0)", "value)\n\n")
    desk.run()
    total, lines = desk.json("cost", "script.py"), lines_of(desk)
    model, analyse = lines["model"], lines["analyse"]
    assert (model["calls"], model["lost_core_hours"], analyse["calls"]) == (3, 0, 1)
    assert model["site"].endswith("script.py:27") and analyse["site"].endswith("script.py:31")
    # A call takes longer than its task notes, and less long than the script waits for it.
    assert 2 * noted(desk, "model") <= model["core_hours"] <= 2 * noted(desk, "models")
    assert lost <= analyse["lost_core_hours"] <= lost_wait
    useful = analyse["core_hours"] - analyse["lost_core_hours"]
    assert noted(desk, "analyse") - lost <= useful <= noted(desk, "analysis") - lost_wait
    runs = total["runs"]
    assert [(run["state"], run["calls"]) for run in runs] == [("stopped", 3), ("finished", 1)]
    assert total["core_hours"] == pytest.approx(sum(run["core_hours"] for run in runs))
    assert "\nscript.py:27  model    3  " in desk.ask("cost")
    next(desk.home.glob("logbooks-1/*/*1.run")).unlink()
    assert "lacks run 1," in desk.ask("cost")


def test_attempts_that_a_lost_node_and_a_kill_cut_off_are_charged(tmp_path):
    with running_cluster(tmp_path / "basin", nodes=3, slots=1) as cluster:
        desk = Desk(tmp_path, cluster.runner)
        desk.write(f"""{WORK}
    @tessel.task
    def model(member):
        while True:
            work(os.getpid(), 0.1)

    for member in range(9):
        model(member)
    """)

        def least():
            workers = [noted(desk, each.name) for each in desk.signs.iterdir()]
            return min(workers) * 3600 if len(workers) >= 3 else 0

        def charged_for_most():
            spent = sum(noted(desk, each.name) for each in desk.signs.iterdir())
            return (hours := desk.json("cost")["core_hours"]) > 0.8 * spent and hours

        with desk.start() as running:
            running.wait_for(lambda: least() > 3, "all three nodes to have worked")
            charged = wait_until(charged_for_most, "the logbook to have the running attempts")
            os.kill(cluster.status()["nodes"][0]["pid"], signal.SIGKILL)
            running.wait_for(lambda: not cluster.status()["nodes"][0]["alive"], "its loss")
            running.kill()
        wait_until(lambda: desk.json("cost")["runs"][0]["state"] == "stopped", "its master's end")
    total = desk.json("cost")
    assert total["calls"] == 0 and total["lost_core_hours"] == pytest.approx(total["core_hours"])
    assert charged <= total["core_hours"] < 3 * total["runs"][0]["seconds"] / 3600
