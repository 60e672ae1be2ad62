"""Each finding of `tessel why`, from a real script that has that problem and runs until killed."""

import json
import os
import signal
import textwrap
import time

import msgspec
import pytest

from tessel.cli.survey import all_jobs
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel
from tests.support.scripts import EMBEDDED, write_files

PRELUDE = """\
import itertools, os, pathlib, time
import numpy as np
import tessel
from tessel import Accumulate, ReadWrite, task

@task
def work(seconds, *inputs):
    time.sleep(seconds)
    return 1.0

@task
def add(total: ReadWrite[np.ndarray], value):
    time.sleep(0.05)
    total += value

"""
BUSY = "results = [work(0.1) for _ in range(20_000)]"

CASES = {
    "write_chain": """
        total = np.zeros(3)
        for _ in range(4000):
            add(total, 1.0)  # here
    """,
    "result_chain": """
        x = 0
        for _ in range(5000):
            x = work(0.05, x)  # here
    """,
    "sync_in_loop": """
        while True:
            x = work(0.05)
            tessel.sync(x)  # here
    """,
    "window": """
        for member in itertools.count():
            state = np.zeros(3)
            for year in range(60):
                add(state, 1.0)  # here
    """,
    "script": """
        while True:
            work(0.01)  # here
            time.sleep(0.3)
    """,
    "short_tasks": """
        @task
        def double(x):
            return 2 * x

        for x in itertools.count():
            double(x)  # here
    """,
    "claim": """
        from tessel.launch.resources import usable_memory

        @task(memory=usable_memory() // 2)  # All that a node has.
        def greedy():
            time.sleep(0.1)

        for _ in range(5000):
            greedy()  # here
    """,
    "storing": """
        @task
        def blank():
            return np.zeros(250_000)

        kept = []
        for _ in range(100_000):
            kept = [*kept[-50:], blank()]  # here
    """,
    "replay": """
        class Slow:
            def __radd__(self, total):
                time.sleep(0.02)
                return total + 1

        @task
        def count(into: Accumulate[dict]):
            into["slow"] += Slow()

        totals = {"slow": 0}
        for _ in range(10_000):
            count(totals)  # here
    """,
}
OPTIONS = {
    "storing": ["--window", "5kB"],
    "window": ["--window", "10kB"],
    "short_tasks": ["--window", "8MB"],
}


def start(runner, folder, body, options=()):
    write_files(folder, {"script.py": PRELUDE + textwrap.dedent(body)})
    return runner.start(folder, options=options)


def await_limits(running, wanted, cluster=None):
    return await_job(running, lambda job: wanted(job["insight"]["limits"]), cluster)


def await_job(running, wanted, cluster=None):
    """Wait until `wanted(job)` holds for the first job, and return it as `why --json` does."""
    seen = {}

    def holds():
        jobs = all_jobs(cluster and cluster.folder)
        seen.update(msgspec.to_builtins(min(jobs, key=lambda job: job.opened, default={})))
        time.sleep(0.1)
        return seen.get("insight") and wanted(seen)

    try:
        running.wait_for(holds, "the finding")
    except AssertionError as error:
        error.add_note(json.dumps(seen, indent=2))
        raise
    return seen


def is_worst(cause):
    return lambda limits: limits and limits[0]["cause"] == cause and limits[0]["recent"] > 0.3


@pytest.mark.parametrize("cause", CASES)
def test_the_worst_limit_is_named_with_its_line(cause, tmp_path):
    with start(EMBEDDED, tmp_path, CASES[cause], OPTIONS.get(cause, ())) as running:
        limit = await_limits(running, is_worst(cause))["insight"]["limits"][0]
    lines = (tmp_path / "script.py").read_text().splitlines()
    (number,) = [number for number, line in enumerate(lines, 1) if line.endswith("# here")]
    assert limit["site"] == f"{tmp_path / 'script.py'}:{number}"
    assert limit["source"] == lines[number - 1].strip()


