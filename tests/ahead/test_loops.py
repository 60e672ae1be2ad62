"""Loops that wait at every turn. In each, a call can end only once a later turn's has started."""

import os
import signal
import textwrap

import psutil
import pytest

from tessel.intercept.preload import loaded
from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import EMBEDDED, assert_same, run_with_oracle, write_files

pytestmark = pytest.mark.skipif(
    loaded().tessel_jail_landlock_version() < 3, reason="the kernel has no Landlock"
)

AHEAD = {"TESSEL_AHEAD": "1"}
#: An attempt may leave no trace, so tasks meet by the names of their processes.
PRELUDE = """
import ctypes, glob, os, sys, time
import numpy as np
import tessel
from tessel import ReadWrite, WriteFile, task

MEMBERS, WAITS, TOKEN = 12, 7, sys.argv[1]
IS_LINE_BY_LINE = "oracle" in tessel.__file__

def names():
    for path in glob.glob("/proc/[0-9]*/comm"):
        try:
            with open(path) as file:
                yield file.read().strip()
        except OSError:
            pass

def meet(member, counts):
    '''One member waits until a later one has made a call that counts.'''
    if not IS_LINE_BY_LINE:
        if member > WAITS and counts:
            ctypes.CDLL(None).prctl(15, TOKEN.encode())
        time.sleep(0.1)
        while member == WAITS and counts and TOKEN not in names():
            time.sleep(0.05)

@task
def model(member, x=0.0, counts=True):
    meet(member, counts)
    return np.tanh(member / 10 + x)

@task
def fragile(member, step):
    meet(member, step < 1)
    if step >= 1:
        raise ValueError(member)
    return member * step

@task
def advance(member, state: ReadWrite[np.ndarray], out: WriteFile, counts=True):
    meet(member, counts)
    state += member
    np.savetxt(out, state)
"""
LOOPS = {
    "prints": """
        for member in range(MEMBERS):
            print(member, model(member))
        """,
    "renames one output": """
        for member in range(MEMBERS):
            advance(member, np.zeros(2), "out")
            os.rename("out", f"out{member}")
        """,
    "prints, and renames one output": """
        for member in range(MEMBERS):
            advance(member, state := np.zeros(2), "out")
            print(state)
            os.rename("out", f"out{member}")
        """,
    "reads one output, and then archives it": """
        for member in range(MEMBERS):
            advance(member, np.zeros(2), "out")
            print(open("out").read())
            os.rename("out", f"out{member}")
        """,
    "renames between legs": """
        for member in range(MEMBERS):
            state = np.zeros(2)
            for leg in range(3):
                advance(member, state, "out", counts=leg == 2)
                os.rename("out", f"out{member}.{leg}")
        """,
    "draws before its call": """
        rng = np.random.default_rng(0)
        for member in range(MEMBERS):
            print(model(member, rng.normal()) * 2)
        """,
    "counts after its wait": """
        member = 0
        while member < MEMBERS:
            print(model(member))
            member += 1
        """,
    "counts after a large value": """
        @task
        def field(member):
            meet(member, True)
            return np.full(400_000, member)
        member = 0
        while member < MEMBERS:
            print(field(member).sum())
            member += 1
        """,
    "has a library's thread": """
        import threading
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        for member in range(MEMBERS):
            print(model(member))
        """,
    "calls again after its wait": """
        for member in range(MEMBERS):
            first = float(model(member, counts=False))
            print(model(member, first))
        """,
    "awaits its last call in the next turn": """
        last = None
        for member in range(MEMBERS):
            first = float(model(member, counts=False))
            print(last)
            last = model(member, first)
        """,
    "collects in a comprehension, from the first turn": """
        for member in range(WAITS, MEMBERS):
            parts = [model(member, part) for part in range(2)]
            print([float(part) for part in parts])
        """,
    "changes the process after its first wait": """
        first, changed_turns = None, 0
        for member in range(WAITS, 20):
            changed_turns += "SEEN" in os.environ
            if changed_turns == 2 and first is None:  # This lookout has become the spine.
                meet(member, True)
                time.sleep(999)
            print(result := model(member, counts=member == WAITS))
            first = result if member == WAITS else first
            os.environ["SEEN"] = "1"
        """,
    "changes the process in a later turn": """
        done = set()
        for member in range(MEMBERS):
            first = float(model(member, counts=False))
            if "SEEN" in os.environ and WAITS not in done:  # A finisher has become the spine.
                meet(member, True)  # Not in a task, whose worker would end with it, unseen.
                time.sleep(999)
            print(model(member, first, counts=member == WAITS))
            done.add(member)
            if member == WAITS + 1:
                import colorsys
                os.environ["SEEN"] = "1"
        """,
    "draws between two calls": """
        rng = np.random.default_rng(0)
        for member in range(MEMBERS):
            first = float(model(member, counts=False))
            print(model(member, first + rng.normal()))
        """,
    "waits at every step": """
        for member in range(MEMBERS):
            x = 0.0
            for year in range(3):
                x = model(member, x, counts=year == 2)
                print(member, year, x)
        """,
    "steps each member by its last result, from the first step": """
        for member in range(WAITS, MEMBERS):
            x = 0.0
            for step in range(8):
                x = float(model(member, x + step))
        """,
    "is nested": """
        for scenario in range(MEMBERS // 2):
            for member in range(2 * scenario, 2 * scenario + 2):
                print(model(member))
        """,
    "retries": """
        for member in range(MEMBERS):
            step = 1.0
            for attempt in range(3):
                try:
                    print(fragile(member, step))
                    break
                except ValueError:
                    step /= 2
        """,
    "has a second call that needs the last turn's result": """
        last = [0.0]
        for member in range(MEMBERS):
            last[0] = float(model(0, model(member), False) + model(0, last[0], False))
        print(last)
        """,
    "syncs": """
        for member in range(MEMBERS):
            print(tessel.sync(model(member)))
        """,
    "has a barrier": """
        for member in range(MEMBERS):
            advance(member, np.zeros(2), f"{member}.txt")
            tessel.barrier()
        """,
    "reads, renames and logs": """
        with open("log.txt", "w") as log:
            for member in range(MEMBERS):
                advance(member, state := np.zeros(2), f"{member}.txt", counts=False)
                print(np.loadtxt(f"{member}.txt"), file=log, flush=True)
                advance(member, state, f"{member}.new")
                os.replace(f"{member}.new", f"{member}.txt")
                print(np.loadtxt(f"{member}.txt"))
        """,
    "overwrites one file": """
        for member in range(MEMBERS):
            advance(member, np.zeros(1 + member), "out.txt")
            print(np.loadtxt("out.txt"))
        """,
    "overwrites one file that it reads only now and then": """
        for member in range(MEMBERS):
            advance(member, state := np.zeros(1 + member), "out.txt")
            print(state, member % 3 or np.loadtxt("out.txt"))
        """,
    "makes and removes one folder": """
        import shutil
        for member in range(MEMBERS):
            os.mkdir("run")
            advance(member, np.zeros(2), "run/out.txt")
            print(np.loadtxt("run/out.txt"))
            shutil.rmtree("run")
        """,
    "is a comprehension": """
        print([float(model(member)) for member in range(MEMBERS)])
        """,
    "is a generator expression": """
        print(sum(float(model(member)) for member in range(MEMBERS)))
        """,
    "is a generator": """
        def members():
            for member in range(MEMBERS):
                yield model(member)
        for result in members():
            print(result)
        """,
    "is map": """
        def solve(member):
            return float(model(member, float(model(member, counts=False))))
        print(list(map(solve, range(MEMBERS))))
        """,
    "is in pandas": """
        import pandas as pd
        frame = pd.DataFrame({"member": range(MEMBERS)})
        print(frame.apply(lambda row: 2 * model(int(row.member)), axis=1).tolist())
        """,
    "is in SciPy": """
        from scipy.optimize import approx_fprime
        print(approx_fprime(np.zeros(MEMBERS), lambda x: 1 * model(int(x.argmax()), x.sum())))
        """,
}


