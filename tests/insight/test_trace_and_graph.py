"""`tessel run --trace` and `tessel graph`."""

import itertools
import json
import re
import shutil
from collections import Counter
from xml.etree import ElementTree

import pytest

from tests.support.commands import TESSEL, Command, tessel
from tests.support.scripts import EMBEDDED, SEQUENTIAL, Runner, write_files

GRAPH = Runner((TESSEL, "graph"))
SCRIPT = """
    import os, sys, time
    import tessel
    from tessel import Accumulate, ReadWrite, task

    @task
    def start():
        time.sleep(0.05)
        return [0]

    @task
    def step(state: ReadWrite[list]):
        state[0] += 1

    @task
    def add(total: Accumulate[list], state):
        total.append(state[0])

    total = []
    for member in range(2):
        state = start()
        for _ in range(int(sys.argv[1])):
            step(state)
        add(total, state)
    print(tessel.sync(total))
"""


def complete_events(path):
    return [event for event in json.loads(path.read_text())["traceEvents"] if event["ph"] == "X"]


def test_a_trace_has_one_event_for_each_task(tmp_path):
    ending = "    task(lambda: 1 / 0)()\n"
    write_files(tmp_path, {"script.py": SCRIPT + ending, "trace.json": "x" * 10**7})
    outcome = EMBEDDED.run(tmp_path, options=["--trace", "trace.json"], args=["5000"])
    assert outcome.stdout == "[5000, 5000]\n", str(outcome)
    events = complete_events(tmp_path / "trace.json")
    names = Counter(event["name"] for event in events if event["cat"] == "task")
    assert names == {"start": 2, "step": 10_000, "add": 2, "<lambda>": 1}
    assert [event["name"] for event in events if event["args"].get("failed")] == ["<lambda>"]
    for event in events:
        assert 0 <= event["ts"] <= event["ts"] + event["dur"] <= outcome.report["seconds"] * 1e6
        if event["name"] == "start":
            assert event["dur"] >= 49_000
            assert event["args"]["line"] == f"{tmp_path / 'script.py'}:20"
    events.sort(key=lambda event: (event["tid"], event["ts"], event["dur"]))
    for first, second in itertools.pairwise(events):
        assert first["tid"] != second["tid"] or first["ts"] + first["dur"] <= second["ts"]


def test_a_trace_is_whole_while_the_run_goes_on_and_after_a_kill(tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT + "    time.sleep(600)\n"})
    trace = tmp_path / "trace.json"
    with EMBEDDED.start(tmp_path, options=["--trace", trace], args=["3"]) as running:
        running.wait_for(lambda: trace.exists() and trace.read_text().count('"add"') == 2, "events")
        running.kill()
    assert sum(event["cat"] == "task" for event in complete_events(trace)) == 10


@pytest.mark.parametrize(
    ("runner", "path", "message"),
    [
        (EMBEDDED, "absent/trace.json", "cannot write absent/trace.json: No such file"),
        (SEQUENTIAL, "trace.json", "cannot go with --sequential"),
    ],
)
def test_a_trace_that_cannot_be_made_is_refused_before_the_script(tmp_path, runner, path, message):
    write_files(tmp_path, {"script.py": "print('ran')"})
    outcome = runner.run(tmp_path, options=["--trace", path])
    assert outcome.status and not outcome.stdout
    assert message in outcome.stderr
    assert "Traceback" not in outcome.stderr


def test_a_graph_has_the_versions_between_tasks(tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT})
    outcome = GRAPH.run(tmp_path, args=["2", "--for-the-script"])
    assert outcome.status == 0, str(outcome)
    assert "[2, 2]" in outcome.stderr
    names = dict(re.findall(r'(t\d+) \[label="([\w.]+)[ #\d]*\\nscript.py:\d+"', outcome.stdout))
    writers = {version: task for task, version in re.findall(r"(t\d+) -> (v\d+)", outcome.stdout)}
    edges = Counter(
        (names[writers[version]], names[task])
        for version, task in re.findall(r"(v\d+) -> (t\d+)", outcome.stdout)
    )
    for edge in ("start", "step"), ("step", "step"), ("step", "add"), ("add", "tessel.replay"):
        assert edges[edge] == 2
    labels = Counter(re.findall(r'v\d+ \[label="(\w+)', outcome.stdout))
    assert (labels["result"], labels["state"], labels["total"]) == (2, 4, 3)
    assert '"step #4' in outcome.stdout
    assert "No unfinished jobs" in tessel("jobs")


@pytest.mark.skipif(not shutil.which("dot"), reason="Graphviz is not installed")
def test_a_picture_keeps_names_as_text(tmp_path):
    name = 'a "b" \\N &lt; <i>.py'
    write_files(tmp_path, {name: SCRIPT})
    outcome = GRAPH.run(tmp_path, name, options=["-o", "graph.SVG"], args=["1"])
    assert outcome.status == 0, str(outcome)
    assert f"{name}:22" in ElementTree.parse(tmp_path / "graph.SVG").getroot().itertext()


def test_a_large_graph_is_refused_without_running_it_all(tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT})
    with Command([TESSEL, "graph", "script.py", 10**12], folder=tmp_path) as command:
        assert command.wait() == 1
        assert "too large to draw" in command.stderr
        assert not command.stdout
