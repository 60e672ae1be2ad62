"""A call that depends on what an earlier one left in a library's caches is found by a trial."""

import dataclasses
import functools
import os
import signal
import textwrap

import psutil
import pytest

from tests.support.cases import as_advised, lines_named, with_imports
from tests.support.clusters import running_cluster
from tests.support.scripts import (
    EMBEDDED,
    ORACLE,
    SCRIPT,
    assert_same,
    run_with_oracle,
    write_files,
)

LIBRARY = """
import functools, random
_grid, _cache, _table = None, {}, {f"k{i}": 1.0 for i in range(2000)}
def grid(step=1.0):
    global _grid
    if _grid is None:
        _grid = [step * i for i in range(4)]
    return sum(_grid)
def is_cold():
    return _grid is None
def area(cell, radius):
    return _cache.setdefault(cell, cell * radius)
def scale(factor):
    old, _table["k7"] = _table["k7"], factor
    return old
@functools.cache
def stream():
    return random.Random(0)
"""
START = """
sys.path.append(os.path.abspath("site-packages"))
import mesh, sqlite3
@functools.cache
def database():
    return sqlite3.connect(":memory:")
def tables(new=None):
    if new:
        database().execute(f"create table if not exists run{new}(year)")
    return len(database().execute("select name from sqlite_master").fetchall())
"""
AGAIN = "Run the same command again"
ONE_SLOT = dataclasses.replace(EMBEDDED, env={"TESSEL_SLOTS": "1"})


def study(body, before="", calls="[member(m) for m in range(1, 7)]"):
    body = textwrap.indent(body, "    ")
    script = f"{START}{before}\n@task\ndef member(m):\n{body}\nprint({calls})\n"
    return {SCRIPT: with_imports(script), "site-packages/mesh.py": LIBRARY}


def check_verdict(runner, tmp_path, files, *, stops):
    expected, outcome = run_with_oracle(runner, tmp_path, files)
    assert (AGAIN in outcome.stderr) == stops, str(outcome)
    outcome = runner.run(tmp_path / "work", env=as_advised(outcome)) if stops else outcome
    assert (outcome.status, outcome.stdout) == (0, expected.stdout), str(outcome)


DEPENDENT = {
    "a-lazy-global": study("return mesh.grid(m)"),
    "two-calls": study("return mesh.grid(m)", calls="[member(1), member(2)]"),
    "one-call-at-a-time": study("return mesh.grid(m)", calls="[sync(member(m)) for m in (1, 2)]"),
    "a-cache-by-name": study("print(mesh.area(3, m))"),
    "a-large-table": study("Path(f'{m}.txt').write_text(str(mesh.scale(m - 1.0)))"),
    "a-librarys-cached-generator": study("return mesh.stream().random()"),
    "a-cached-database": study("return tables(m)"),
    "beside-a-time": study("return time.time(), mesh.grid(m)", calls="member(1)[1], member(2)[1]"),
    "another-task-fills": study("return mesh.grid()", "task(lambda s: mesh.grid(s))(0.5)"),
    "one-call-of-each": study("return tables()", "task(lambda n: tables(n))(5)", "member(1)"),
    "behind-a-plain-task": study("return mesh.grid(m)", "task(lambda t: time.sleep(t))(0.3)"),
}


@pytest.mark.parametrize("name", DEPENDENT)
@pytest.mark.usefixtures("one_go")
def test_it_stops_once_and_is_then_right(name, cluster, tmp_path):
    expected, stopped = run_with_oracle(cluster.runner, tmp_path, DEPENDENT[name])
    assert stopped.status == 1 and AGAIN in stopped.stderr, str(stopped)
    assert (SCRIPT, DEPENDENT[name][SCRIPT].count("\n")) in lines_named(stopped.stderr)
    assert expected.stdout.startswith(stopped.stdout)
    again = cluster.runner.run(tmp_path / "work", env=as_advised(stopped))
    assert (again.status, again.stdout) == (0, expected.stdout), str(again)