@pytest.fixture(scope="module")
def runner(tmp_path_factory, private_environment):
    with running_cluster(tmp_path_factory.mktemp("cluster"), nodes=2, slots=3) as cluster:
        yield cluster.runner


@pytest.fixture
def run(runner, tmp_path):
    def check(text, **env):
        files = {"script.py": PRELUDE + textwrap.dedent(text)}
        how = {"args": [os.urandom(6).hex()], "env": AHEAD | env}
        expected, actual = run_with_oracle(runner, tmp_path, files, **how)
        assert expected.status == 0, str(expected)
        assert_same(expected, actual)
        return actual

    return check


@pytest.mark.parametrize("loop", LOOPS)
def test_later_turns_run_while_the_script_waits_in_a_loop_that(run, loop):
    assert run(LOOPS[loop]).report["ahead: adopted"] > 0


@pytest.fixture
def trace_steps(run, tmp_path_factory):
    """Run members whose first step changes the process, and return what the scouts have traced.

    The first call waits for one pattern in that trace, and the script then for another.
    """
    text = """
        import re
        TRACE = tessel.untracked(os.environ["TESSEL_AHEAD_TRACE"])

        def await_trace(pattern):
            while not IS_LINE_BY_LINE and not re.search(pattern, open(TRACE).read()):
                time.sleep(0.05)

        @task
        def step(member, year, x):
            if member == year == 0:
                await_trace({first!r})
            return x + member + year

        for member in range({members}):
            x = 0.0
            for year in range(4):
                x = float(step(member, year, x))
                os.environ["CHANGED"] = "1"
                if not IS_LINE_BY_LINE and member == year == 0:
                    if sys.modules["tessel.script.ahead.ending"].trace.who == "script":
                        await_trace({then!r})
            print(x)
        """

    def check(**blanks):
        trace = tmp_path_factory.mktemp("trace") / "trace"
        run(text.format(**blanks), TESSEL_AHEAD_TRACE=str(trace))
        return trace.read_text()

    return check