def test_the_one_slow_task_is_named_once_it_has_cost_more_than_the_quick_ones(tmp_path):
    body = """
        quick = [work(0.01) for _ in range(10)]
        slow = work(600)  # here
        tessel.barrier()
    """
    with start(EMBEDDED, tmp_path, body) as running:
        shared = await_job(running, lambda job: job["done"] == 10)["insight"]["seconds"]
        job = await_job(running, lambda job: job["insight"]["seconds"] > 3 * shared + 3)
    assert is_worst("few_tasks")(limits := job["insight"]["limits"])
    assert limits[0]["site"] == f"{tmp_path / 'script.py'}:{PRELUDE.count(os.linesep) + 3}"
    assert limits[0]["source"] == "slow = work(600)  # here"


def test_a_chain_that_falls_behind_is_named_while_other_tasks_still_fill_the_slots(tmp_path):
    body = """
        total = np.zeros(3)
        for _ in range(10_000):
            add(total, work(0.02))  # here
    """
    with start(EMBEDDED, tmp_path, body) as running:
        job = await_limits(running, lambda limits: limits and limits[0]["ahead"] > 0.3)
        assert "of the time left" in tessel("why")
    limit = job["insight"]["limits"][0]
    assert (limit["cause"], limit["source"][-6:]) == ("write_chain", "# here")
    assert job["done"] < 10_000
    assert job["insight"]["seconds_left"] >= 0.05 * (job["submitted"] / 2 - job["done"])


def test_a_chain_is_not_judged_by_the_task_that_it_starts_from(tmp_path):
    body = """
        add(np.zeros(3), 1.0)
        tessel.barrier()
        total = np.zeros(3)
        for number in range(10_000):
            add(total, work(0.02 if number else 600))
    """
    with start(EMBEDDED, tmp_path, body) as running:
        job = await_limits(running, lambda limits: limits and limits[0]["ahead"] > 0.3)
    assert job["insight"]["limits"][0]["cause"] == "write_chain"


def test_a_window_that_an_accumulator_has_filled_is_not_blamed(tmp_path):
    body = """
        total = np.zeros(3)
        while True:
            add(total, work(0.001))
    """
    with start(EMBEDDED, tmp_path, body, ["--window", "200kB"]) as running:
        job = await_limits(running, lambda limits: any(x["recent"] > 0.3 for x in limits))
    assert "window" not in [x["cause"] for x in job["insight"]["limits"] if x["recent"] > 0.3]


def test_long_tasks_count_as_useful_before_they_end(tmp_path):
    def is_mostly_useful():
        insights = [job.insight for job in all_jobs(None) if job.insight]
        return insights and insights[0].ideal_seconds > insights[0].seconds / 2

    with start(EMBEDDED, tmp_path, "results = [work(600) for _ in range(8)]") as running:
        running.wait_for(is_mostly_useful, "half of ideal speed")


def test_the_text_has_the_line_and_the_remedy(tmp_path):
    with start(EMBEDDED, tmp_path, CASES["write_chain"]) as running:
        job = await_limits(running, is_worst("write_chain"))
        for name in "./script.py", job["name"], job["id"][:6].upper():
            text = tessel("why", name)
            assert "add(total, 1.0)" in text
            assert "declare it Accumulate" in text
        with Command([TESSEL, "why", "other.py"]) as why:
            assert why.wait() == 1
            assert "no unfinished job matches 'other.py'" in why.stderr
        running.interrupt()
        running.wait()
    assert "The job is stopped" in tessel("why", "script.py")


