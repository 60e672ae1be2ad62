"""With real workers, a twin overtakes a stuck task, and no outside effect comes twice."""

import json
import select
import socket

import pytest

from tests.promises.jobs import TESSEL
from tests.support.scripts import Runner, write_files

COMMON = """
import os, sys, time
from pathlib import Path
import tessel

rows, gate, niceness = tessel.untracked(sys.argv[1]), sys.argv[2], os.nice(0)

def is_on_slow_node():
    return os.nice(0) > niceness

def await_gate():
    while not os.path.exists(gate):
        time.sleep(0.05)

def add_row(member):
    with open(rows, "a") as file:
        file.write(f"{member}\\n")
"""


class Job:
    def __init__(self, testbed, gate):
        self._testbed, self._gate = testbed, gate
        self.folder, self.rows = testbed.folder / "work", testbed.folder / "rows"

    def start(self, text, **env):
        write_files(self.folder, {"script.py": COMMON + text})
        runner = Runner((*TESSEL, "run", "--cluster", str(self._testbed.cluster)))
        return runner.start(self.folder, args=[self.rows, self._gate], env=env)

    def busy_cores(self):
        nodes = json.loads(self._testbed.command("status", "--json").stdout)["nodes"]
        return [node["busy_cores"] for node in nodes]


@pytest.fixture
def job(testbed, gate):
    for process in testbed.nodes[0].family():
        process.nice(process.nice() + 1)
    return Job(testbed, gate)


STUCK = """
@tessel.task
def model(member, output: tessel.WriteFile):
    print("member", member)
    with open("log", "a") as log:
        log.write(f"{member}\\n")
    await_gate() if is_on_slow_node() else time.sleep(1)
    Path(output).write_text(str(member))
    os.write(2, b"ended %d\\n" % member)
    return is_on_slow_node()

print(tessel.sync([model(member, f"out{member}") for member in range(6)]))
"""


def test_twins_finish_what_a_node_never_would(job):
    with job.start(STUCK) as run:
        outcome = run.finish()
    assert outcome.stdout == "".join(f"member {n}\n" for n in range(6)) + f"{[False] * 6}\n"
    assert (job.folder / "log").read_text().split() == list("012345")
    assert [(job.folder / f"out{n}").read_text() for n in range(6)] == list("012345")
    assert [outcome.stderr.count(f"ended {n}") for n in range(6)] == [1] * 6


LATE_EFFECT = """
@tessel.task(cores=2)
def model(member):
    time.sleep(1)
    if not member:
        await_gate()
        add_row(member)

done = [model(member) for member in range(3)]
tessel.sync(done[1:])
os.write(2, b"the others are done\\n")
tessel.sync(done)
"""


def test_both_attempts_end_before_an_effect_and_a_third_has_it(job, gate):
    with job.start(LATE_EFFECT) as run:
        run.wait_for(lambda: "others are done" in run.stderr, "the quick tasks")
        run.wait_for(lambda: sorted(job.busy_cores()) == [0, 2, 2], "the twin")
        gate.touch()
        outcome = run.finish()
    assert outcome.status == 0 and job.rows.read_text() == "0\n"
    assert "twice" not in outcome.stderr


THROUGH_A_DOOR = """
import reporter

@tessel.task(cores=2, stateless=True)
def model(member):
    time.sleep(1)
    os.write(reporter.LINE, b"%d" % member)
    time.sleep(0 if member else 8)

tessel.sync([model(member) for member in range(3)])
"""


def test_a_connection_from_an_import_keeps_a_task_from_getting_a_twin(job, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        text = f"import os, socket\nos.dup2(socket.create_connection({address}).detach(), 77)\n"
        library = tmp_path / "site-packages"
        write_files(library, {"reporter.py": text + "LINE = 77\n"})
        with job.start(THROUGH_A_DOOR, PYTHONPATH=str(library)) as run:
            assert (outcome := run.finish()).status == 0, outcome.stderr
        heard = b""
        while select.select([server], [], [], 0)[0]:
            with server.accept()[0] as line:
                heard += line.recv(100)
    assert sorted(heard) == list(b"012")