def test_the_first_member_goes_on_while_the_script_is_held_up(trace_steps):
    """As it is by trials. It must still notice that the process has changed, with no miss."""
    trace = trace_steps(members=2, first="forks finisher", then="finisher .* its turn is over")
    assert "restarts: the process has changed" in trace


def test_a_change_in_the_middle_of_a_later_member_renews_the_spine(trace_steps):
    trace = trace_steps(members=3, first=r"_heir \d+ forks", then="")
    assert "_heir" in trace.partition("restarts: the process has changed")[0]


@pytest.mark.parametrize("loop", ["calls again after its wait", "waits at every step", "retries"])
def test_relays_finish_turns_if_no_finisher_fits(run, loop):
    text = """
        if not IS_LINE_BY_LINE:
            from tessel.script.ahead import forking
            forking._MOST_BYTES = 0
            forking.Forker.fork_finisher = None
        """
    assert run(text + LOOPS[loop]).report["ahead: adopted"] > 0


@pytest.mark.parametrize("deed", ["getattr(os, 'ch' + 'mod')(out, 0o600)", "os.truncate(out, 0)"])
def test_an_attempt_over_a_pending_file_stands_only_if_that_was_as_it_assumed(run, deed):
    """A task that names `chmod` would read the older file, and so have no attempts."""
    text = """
        @task
        def write(member, out: WriteFile):
            meet(member, True)
            with open(os.open(out, os.O_WRONLY | os.O_CREAT, 0o666), "w") as file:
                size = os.fstat(file.fileno()).st_size if member == 9 else 0
                file.write("longer")
                file.truncate()
            if member == 8:
                DEED
            return size > 0
        for member in range(MEMBERS):
            print(write(member, "out"))
        print(oct(os.stat("out").st_mode))
        """
    assert run(text.replace("DEED", deed)).report["ahead: adopted"] > 0


def test_a_file_that_a_scout_has_guessed_is_not_in_the_way_of_an_output(run):
    """It takes an unfinished turn's folder to be like the file of the turn before."""
    text = """
        @task
        def write(member, out: WriteFile):
            try:
                os.makedirs(os.path.dirname(out), exist_ok=True)
                with open(out, "w") as file:
                    print(member, file=file)
            finally:
                meet(member, True)
        @task
        def fill(member, out: tessel.WriteDir):
            os.makedirs(out, exist_ok=True)
            meet(member, True)
        def step(member, call, path):
            print(tessel.sync(call(member, path)))
            tessel.sync(path)
        for member in range(WAITS + 2):
            path = "out/7/inner" if member > WAITS else f"out/{member}"
            step(member, fill if member == WAITS else write, path)
        """
    assert run(text).report["ahead: attempts"] > 0


def test_a_call_that_settles_just_before_a_look_leaves_its_line_waiting(run):
    text = """
        @task
        def write(member):
            time.sleep(0.05)
            with open("out", "w") as file:
                print(member, file=file)
        if not IS_LINE_BY_LINE:
            from tessel.paths.undeclared.looks import Looks
            def should_wait(self, *args, usual=Looks._should_wait):
                is_wise = usual(self, *args)
                if member == 2:
                    self._link.wait()
                return is_wise
            Looks._should_wait = should_wait
        for member in range(5):
            write(member)
            with open("out") as file:
                print(file.read())
        """
    assert run(text, TESSEL_AHEAD="0").stderr == ""


def test_a_script_that_never_waits_in_a_loop_has_no_scout(run):
    text = "print(tessel.sync([model(member, counts=False) for member in range(MEMBERS)]))"
    assert "ahead: scouts" not in run(text).report


