"""What a task with undeclared files turns out to need has been kept, and little else.

Results are random here, so a done task that had to run again would stop the job.
"""

import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

PRELUDE = """
@task
def step(state: ReadWrite[list], history: WriteFile):
    state[:] = [state[0] + 1, os.urandom(5000)]
    Path(history).write_bytes(b"%05d" % state[0] + state[1])
@task
def slow():
    time.sleep(1)
    Path("forcing").write_text("2")
Path("forcing").write_text("1")
state = [0, b""]
"""

SCRIPTS = {
    "a-replaced-output": """
        @task
        def peek(name):
            return Path(name).read_bytes()[:5]
        found = []
        for year in range(60):
            step(state, "history.bin")
            if year % 20 == 10:
                found.append(peek("history.bin"))
        print(found)
    """,
    "a-replaced-output-that-is-only-listed": """
        @task
        def look():
            return glob.glob("*.bin")
        found = []
        for year in range(60):
            step(state, "history.bin")
            if year % 20 == 10:
                found.append(look())
        print(found)
    """,
    "a-file-in-a-replaced-folder": """
        @task
        def fill(year, folder: WriteDir):
            os.makedirs(folder, exist_ok=True)
            Path(folder, "a").write_bytes(b"%05d" % year + os.urandom(5000))
        @task
        def peek(name):
            return Path(name).read_bytes()[:5]
        print([(fill(year, "run"), peek("run/a"))[1] for year in range(6)])
    """,
    "a-rare-read-of-a-file-that-the-code-names": """
        @task
        def diagnose(state):
            return Path("history.bin").read_bytes()[:5] if state[0] % 500 == 0 else 0
        found = []
        for year in range(1200):
            step(state, "history.bin")
            found.append(diagnose(state))
            if year == 300:
                sync(found)
        print([each for each in sync(found) if each])
    """,
    "an-input-from-the-same-unit": """
        @task
        def advance(state: ReadWrite[list], name):
            state[:] = [state[0] + int(Path(name).read_text()), os.urandom(5000)]
        Path("other").write_text("1")
        names = ["other"] * 30 + ["forcing"] + ["other"] * 30
        advance(state, "other")
        sync(state)
        slow()
        for name in names:
            advance(state, name)
        print(state[0])
    """,
    "an-input-from-the-first-unit-of-code-that-is-sent-anew": """
        def after(mark):
            while "oracle" not in tessel.__file__ and not os.path.exists(mark):
                time.sleep(0.01)
        @task
        def advance(state: ReadWrite[list], name, mark=None):
            state[:] = [state[0] + int(Path(name).read_text()), os.urandom(5000)]
            if mark:
                Path(mark).touch()
        @task
        def hold(state: ReadWrite[list], mark):
            after(mark)
        @task
        def change(mark):
            after(mark)
            Path("forcing").write_text("2")
        Path("other").write_text("1")
        called, ran = (tessel.untracked(os.path.abspath(f"../{each}")) for each in "ab")
        advance(state, "other")
        sync(state)
        hold(state, called)
        change(ran)
        for name in "other", "other", "other", "forcing":  # This is a new global.
            advance(state, name)
        advance(state, "other", ran)
        task(os.mknod)(called)
        print(state[0])
        barrier()
        os.remove(called), os.remove(ran)
    """,
    "a-chain-that-takes-a-stale-result-halfway": """
        @task
        def read(name):
            return int(Path(name).read_text())
        @task
        def add(state: ReadWrite[list], amount):
            state[:] = [state[0] + amount, os.urandom(5000)]
        @task
        def start(state: ReadWrite[list]):
            time.sleep(0.5)
        add(state, 0)
        sync(state)
        slow()
        start(state)
        amount = read("forcing")
        for year in range(60):
            add(state, amount if year == 30 else 1)
        print(state[0])
    """,
}


def run(source, cluster, tmp_path):
    files = {SCRIPT: with_imports(PRELUDE + textwrap.dedent(source))}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert_same(expected, actual)
    return actual


@pytest.mark.parametrize("name", SCRIPTS)
def test_no_done_task_runs_again(name, cluster, tmp_path):
    clear = 'barrier()\nshutil.rmtree("run", True)\nPath("history.bin").write_text("")\n'
    actual = run(textwrap.dedent(SCRIPTS[name]) + clear, cluster, tmp_path)
    assert "no longer stored" not in actual.stderr


def test_a_line_that_reads_only_its_own_files_stops_costing_room(cluster, tmp_path):
    """Each version has a task between it and the next, and all lie behind a task that waits."""
    source = """
        GATE = tessel.untracked(os.path.abspath("../gate"))
        @task
        def diagnose(state):
            return Path("forcing").read_text()
        @task
        def wait():
            while "oracle" not in tessel.__file__ and not os.path.exists(GATE):
                time.sleep(0.01)
        @task
        def open_gate(state):
            Path(GATE).touch()
        def run(years):
            for year in range(years):
                step(state, "history.bin")
                diagnose(state)
        run(300)
        barrier()
        wait()
        run(5000)
        open_gate(state)
        barrier()
        os.remove("history.bin")
    """
    assert run(source, cluster, tmp_path).report["stored_peak_bytes"] < 5000 * 5000


def test_a_stale_path_with_a_new_name_in_each_attempt_is_refused(cluster, tmp_path):
    source = """
        import ctypes
        @task
        def make():
            os.mkdir(name := os.urandom(4).hex())
            pause = ctypes.CDLL(None).tessel_view_pause
            pause(1), os.mkdir(name), pause(-1)  # As another machine might.
        sync(make())
    """
    write_files(tmp_path, {SCRIPT: with_imports(textwrap.dedent(source))})
    assert "another name in each attempt" in cluster.runner.run(tmp_path).stderr
