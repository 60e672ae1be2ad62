"""A line that waits is named once, and the change that is advised ends the wait."""

import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import EMBEDDED, SCRIPT, assert_same, run_with_oracle, write_files

PRELUDE = """
import scipy.optimize, scipy.stats
GATE = tessel.untracked("../gate")
MEMBERS = range(int(sys.argv[1]))
def work(m):
    time.sleep(0.05)
    deadline = time.monotonic() + 60
    while not os.path.exists(GATE):
        assert time.monotonic() < deadline, "the script has waited"
        time.sleep(0.02)
    return np.random.default_rng(m).normal(size=4)
@task
def field(m): return work(m)
@task
def score(m): return float(work(m).mean())
@task
def write(m, path: WriteFile): np.save(path, work(m))
def submitted(): Path(GATE).touch()
if len(MEMBERS) > 3 or not hasattr(tessel, "__path__"): submitted()
out = []
"""
ENDING = "\nsubmitted()\nprint(sync(out))\nbarrier()\nos.remove(GATE)\n"
#: Words of the advice, a loop that waits, and the loop with each change that is advised.
WAITS = {
    "sync": (
        "Move the sync out of the loop",
        "for m in MEMBERS: out.append(sync(score(m)))  # here",
        "for m in MEMBERS: out.append(score(m))",
    ),
    "branch": (
        "test them in a second loop",
        """
        for m in MEMBERS:
            if score(m) > 0:  # here
                out.append(m)
        """,
        """
        scores = [score(m) for m in MEMBERS]
        submitted()
        out = [m for m in MEMBERS if scores[m] > 0]
        """,
        """
        @task
        def if_good(m): return m if score(m) > 0 else None
        for m in MEMBERS: out.append(if_good(m))
        """,
    ),
    "library-function": (
        "Move what it does into a task",
        "for m in MEMBERS: out.append(scipy.stats.skew(field(m)))  # here",
        """
        @task
        def skew(tas): return scipy.stats.skew(tas)
        for m in MEMBERS: out.append(skew(field(m)))
        """,
    ),
    "many-operations": (
        "Move what it does into a task",
        """
        for m in MEMBERS:
            x = score(m)
            for _ in range(5000): x = x * 0.5 + 1  # here
        """,
        """
        @task
        def relax(x):
            for _ in range(5000): x = x * 0.5 + 1
            return x
        for m in MEMBERS: out.append(relax(score(m)))
        """,
    ),
    "try-around-call": (
        "catch it inside the task, and return it",
        """
        for m in MEMBERS:
            try:
                out.append(score(m))  # here
            except ValueError as error:
                out.append(error)
        """,
        """
        @task
        def attempt(m):
            try: return score(m)
            except ValueError as error: return error
        for m in MEMBERS: out.append(attempt(m))
        """,
    ),
    "listing": (
        "uses files",
        """
        for m in MEMBERS:
            os.mkdir(f"m{m}")
            write(m, f"m{m}/out.npy")
            out.append(os.listdir(f"m{m}"))  # here
        """,
        """
        @task
        def listing(folder: ReadDir): return os.listdir(folder)
        for m in MEMBERS:
            os.mkdir(f"m{m}")
            write(m, f"m{m}/out.npy")
            out.append(listing(f"m{m}"))
        """,
    ),
    "renaming": (
        "uses files",
        """
        for m in MEMBERS:
            write(m, "out.npy")
            os.rename("out.npy", f"m{m}.npy")  # here
        """,
        """
        for m in MEMBERS: write(m, f"m{m}.tmp.npy")
        submitted()
        for m in MEMBERS: os.rename(f"m{m}.tmp.npy", f"m{m}.npy")
        """,
    ),
    "called-by-a-library": (
        "Give it tessel.map",
        """
        @task
        def cost(p): return work(0)[0] * p[0]
        scipy.optimize.brute(cost, [(0, 1)], Ns=len(MEMBERS), finish=None)  # here
        """,
        """
        def cost(p):
            Path(tessel.untracked("../started"), str(p)).touch()
            if len(os.listdir("../started")) == 2: submitted()
            return work(0)[0] * p[0]
        shutil.rmtree(tessel.untracked("../started"), ignore_errors=True)
        os.mkdir("../started")
        out = scipy.optimize.brute(cost, [(0, 1)], Ns=2, finish=None, workers=tessel.map)
        """,
    ),
}


def script(loop):
    return with_imports(PRELUDE + textwrap.dedent(loop) + ENDING)


@pytest.mark.parametrize("name", WAITS)
def test_wait_is_named_once_by_its_line(name, tmp_path):
    words, loop, *_ = WAITS[name]
    write_files(tmp_path / "work", {SCRIPT: (source := script(loop))})
    (line,) = [n for n, text in enumerate(source.lstrip().split("\n"), 1) if "# here" in text]
    with EMBEDDED.start(tmp_path / "work", args=["120"], env={"TESSEL_SLOTS": "4"}) as running:
        outcome = running.finish()
    advice = [text for text in outcome.stderr.splitlines() if SCRIPT in text]
    assert outcome.status == 0 and len(advice) == 1, str(outcome)
    assert words in advice[0]
    assert f"{SCRIPT}:{line}:" in advice[0] or f"{SCRIPT}, line {line}:" in advice[0]


@pytest.mark.parametrize(
    "loop",
    [pytest.param(loop, id=name) for name, (_, _, *loops) in WAITS.items() for loop in loops],
)
def test_advised_change_does_not_wait(loop, cluster, tmp_path):
    files = {SCRIPT: script(loop)}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files, args=["3"])
    assert_same(expected, actual)
    # A run that takes 5 s ends by naming its worst limit other than a wait, with no remedy.
    lines = [line for line in actual.stderr.splitlines() if not line.endswith("slots' time)")]
    assert not [line for line in lines if SCRIPT in line], actual.stderr