def test_no_advice_is_given_on_waits_that_scouts_make_harmless(run):
    assert "each call" not in run(LOOPS["retries"], TESSEL_PROGRESS="off").stderr


def test_turns_that_take_much_memory_for_a_moment_get_no_finishers(run, tmp_path_factory):
    text = """
        if not IS_LINE_BY_LINE:
            from tessel.script.ahead import forking
            forking._MOST_BYTES = 2**27
        for member in range(MEMBERS):
            first = float(model(member, counts=False)) + np.ones(2**23)[-1]
            print(model(member, first))
        """
    trace = tmp_path_factory.mktemp("scouts") / "trace"
    assert run(text, TESSEL_AHEAD_TRACE=str(trace)).report["ahead: adopted"] > 0
    assert "forks finisher" not in trace.read_text()


def test_with_the_switch_off_there_is_no_scout(run):
    text = "for member in range(3): print(model(member))"
    assert "ahead: scouts" not in run(text, TESSEL_AHEAD="0").report


def test_a_bad_switch_is_refused(runner, tmp_path):
    write_files(tmp_path, {"script.py": "import tessel; print(tessel.task(abs)(-1))"})
    outcome = runner.run(tmp_path, env={"TESSEL_AHEAD": "off"})
    assert (outcome.stdout, bool(outcome.status)) == ("", True)
    assert "TESSEL_AHEAD must be 0, which turns run-ahead off, or 1, not 'off'" in outcome.stderr


#: Only a scout gets to the second turn with the first one's result missing.
ASTRAY = """
    done = set()
    for member in range(4):
        if member and member - 1 not in done:
            DEED
        print(model(member))
        done.add(member)
    """


@pytest.mark.parametrize(
    "deed", ["os.abort()", "ctypes.string_at(0)", "sys.exit(3)", "time.sleep(999)", "while 1: 0"]
)
def test_a_scout_that_crashes_or_hangs_costs_only_speed(run, deed):
    assert run(ASTRAY.replace("DEED", deed)).stderr == ""


#: The policy's code fails in the script at the nth function that it enters, wherever that is.
FAULTY = """
    left = COUNT
    def fail(frame, event, _):
        global left
        folder, name = os.path.split(frame.f_code.co_filename)
        is_policy = folder.endswith("script/ahead") and name not in ("guard.py", "link.py")
        may_be_finalizer = frame.f_code.co_flags & 0x20 or frame.f_code.co_name == "close"
        if event == "call" and is_policy and not may_be_finalizer:
            left -= 1
            if not left:
                raise ZeroDivisionError
    sys.setprofile(fail)
    for member in range(MEMBERS):
        try:
            print(model(member, float(model(member, counts=False)), counts=False))
        except Exception as error:
            print(error)
    """


@pytest.mark.parametrize("count", [1, 30, 100, 300, 600])
def test_a_fault_in_the_scouts_policy_costs_only_speed(run, count):
    stderr = run(FAULTY.replace("COUNT", str(count))).stderr
    assert stderr.count("with no scout: Tessel has a bug: ZeroDivisionError") == 1


#: It fails in the first fork: at the function that it enters after one, in both processes.
FAULTY_FORK = """
    last = None
    def fail(frame, event, _):
        global last
        code = frame.f_code
        if event == "call" and "script/ahead" in code.co_filename and not code.co_flags & 0x20:
            if last == "FUNCTION":
                raise ZeroDivisionError
            last = code.co_qualname
    sys.setprofile(fail)
    member = 0
    while sys.getprofile() and not IS_LINE_BY_LINE:  # Python drops a hook that has raised.
        float(model(member := member + 1, counts=False))
    print(model(0, counts=False))
    """


@pytest.mark.parametrize("function", ["Runtime.prepare_fork", "Jail._split", "Child.__init__"])
def test_a_fault_in_a_fork_leaves_no_lock_held(run, function):
    stderr = run(FAULTY_FORK.replace("FUNCTION", function)).stderr
    assert stderr.count("with no scout: Tessel has a bug: ZeroDivisionError") == 1


def test_what_a_handler_raises_in_a_wait_reaches_the_script(run):
    text = """
        import signal
        @task
        def slow(member):
            time.sleep(0.1 if member < 2 else 2)
        def on_alarm(*_):
            raise TimeoutError
        signal.signal(signal.SIGALRM, on_alarm)
        for member in range(3):
            try:
                result = slow(member) if member < 2 or not IS_LINE_BY_LINE else None
                signal.setitimer(signal.ITIMER_REAL, 0.05 * (member == 2))
                print(result) if member < 2 else (str(result), time.sleep(999))
            except TimeoutError:
                print("too long")
        """
    assert "no scout" not in run(text).stderr