def test_a_mended_script_runs_on_workers_again(cluster, tmp_path):
    for step in "m", "1":
        body = f"return mesh.grid({step}), os.getpid() == PID"
        write_files(tmp_path, study(body, "PID = os.getpid()", "member(1)[1], member(2)[1]"))
        outcome = cluster.runner.run(tmp_path)
        assert (AGAIN in outcome.stderr) == (step == "m"), str(outcome)
    assert outcome.stdout == "False False\n"


COLD = "began = {0}\ntime.sleep(mesh.is_cold() * 0.3)\nreturn mesh.grid() * m, ({0} - began) // {1}"
#: Only the first part of a result is printed.
PLAIN = {
    "a-fill": "return [mesh.grid() * mesh.area(m, 2)]",
    "a-time": "return mesh.grid() * m, time.time(), os.getpid()",
    "a-rounded-duration": COLD.format("time.perf_counter()", 0.3),
    "a-duration-by-dates": COLD.format("datetime.datetime.now()", "datetime.timedelta(0, 0.3)"),
    "a-log-of-the-start": "import logging\nif mesh.is_cold(): logging.error('')\n"
    "return [mesh.grid()]",
    "scipy": "from scipy import linalg\nreturn linalg.solve(np.eye(2) * m, [1, 2])",
    "pandas": "return m, pd.DataFrame({'a': ['x', 'y'], 'b': [m, 2]}).groupby('a').mean()",
    "xarray": "(d := xr.Dataset({'t': ('x', [m])}, {'x': [1]})).to_netcdf(f'{m}.nc')\nreturn m, d",
    "matplotlib": "import matplotlib.pyplot as plt\nf = plt.figure(figsize=(1, 1))\nplt.plot([m])\n"
    "f.savefig(f'{m}.png')\nplt.close()\nreturn m, f",
}


@pytest.mark.parametrize("name", PLAIN)
def test_a_plain_ensemble_is_seen_to_run_once_on_workers(name, cluster, tmp_path):
    body = f"os.write(2, b'ran in the script' if os.getpid() == PID else b'ran.')\n{PLAIN[name]}"
    files = study(body, "PID = os.getpid()", "[r[0] for r in sync([*map(member, range(1, 7))])]")
    expected, outcome = run_with_oracle(cluster.runner, tmp_path, files)
    assert_same(expected, outcome)
    assert outcome.stderr.count("ran.") == 6 and "not checked" not in outcome.stderr


TWO_WRITES = """
@task
def save(first: WriteFile, second: WriteFile):
    with open(first, "wb", 0) as one, open(second, "wb", 0) as other:
        other.write(b"2")
        if mesh.is_cold():  # In a warm library both writes fall in one tick of the files' clock.
            time.sleep(0.05)
        one.write(b"1")
    AFTERWARDS
    return mesh.grid()
print([sync(save(f"a{m}", f"b{m}")) for m in range(3)], os.path.getmtime("a1") < 10)
"""


@pytest.mark.parametrize(
    ("line", "stops"), [("pass", False), ("os.utime(first, (1, 1 + mesh.is_cold()))", True)]
)
@pytest.mark.usefixtures("one_go")
def test_a_trial_compares_the_times_that_a_call_sets_and_no_others(line, stops, cluster, tmp_path):
    script = with_imports(START + TWO_WRITES.replace("AFTERWARDS", line))
    files = {SCRIPT: script, "site-packages/mesh.py": LIBRARY}
    check_verdict(cluster.runner, tmp_path, files, stops=stops)


LOG = "with open(f'{notes}/log', 'a') as file: file.write('.')"
SERVER = """import socket
server = socket.create_server({1}, family=socket.{0})
server.setblocking(False)
address = server.getsockname()
def count():
    try:
        return server.accept() and 1 + count()
    except BlockingIOError:
        return 0
def visit():
    socket.socket(socket.{0}).connect(address)"""