@pytest.mark.parametrize(("nodes", "slots"), [(2, 2), (4, 1)])
def test_a_busy_job_is_held_back_only_once_another_shares_the_nodes(tmp_path, nodes, slots):
    with (
        running_cluster(tmp_path / "cluster", nodes, slots) as cluster,
        start(cluster.runner, tmp_path / "first", BUSY) as first,
    ):
        first.wait_for(lambda: "4 running" in first.stderr, "the first job to be busy")
        job = await_limits(first, lambda limits: all(x["recent"] < 0.3 for x in limits), cluster)
        assert job["insight"]["slots"] == 4
        with start(cluster.runner, tmp_path / "second", BUSY):
            await_limits(first, is_worst("fair_share"), cluster)
            job = json.loads(
                tessel("why", "first/script.py", "--json", "--cluster", cluster.folder)
            )
            assert job["insight"]["limits"][0]["cause"] == "fair_share"
            assert tessel("why", "--cluster", cluster.folder).count("of ideal speed") == 2


def test_a_transfer_is_named(tmp_path):
    body = """
        @task
        def field():
            return np.ones(2_000_000)

        while True:
            fields = [field() for _ in range(8)]
            tessel.sync([work(0, *fields) for _ in range(4)])  # here
    """
    with (
        running_cluster(tmp_path / "cluster", nodes=4, slots=1) as cluster,
        start(cluster.runner, tmp_path, body) as running,
    ):
        await_limits(
            running,
            lambda limits: any(
                x["cause"] == "transfer" and "# here" in x["source"] for x in limits
            ),
            cluster,
        )


def test_full_disks_are_named(tmp_path):
    body = """
        @task
        def field():
            time.sleep(0.05)
            return np.ones(250_000)

        fields = [field() for _ in range(1000)]
    """
    with (
        running_cluster(tmp_path / "cluster", options=["--store-size", "20MB"]) as cluster,
        start(cluster.runner, tmp_path, body) as running,
    ):
        await_limits(running, is_worst("disks"), cluster)


def test_a_missing_input_is_named_and_then_the_lack_of_nodes(tmp_path):
    body = """
        @task
        def field(outside):
            os.path.exists(outside)  # So no remake ends the wait for its nodes.
            return np.ones(1_000_000)

        data = field(tessel.untracked(os.path.abspath("outside")))  # here
        tessel.barrier()
        open("stored", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.05)
        work(0, data)
    """
    with (
        running_cluster(tmp_path / "cluster", nodes=4, slots=1) as cluster,
        start(cluster.runner, tmp_path, body) as running,
    ):
        running.wait_for((tmp_path / "stored").exists, "the field")
        nodes = sorted(cluster.status()["nodes"], key=lambda node: -node["stored_bytes"])
        for signal_number in signal.SIGSTOP, signal.SIGKILL:  # Neither can be copied meanwhile.
            for node in nodes[:2]:
                os.kill(node["pid"], signal_number)
        (tmp_path / "go").touch()
        job = await_limits(running, is_worst("missing_input"), cluster)
        assert "# here" in job["insight"]["limits"][0]["source"]
        assert job["insight"]["short_packs"] == 1
        assert f"lost node {nodes[0]['name']}" in running.stderr
        os.kill(nodes[2]["pid"], signal.SIGKILL)
        await_limits(running, is_worst("nodes"), cluster)


def test_an_input_that_is_made_again_is_named(tmp_path):
    body = """
        @task
        def field(folder):
            time.sleep(600 * os.path.exists(tessel.untracked(f"{folder}/second")))
            return np.ones(500_000)

        data = field(os.getcwd())  # here
        work(0, data)
        if os.path.exists("second"):
            tessel.barrier()
            work(0, data)
        else:
            tessel.barrier()
            del data
            home = pathlib.Path(os.environ["TESSEL_HOME"])
            # Its own files, named PACK.OFFSET, go only once the ledger has recorded that.
            while list(home.glob("jobs/*/data/node*/packs-*/*/*.[0-9]*")):
                tessel.sync(work(0.05))
            raise KeyboardInterrupt
    """
    with start(EMBEDDED, tmp_path, body) as first:
        first.wait()
    (tmp_path / "second").touch()
    with start(EMBEDDED, tmp_path, body) as second:
        job = await_limits(second, is_worst("remaking"))
    assert "# here" in job["insight"]["limits"][0]["source"]