def test_a_child_that_goes_on_with_the_loop_leaves_the_scouts_alone(run):
    text = """
        is_child = False
        for member in range(5000):
            if member < 3:
                print(model(member), flush=True)
            elif member == 3 and not (is_child := not os.fork()):
                os.wait()
                break
        if is_child:
            turns = sys.modules.get("tessel.usercode.gating.turns")
            print(turns and turns.listener, flush=True)
            os._exit(0)
        print(model(3))
        """
    assert "None" in run(text).stdout


THREAD = "import threading; threading.Thread(target=lambda: time.sleep(999), daemon=True).start()"
#: Seccomp makes one system call fail, as a kernel or a container that lacks it would.
LACKING = """
import struct
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, {0}), (6, 0, 0, 0x50000 | 38), (6, 0, 0, 0x7FFF0000)]
text = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert not ctypes.CDLL(None).prctl(38, 1, 0, 0, 0)
assert not ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(text)))
del text
"""
HINDRANCES = {
    "the script has other threads": THREAD,
    "the script handles SIGCHLD": "import signal; signal.signal(signal.SIGCHLD, lambda *_: None)",
    "that needs Linux 6.2 or later": LACKING.format(444),  # `landlock_create_ruleset`.
    "it could not be jailed": LACKING.format(446),  # `landlock_restrict_self`.
}


@pytest.mark.parametrize("reason", HINDRANCES)
def test_a_script_with_no_scout_is_told_why_once_its_waits_are_costly(tmp_path, reason):
    loop = """
member = 0
while not os.path.exists("../enough"):
    assert model(member, counts=False) == np.tanh(member / 10)
    member += 1
"""
    write_files(tmp_path, {"work/script.py": f"{PRELUDE}\n{HINDRANCES[reason]}{loop}"})
    how = {"args": ["token"], "env": {"TESSEL_SLOTS": "8"}}
    with EMBEDDED.start(tmp_path / "work", **how) as running:
        running.wait_for(lambda: "no scout" in running.stderr, "the notice")
        (tmp_path / "enough").touch()
        outcome = running.finish()
    assert (outcome.status, outcome.stderr.count(f"no scout: {reason}")) == (0, 1), str(outcome)


def test_a_loop_that_only_collects_results_is_not_told(run):
    text = """
for result in [model(member, counts=False) for member in range(MEMBERS)]:
    print(result)
"""
    assert "no scout" not in run(THREAD + text).stderr


@pytest.mark.parametrize(
    ("count", "loops"),
    [(200, "for each in results:"), (2400, "for row in zip(results):\n  for each in row:")],
)
def test_a_spine_does_not_fetch_all_results_beside_the_script(runner, tmp_path, count, loops):
    text = f"""
@task
def endless():
    time.sleep(999)

@task
def same(member):
    return member

results = [same(member) for member in range({count})]
tessel.barrier()
results = [endless(), same(-1), *results]
{loops}
    tessel.sync(each)
"""
    write_files(tmp_path, {"work/script.py": PRELUDE + text, "trace": ""})
    trace = tmp_path / "trace"
    env = AHEAD | {"TESSEL_AHEAD_TRACE": str(trace)}
    with runner.start(tmp_path / "work", args=[""], env=env) as running:
        running.wait_for(lambda: "ends, after" in trace.read_text(), "the spine's end")
    assert "its turns make no calls" in trace.read_text()


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGINT])
def test_no_scout_outlives_the_script(runner, tmp_path, ending):
    token = os.urandom(6).hex()
    text = "ctypes.CDLL(None).prctl(15, TOKEN.encode()); time.sleep(999)"
    text = textwrap.dedent(ASTRAY).replace("DEED", text).replace("model(member)", "endless()")
    write_files(
        tmp_path, {"script.py": f"{PRELUDE}\nendless = task(lambda: time.sleep(999)){text}"}
    )

    def scouts():
        processes = psutil.process_iter(["name", "status"])
        return [p for p in processes if p.info["name"] == token and p.info["status"] != "zombie"]

    with runner.start(tmp_path, args=[token], env=AHEAD) as running:
        running.wait_for(scouts, "a scout that hangs")
        running.process.send_signal(ending)
        running.wait()
        wait_until(lambda: not scouts(), "the scout's end")
