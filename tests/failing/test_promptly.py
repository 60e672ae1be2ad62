"""A failure reaches the script while later tasks cannot finish, and only where it belongs."""

import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

PRELUDE = """
GATE = tessel.untracked("../gate")
def work(m):
    if m == 0: raise ValueError("bad namelist")
    deadline = time.monotonic() + 60
    while not os.path.exists(GATE):
        if time.monotonic() > deadline: Path(GATE + "-missed").touch(); break
        time.sleep(0.02)
    return m
@task
def run(m): return work(m)
@task
def step(state: ReadWrite[np.ndarray], m): state += 1; state += work(m)
@task
def add(total: Accumulate[np.ndarray], m): total += work(m)
@task
def write(out: WriteFile, m): Path(out).write_text(str(work(m)))
@task
def combine(values): return sum(values)
tessel.untracked(GATE + "-missed")
states, total = [np.zeros(1) for m in range(3)], np.zeros(1)
"""
RESULTS = "r = [run(m) for m in range(3)]"
STATES = "[step(states[m], m) for m in range(3)]"
#: What is submitted, what waits, and what is 2 or 3 afterwards.
WAITS = {
    "barrier": (RESULTS, "barrier()", "sync(r[2]) + 1"),
    "list": (RESULTS, "sync(r)", "sync(r[2]) + 1"),
    "reversed": (RESULTS, "sync(r[::-1])", "sync(r[2]) + 1"),
    "reader": (RESULTS, "sync(run(combine(r)))", "sync(r[2]) + 1"),
    "objects": (STATES, "sync(states)", "int(states[2][0])"),
    "objects-at-barrier": (STATES, "barrier()", "int(states[2][0] * states[0][0])"),
    "accumulator": ("[add(total, m) for m in range(3)]", "sync(total)", "3"),
    "files": ("[write(f'{m}', m) for m in range(3)]", "sync(['0', '1', '2'])", "3"),
    "map": ("", "tessel.map(work, range(3))", "3"),
}


def run(runner, tmp_path, text, **how):
    write_files(tmp_path / "work", {SCRIPT: with_imports(text)})
    return runner.run(tmp_path / "work", **how)


@pytest.mark.parametrize("name", WAITS)
def test_failure_does_not_wait_for_later_tasks(name, cluster, tmp_path):
    calls, wait, afterwards = WAITS[name]
    script = f"""
        {calls}
        try:
            {wait}
        except ValueError as error:
            Path(GATE).touch()
            print(error, {afterwards})
    """
    outcome = run(cluster.runner, tmp_path, PRELUDE + textwrap.dedent(script))
    assert (outcome.status, outcome.stdout) == (0, "bad namelist 3\n"), str(outcome)
    assert not (tmp_path / "gate-missed").exists()


def test_failure_in_a_librarys_argument_is_prompt_and_passes_its_handler(cluster, tmp_path):
    script = f"""
        {RESULTS}
        try:
            np.mean(r)
        except ValueError:
            print("caught")
        finally:
            Path(GATE).touch()
    """
    outcome = run(cluster.runner, tmp_path, PRELUDE + textwrap.dedent(script))
    assert (outcome.status, outcome.stdout) == (1, ""), str(outcome)
    assert "bad namelist" in outcome.stderr and "use tessel.sync there" in outcome.stderr
    assert not (tmp_path / "gate-missed").exists()


def test_sync_raises_the_earliest_failure_though_a_later_one_comes_first(cluster, tmp_path):
    script = """
@task
def run(m, seconds):
    time.sleep(seconds)
    raise ValueError(m)
@task
def combine(*values): pass
first, second = run(0, 1), run(1, 0)
for wanted in [second, first], combine(second, first):
    try: sync(wanted)
    except ValueError as error: print(error)
try: sync(second)
except ValueError as error: print(error)
"""
    assert run(cluster.runner, tmp_path, script).stdout == "0\n0\n1\n"


@pytest.mark.parametrize("line", ["print(score(m))", "assert score(m + 4) < 0", "t += score(m)"])
def test_endless_loop_stops_at_a_use_that_fails(line, cluster, tmp_path):
    script = f"""
@task
def score(m): return 1 / (m - 3)
t = 0.0
for m in itertools.count():
    {line}
    time.sleep(0.01)
"""
    outcome = run(cluster.runner, tmp_path, script)
    assert outcome.status == 1
    assert ("AssertionError" if "assert" in line else "ZeroDivisionError") in outcome.stderr


def test_unrelated_removal_leaves_a_failure_for_its_sync(cluster, tmp_path):
    script = """
@task
def score(m, log: WriteFile):
    Path(log).write_text(f"log {m}")
    return 1 / m
bad = score(0, "0.log")
print(score(1, "1.log"))
Path("old").touch()
os.remove("old")
try: sync(bad)
except ZeroDivisionError: print(Path("0.log").read_text())
"""
    outcome = run(cluster.runner, tmp_path, script)
    assert (outcome.status, outcome.stdout) == (0, "1.0\nlog 0\n"), str(outcome)


def test_line_that_uses_a_caught_failure_fails_too(cluster, tmp_path):
    script = """
@task
def score(m): return 1 / m
bad = score(0)
try: sync(bad)
except ZeroDivisionError: print("caught")
print(bad)
print("done")
"""
    outcome = run(cluster.runner, tmp_path, script)
    assert (outcome.status, outcome.stdout) == (1, "caught\n"), str(outcome)
    assert "print(bad)" in outcome.stderr


def test_failures_among_a_batch_are_each_their_own_and_run_again(tmp_path):
    script = """
@task
def run(m, state: ReadWrite[list]):
    state.append(m)
    if m % 3 == 0: raise KeyError(m)
    return m
states = [[] for m in range(3000)]
results, seen = [run(m, states[m]) for m in range(3000)], []
for result in results:
    try: seen.append(sync(result))
    except KeyError as error: seen.append(-error.args[0])
barrier()
assert seen == [m if m % 3 else -m for m in range(3000)]
assert states == [[m] for m in range(3000)]
raise RuntimeError("leave the job unfinished")
"""
    for skipped in 0, 3000, 2000:  # Caught failures stand until a run gets no further.
        outcome = run(EMBEDDED, tmp_path, script)
        assert "RuntimeError: leave the job" in outcome.stderr, str(outcome)
        assert (outcome.report["submitted"], outcome.report["skipped"]) == (3000, skipped)


@pytest.mark.parametrize(
    "calls",
    [
        "tessel.map(meet, range(2))",
        "tessel.map(lambda m: meet(m), range(2))",
        "pd.Series(range(2)).apply(meet).tolist()",
        "pd.DataFrame({'m': range(2)}).apply(lambda row: meet(row.m), axis=1).tolist()",
    ],
)
def test_mapped_calls_run_at_the_same_time(calls, cluster, tmp_path):
    script = f"""
PLACE = tessel.untracked("..")
@task
def meet(m):
    Path(PLACE, f"here{{m}}").touch()
    for _ in range(3000):
        if Path(PLACE, f"here{{1 - m}}").exists(): return "met"
        time.sleep(0.02)
print({calls})
"""
    assert run(cluster.runner, tmp_path, script).stdout == "['met', 'met']\n"
