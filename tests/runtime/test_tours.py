"""Tours with real workers, which only a job on many slots gets unless its master is told to."""

import json
import os
from collections import Counter

import pytest

from tests.support.clusters import running_cluster
from tests.support.scripts import ORACLE, assert_same, write_files

EAGER_MASTER = """
    import sys
    from pathlib import Path

    if "tessel.master" in sys.orig_argv:
        from tessel.core import tours

        def on_leg(self, host, leg, now, original=tours.Tours.on_leg):
            with open(Path(__file__).with_name("legs"), "a") as legs:
                print(len(leg.tickets), file=legs)
            original(self, host, leg, now)

        tours.Tours.on_leg = on_leg
        tours.LEAST_CORES, tours._LEAST_LINKS_A_SECOND, tours._SHORTEST_LINK_SECONDS = 1, 1, 0.03
        tours._LARGE_BYTES = 2**30
"""

MEMBERS, YEARS = 40, 6

# Its members meet all that ends a tour or a routine. States are small, modest or files.
SCRIPT = f"""
    import os, sys, time
    import numpy as np, psutil
    from tessel import Accumulate, ReadFile, ReadWrite, ReadWriteFile, WriteFile
    from tessel import sync, task, untracked

    board, trouble, outer = untracked(sys.argv[1]), sys.argv[2], sys.argv[3]
    is_real = board != os.devnull
    untracked(f"{{board}}.once")

    def is_first_time():
        try:
            return is_real and open(f"{{board}}.once", "x").close() is None
        except FileExistsError:
            return False

    @task
    def spin_up(member):
        return np.arange({{3: 140_000, 5: 5000, 7: 20}}.get(member % 10, 300)) * 1.0 + member

    @task
    def step(state: ReadWrite[np.ndarray], member, year, history: WriteFile):
        with open(board, "a") as calls:
            print(member, year, file=calls)
        time.sleep(0.04 * (1 + member * year % 3 / 4) * is_real)
        state *= 0.9
        state += year
        if (member, year) == (31, 3):
            if trouble == "raises":
                raise ValueError("the member has blown up")
            if trouble == "writes":
                open("warnings.txt", "w").write("a warning")
            if trouble == "node dies" and is_first_time():
                psutil.Process().parent().parent().kill()  # The template's parent is the node.
                time.sleep(600)
        if (member, year) in ((31, 4), (35, 2)) and trouble == "writes":
            state += len(open("warnings.txt").read())
        state.tofile(history)
        if member % 8 == 0:
            print("step", member, year)

    @task
    def protect(history: ReadWriteFile):
        os.chmod(history, 0o600)  # Every later history keeps this.

    @task
    def diagnose(history: ReadFile):
        return float(np.fromfile(history)[-1]), oct(os.stat(history).st_mode)

    @task
    def add(total: Accumulate[np.ndarray], history: ReadFile):
        total += np.fromfile(history)[:20]

    states, peaks, total = {{}}, {{}}, np.zeros(20)
    order = [(member, year) for member in range({MEMBERS}) for year in range({YEARS})]
    for member, year in sorted(order, key=lambda pair: pair[outer == "year"]):
        if year == 0:
            states[member] = spin_up(member)
        step(states[member], member, year, "history.bin")
        peaks[member, year] = diagnose("history.bin")
        if year == {YEARS} - 1:
            add(total, "history.bin")
            del states[member]
        if (member, year) == ({MEMBERS} - 3, {YEARS} - 1):
            protect("history.bin")
    print(sync(peaks), sync(total).tolist())
"""


# Each step reads the file of the one before, which may be small, in memory, a file or a bare one.
RESTARTS = f"""
    import hashlib, os, sys, time
    from pathlib import Path
    from tessel import ReadFile, WriteFile, sync, task, untracked

    board = untracked(sys.argv[1])

    @task
    def step(member, year, old: ReadFile, new: WriteFile):
        with open(board, "a") as calls:
            print(member, year, file=calls)
        time.sleep(0.05 * (board != os.devnull))
        digest = hashlib.sha1(Path(old).read_bytes() + bytes([member, year])).digest()
        Path(new).write_bytes(digest * {{9: 450_000, 10: 60_000, 11: 5000}}.get(member, 100))
        return digest

    Path("start").write_text("at rest")
    digests = []
    for member in range(12):
        names = ["start", *(f"{{member}}-{{year % 2}}" for year in range({YEARS}))]
        digests += [step(member, year, *names[year : year + 2]) for year in range({YEARS})]
    print(sync(digests))
"""


@pytest.fixture
def run(tmp_path):
    """Run the script in tours, and check it against the oracle. Return its steps' attempts."""

    def run(cluster, trouble, outer="member", options=(), script=SCRIPT):
        write_files(tmp_path, {"site/sitecustomize.py": EAGER_MASTER})
        for name in "plain", "real":
            write_files(tmp_path / name, {"script.py": script})
        path = [str(tmp_path / "site"), *filter(None, [os.environ.get("PYTHONPATH")])]
        actual = cluster.runner.run(
            tmp_path / "real",
            args=[tmp_path / "calls", trouble, outer],
            options=options,
            env={"PYTHONPATH": os.pathsep.join(path)},
        )
        assert_same(ORACLE.run(tmp_path / "plain", args=[os.devnull, trouble, outer]), actual)
        assert sum(map(int, (tmp_path / "site/legs").read_text().split())) > YEARS
        return Counter((tmp_path / "calls").read_text().splitlines())

    return run


@pytest.mark.parametrize("outer", ["member", "year"])
def test_each_step_is_run_and_traced_once(run, cluster, tmp_path, outer):
    attempts = run(cluster, "none", outer, ["--trace", tmp_path / "trace.json"])
    assert list(attempts.values()) == [1] * MEMBERS * YEARS
    events = json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    steps = [event for event in events if event.get("name") == "step"]
    assert len(steps) == MEMBERS * YEARS
    assert all(step["tid"] for step in steps), "a step has no worker"


@pytest.mark.parametrize("trouble", ["raises", "writes"])
def test_a_step_with_other_news_ends_its_chain(run, cluster, trouble):
    run(cluster, trouble)


@pytest.mark.parametrize("trouble", ["raises", "writes"])
def test_so_does_one_whose_state_stays_in_its_worker(run, cluster, trouble):
    run(cluster, trouble, script=SCRIPT.replace("get(member % 10, 300)", "get(0, 40_000)"))


def test_steps_hand_files_of_any_size_to_later_turns(run, cluster):
    assert list(run(cluster, "none", script=RESTARTS).values()) == [1] * 12 * YEARS


def test_chains_outlive_their_node(run, tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=3, slots=3) as cluster:
        run(cluster, "node dies")
        assert sorted(node["alive"] for node in cluster.status()["nodes"]) == [False, True, True]