OUTSIDE = {
    "an-untracked-path": f"""os.mkdir(notes := tessel.untracked("notes"))
count = lambda: os.path.getsize("notes/log")
def visit():
    {LOG}""",
    "a-server": SERVER.format("AF_INET", ("127.0.0.1", 0)),
    "a-local-server": SERVER.format("AF_UNIX", "''"),
}


@pytest.mark.parametrize("name", OUTSIDE)
@pytest.mark.parametrize("by_reader", [False, True])
def test_no_effect_outside_is_repeated(name, by_reader, cluster, tmp_path):
    call = "task(lambda x: visit())(member(m))" if by_reader else "member(m)"
    body = "return mesh.grid()" if by_reader else "return visit(), mesh.grid()"
    files = study(body, OUTSIDE[name], f"sync([{call} for m in range(4)]), count()")
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files))


#: A trial writes nowhere, so it shows itself by its name.
HELD = """if m == 2 and os.path.samestat(os.fstat(2), os.stat(os.devnull)):
    import ctypes
    ctypes.CDLL(None).prctl(15, {name!r}.encode())
    while not os.path.exists(GO):
        time.sleep(0.01)
return mesh.grid({step})"""


@pytest.mark.parametrize("victim", ["worker", "node", "script"])
@pytest.mark.parametrize("step", ["m", "1", "after-another-task"])
def test_a_loss_during_a_trial_changes_no_verdict(victim, step, tmp_path):
    name, go = f"held {os.getpid()}", tmp_path / "go"
    body, calls = HELD.format(step=step, name=name), "[*map(int, [member(1), member(2)])]"
    before = f"GO = tessel.untracked({str(go)!r})"
    if step == "after-another-task":  # Only the second call reads what that has left.
        body = HELD.format(step="", name=name).replace("return", "return 6 if m != 2 else 2 *")
        before += "\ntask(lambda a, b: mesh.grid(a[0] / b[0]))"
        before += "(task(lambda n: np.ones(n))(10**5), np.full(10**5, 2))"
    write_files(folder := tmp_path / "work", study(body, before, calls))

    def held():
        return [each for each in psutil.process_iter(["name"]) if each.info["name"] == name]

    with running_cluster(tmp_path / "cluster", nodes=3) as cluster:
        nodes = {each["pid"] for each in cluster.status()["nodes"]}
        with cluster.runner.start(folder) as running:
            running.wait_for(held, "the trial")
            (worker,) = held()
            (node,) = nodes.intersection(each.pid for each in worker.parents())
            if victim == "script":
                running.kill()
            else:
                os.kill(node if victim == "node" else worker.pid, signal.SIGKILL)
            go.touch()
            outcome = cluster.runner.run(folder) if victim == "script" else running.finish()
        assert (AGAIN in outcome.stderr) == (step != "1"), str(outcome)
        assert "not checked" not in outcome.stderr
        outcome = cluster.runner.run(folder, env=as_advised(outcome)) if step != "1" else outcome
    assert (outcome.status, outcome.stdout) == (0, "[6, 6]\n"), str(outcome)


def test_a_trial_that_keeps_being_killed_gives_no_verdict(cluster, tmp_path):
    name, go, killed = f"kill {os.getpid()}", tmp_path / "go", set()
    files = study(HELD.format(step=1, name=name), f"GO = tessel.untracked({str(go)!r})")
    write_files(folder := tmp_path / "work", files)

    def held():
        return {p.pid for p in psutil.process_iter(["name"]) if p.info["name"] == name} - killed

    with cluster.runner.start(folder) as running:
        for _ in range(6):
            running.wait_for(held, "the trial")
            killed.add(worker := held().pop())
            os.kill(worker, signal.SIGKILL)
        go.touch()
        outcome = running.finish()
    assert (outcome.status, outcome.stdout) == (0, f"{[6] * 6}\n"), str(outcome)


