"""Bundles, which only a job on thousands of slots gets unless its master is told otherwise."""

import json
import os
from collections import Counter
from unittest import mock

import msgspec
import pytest

from tessel.node.cores import Cores
from tessel.node.session import Session
from tessel.protocol import nodes as wire
from tessel.protocol.work import Body, Call, Define, Finished, Kind, Outcome, Part, Setup
from tests.support.clusters import running_cluster
from tests.support.scripts import ORACLE, assert_same, write_files

EAGER_MASTER = """
    import sys
    from pathlib import Path

    if "tessel.master" in sys.orig_argv:
        from tessel.core import dispatch, placement, units

        def on_split(self, host, split, original=dispatch.Dispatcher.on_split):
            with open(Path(__file__).with_name("splits"), "a") as splits:
                print(split.pieces, file=splits)
            original(self, host, split)

        dispatch.Dispatcher.on_split = on_split
        units.MASTER_SECONDS_A_UNIT, units._PIECE_SECONDS = 1.0, 0.002
        placement.Placement.widest_bundle = 4
"""

# Under the oracle a failure would end the loop of calls, so there those tasks return None.
SCRIPT = """
    import os, sys, time
    from pathlib import Path
    import numpy as np, psutil
    from tessel import ReadWrite, WriteFile, sync, task, untracked

    board, real = untracked(sys.argv[1]), sys.argv[2:]
    untracked(f"{board}.killed")

    def work(n):
        with open(board, "a") as calls:
            print(n, file=calls)
        time.sleep(0.02)
        if n in (21, 26, 106) and not real:
            return None
        if n == 30 and real == ["deadly"] and not os.path.exists(f"{board}.killed"):
            Path(f"{board}.killed").touch()
            psutil.Process().parent().parent().kill()  # The template's parent is the node.
            time.sleep(600)
        if n == 21:
            raise ValueError(n)
        if n == 26:
            os._exit(3)
        if n == 106:
            time.sleep(600)
        if n % 5 == 0:
            print("task", n, "." * (3000 if n == 10 else 1))
        return np.full((3, 5000, 300_000)[n % 3], n)

    @task
    def make(n, out: WriteFile):
        Path(out).write_text(str(n) * (700_000 if n % 7 == 0 else 1))
        return work(n)

    @task
    def double(state: ReadWrite[np.ndarray]):
        state *= 2

    limited = task(timeout=3)(work)
    made = [make(n, f"{n}.txt") if n not in (21, 26) else task(work)(n) for n in range(48)]
    made += [limited(n) for n in range(100, 112)]
    states = [np.full(3 + 50 * n, n) for n in range(12)]
    for state in states * 3:
        double(state)
    for n, result in enumerate(made + states):
        try:
            print(n, int(sync(result).sum()))
        except Exception as error:
            print(n, "failed")
            print(n, type(error).__name__, file=sys.stderr)
"""


@pytest.fixture
def run(tmp_path):
    """Run the script in bundles, and check it against the oracle."""

    def run(cluster, mode, *options):
        write_files(tmp_path, {"site/sitecustomize.py": EAGER_MASTER})
        for name in "plain", "real":
            write_files(tmp_path / name, {"script.py": SCRIPT})
        path = [str(tmp_path / "site"), *filter(None, [os.environ.get("PYTHONPATH")])]
        actual = cluster.runner.run(
            tmp_path / "real",
            args=[tmp_path / "calls", mode],
            options=options,
            env={"PYTHONPATH": os.pathsep.join(path)},
        )
        assert_same(ORACLE.run(tmp_path / "plain", args=[os.devnull]), actual)
        failures = {"21 ValueError", "26 TaskCrashed", "54 TaskCrashed"}
        assert failures <= {*actual.stderr.splitlines()}
        assert {1, 2} <= {min(int(n), 2) for n in (tmp_path / "site/splits").read_text().split()}

    return run


def test_bundles_outlive_a_wide_node_that_is_killed_under_them(run, tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=3, slots=8) as cluster:
        run(cluster, "deadly")
        assert sorted(node["alive"] for node in cluster.status()["nodes"]) == [False, True, True]


def test_bundles_run_and_trace_each_task_once(run, cluster, tmp_path):
    calls, trace = tmp_path / "calls", tmp_path / "trace.json"
    run(cluster, "real", "--trace", trace)
    assert Counter(map(int, calls.read_text().split())) == Counter([*range(48), *range(100, 112)])
    events = json.loads(trace.read_text())["traceEvents"]
    traced = Counter(event["name"] for event in events if event.get("cat") == "task")
    assert traced == {"make": 46, "work": 12, "double": 36}  # A crash is only a mark.


def test_a_piece_that_outlives_its_cancelled_bundle_ends_when_a_draining_node_seals():
    """Its Split crosses the Cancel, so the master takes the node for idle and has it seal."""
    line, data, workers = mock.Mock(), mock.Mock(), mock.Mock()
    data.user_files.gather = lambda wants, done: done([])
    attach, network, later = wire.Attach("job", "user", 1, Setup({}, b"")), mock.Mock(), mock.Mock()
    cores = Cores(2, 0)
    around = ("here", 1), network, lambda _: workers, later
    session = Session(attach, line, data, cores, mock.Mock(), *around)
    body = Body([Call(0, ticket, 0, b"", []) for ticket in (1, 2, 3)], [], {}, {}, 0.1)
    run = wire.Run(1, 0, [], msgspec.msgpack.encode(body), False, None, [[0, 1], [2]])
    for message in Define(0, Kind("a", 0, b"")), wire.Open(1, ("partner", 1)), run:
        session.on_message(message)
    session.on_worker(2, Finished(Outcome(1, False, 1, [], [0.1], 0.1), [Part(0, 0)]))

    session.on_message(wire.Cancel(1))
    session.on_message(wire.Seal())

    assert workers.kill.call_args_list == [mock.call(3), mock.call(2)]
    assert not cores.busy_cores