def test_a_trial_waits_for_nodes_and_says_so(tmp_path):
    name, go = f"wait {os.getpid()}", tmp_path / "go"
    before = f"GO = tessel.untracked({str(go)!r})"
    files = study(HELD.format(step=1, name=name), before, "[member(1), member(2)]")
    write_files(folder := tmp_path / "work", files)
    with running_cluster(tmp_path / "cluster") as cluster, cluster.runner.start(folder) as running:
        running.wait_for(
            lambda: any(p.info["name"] == name for p in psutil.process_iter(["name"])), "the trial"
        )
        for node in cluster.status()["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
        running.wait_for(lambda: "waiting for nodes" in running.stderr, "the notice")
        go.touch()
        cluster.up()
        outcome = running.finish()
    assert (outcome.status, outcome.stdout) == (0, "[6, 6]\n"), str(outcome)


def test_the_inputs_of_tried_calls_do_not_fill_the_stores(tmp_path):
    stages = (f"field = task(lambda f: f + mesh.grid() * {n})(field)" for n in range(12))
    before = "\n".join(["field = task(lambda: np.zeros(500_000))()", *stages])
    with running_cluster(tmp_path / "cluster", 2, 2, ["--store-size", "40MB"]) as cluster:
        check_verdict(cluster.runner, tmp_path, study("pass", before, "field[0]"), stops=False)


PIPELINE = """
import pandas as pd
@task
def load(source: ReadFile, weights):
    return pd.read_csv(source) * weights.sum()
@task
def mean(frame):
    return frame.x.mean() + {}
@task
def plain(m):
    while os.path.samestat(os.fstat(2), os.stat(os.devnull)):  # A trial would never end.
        time.sleep(1)
    return np.sqrt(m)
weights, frames = np.ones(10**6), []
for m in range(3):
    weights += 1
    frames.append(load("in.csv", weights))
print([*map(mean, frames), *map(plain, range(3))])
"""


def test_reuse_tries_an_edited_function_and_numpy_gets_no_trial(cluster, tmp_path):
    write_files(tmp_path, {"in.csv": "x\n" + "1\n" * 10**6})
    for more in 0, 1:
        write_files(tmp_path, {SCRIPT: with_imports(PIPELINE.format(more))})
        outcome = cluster.runner.run(tmp_path, options=["--reuse"])
        assert outcome.status == 0 and outcome.stdout == ORACLE.run(tmp_path).stdout, str(outcome)


#: Its memory cannot be put back, so an ordinary worker is replaced after each call.
MODEL = """
import ctypes
CODE = b'''#include <stdlib.h>
static int *field;
int set(int m) { free(field); field = calloc(100, sizeof *field); return *field = m; }
int get(void) { return field ? *field : 0; }'''
if not os.path.exists("model.so"):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=CODE, check=True)
model = ctypes.CDLL("./model.so")
@task
def set_up(step):
    return model.set(7), mesh.grid(step)
"""
WITH_A_MODEL = {
    "a-lazy-global": (True, "return model.set(m), mesh.grid(m)", ""),
    "another-task-fills": (True, "return mesh.grid()", "set_up(0.5)"),
    "a-cached-database": (True, "return model.set(m), tables(m)", ""),
    "a-plain-ensemble": (False, "return model.set(m), mesh.grid()", ""),
    "state-that-can-be-sent": (False, "return model.get() * m, mesh.grid()", "set_up(1.0)"),
    "a-chain": (False, "return model.set(model.get() + m), mesh.grid()", ""),
}


@pytest.mark.parametrize("name", WITH_A_MODEL)
def test_a_model_that_allocates_memory_changes_no_verdict(name, cluster, tmp_path):
    stops, body, before = WITH_A_MODEL[name]
    files = study(body, MODEL + before, "[member(m) for m in (1, 2, 3)]")
    check_verdict(cluster.runner, tmp_path, files, stops=stops)


#: A call of `total` fits in one unit with its input's maker, which then need not store that.
FUSED = """
@task(duration=0.001)
def field(gate, m):
    return np.ones(10**4)
@task(duration=0.001)
def total(field, m):
    return field.sum() * mesh.grid({step})
gate = task(lambda: time.sleep(0.5))()
print([total(field(gate, m), m) for m in (1, 2)])
"""


@pytest.mark.parametrize("step", ["m", "1"])
def test_an_input_that_only_a_tried_call_reads_is_stored(step, cluster, tmp_path):
    files = study("pass", FUSED.format(step=step), "")
    check_verdict(cluster.runner, tmp_path, files, stops=step == "m")


def test_a_later_call_whose_input_was_not_stored_is_passed_over(tmp_path):
    """A worker looks at its own first calls, and here it takes the place of one that has ended."""
    script = f"""{MODEL}
@task(duration=0.001)
def step(field, m):
    return field + (m and __import__("mesh").grid())
print(step(step(np.ones(10**4), 0), 0).sum(), sync(set_up(1.0)))
print(step(step(task(lambda: time.sleep(0.5) or np.ones(10**4))(), 0), 1).sum())
"""
    check_verdict(ONE_SLOT, tmp_path, study("pass", script, ""), stops=False)


@pytest.mark.parametrize("step", ["m", "1"])
def test_the_kept_worker_may_have_run_a_call_that_reached_no_library(step, tmp_path):
    before = "apply = task(lambda function, step: function(step))"
    files = study(
        "pass", before, f"[sync(apply(m and mesh.grid or abs, {step})) for m in range(3)]"
    )
    check_verdict(ONE_SLOT, tmp_path, files, stops=step == "m")


UNSET = {
    "a-small-array": (False, "a = np.empty(50)\na[0] = mesh.grid()"),
    "a-masked-array": (False, "a = np.ma.masked_all(50)\na[0] = mesh.grid()"),
    "what-a-mask-leaves-visible": (True, "a = np.ma.masked_all(50)\na[0] = mesh.grid(m)"),
}


@pytest.mark.parametrize("name", UNSET)
def test_unset_elements_change_no_verdict(name, cluster, tmp_path):
    stops, body = UNSET[name]
    litter = "[np.full(50, 1.0 + mesh.is_cold()) for _ in range(20)]"
    files = study(f"{litter}\n{body}\nreturn a", calls="member(1)[0], member(2)[0]")
    check_verdict(cluster.runner, tmp_path, files, stops=stops)


#: The run on the kept worker waits until the file has gone, and then until it is back.
MISSES_A_FILE = """def pause(step):
    if is_warm and os.path.samestat(os.fstat(2), os.stat(os.devnull)):
        import ctypes
        ctypes.CDLL(None).prctl(15, f"{step} {PID}".encode())
        while not os.path.exists(f"{GO}/{step}"):
            time.sleep(0.01)
is_warm = not mesh.is_cold()
pause("gone")
try:
    return mesh.grid() * len(Path("in.txt").read_text())
finally:
    pause("back")"""


def test_a_file_that_is_missing_during_one_run_stops_nothing(cluster, tmp_path):
    (go := tmp_path / "go").mkdir()
    before = f"GO, PID = tessel.untracked({str(go)!r}), {os.getpid()}"
    files = study(MISSES_A_FILE, before, "[sync(member(m)) for m in (1, 2)]")
    write_files(folder := tmp_path / "work", files | {"in.txt": "."})

    def is_paused(step):
        return any(p.info["name"] == f"{step} {os.getpid()}" for p in psutil.process_iter(["name"]))

    with cluster.runner.start(folder) as running:
        for step, old, new in ("gone", "in.txt", "aside"), ("back", "aside", "in.txt"):
            running.wait_for(functools.partial(is_paused, step), "the trial")
            (folder / old).rename(folder / new)
            (go / step).touch()
        outcome = running.finish()
    assert (outcome.status, outcome.stdout) == (0, "[6.0, 6.0]\n"), str(outcome)
