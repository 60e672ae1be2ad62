"""The options of `@task`, and tasks that crash, hang or use too much. The oracle has neither."""

import re
import textwrap

import pytest

from tests.support.cases import Case, lines_named, with_imports
from tests.support.scripts import SCRIPT, SEQUENTIAL, write_files

# An untracked file counts a task's attempts, since nothing rolls it back.
ATTEMPTS = """
def attempt(name="attempts"):
    with open(tessel.untracked(Path(__file__).resolve().with_name(name)), "a") as file:
        file.write("x")
        return file.tell()
"""


def run(runner, folder, source, **how):
    source = with_imports(ATTEMPTS + textwrap.dedent(source))
    write_files(folder, {SCRIPT: source})
    outcome = runner.run(folder, **how)
    if marked := Case("", {SCRIPT: source}).marked("fails here"):
        assert outcome.status != 0, str(outcome)
        assert marked & lines_named(outcome.stderr), str(outcome)
    else:
        assert outcome.status == 0, str(outcome)
    return outcome


@pytest.mark.parametrize("way", ["cluster", "sequential"])
def test_math_threads_match_cores(way, cluster, tmp_path):
    source = """
        import threadpoolctl
        def threads():
            np.ones((9, 9)) @ np.ones((9, 9))
            child = subprocess.check_output("echo $OMP_NUM_THREADS", shell=True)
            return {pool["num_threads"] for pool in threadpoolctl.threadpool_info()}, int(child)
        one, two = task(threads), task(cores=2)(threads)
        print(sync([one(), two(), one(), two()]))
    """
    outcome = run(cluster.runner if way == "cluster" else SEQUENTIAL, tmp_path, source)
    assert outcome.stdout == "[({1}, 1), ({2}, 2), ({1}, 1), ({2}, 2)]\n"


def test_wide_tasks_do_not_share_their_cores(cluster, tmp_path):
    source = """
        @task(cores=2)
        def wide():
            start = time.monotonic()
            time.sleep(0.1)
            return start, time.monotonic()
        spans = sync([wide() for _ in range(8)])
        print(max(sum(start <= now < end for start, end in spans) for now, _ in spans))
    """
    assert int(run(cluster.runner, tmp_path, source).stdout) <= cluster.nodes


@pytest.mark.parametrize("option", ["cores=100_000", "memory='900TB'"])
def test_task_that_fits_no_node_is_refused(option, cluster, tmp_path):
    source = f"""
        @task({option})  # fails here
        def huge():
            return 1
        print(sync(huge()))  # fails here
    """
    outcome = run(cluster.runner, tmp_path, source)
    assert option.split("=")[0] in outcome.stderr.splitlines()[-1]


@pytest.mark.parametrize(
    "option", ["cores=0", "memory='lots'", "timeout=-1", "retries=-1", "returns='2'", "cpus=2"]
)
def test_bad_option_is_refused_by_name(option, cluster, tmp_path):
    source = f"""
        @task({option})  # fails here
        def run():
            return 1
        run()  # fails here
    """
    outcome = run(cluster.runner, tmp_path, source)
    assert option.split("=")[0] in outcome.stderr.splitlines()[-1]


def test_wrong_number_of_results_is_an_error(cluster, tmp_path):
    source = """
        @task(returns=2)
        def three():
            return 1, 2, 3
        a, b = three()  # fails here
        print(sync(a))
    """
    assert "ValueError" in run(cluster.runner, tmp_path, source).stderr


def test_retry_starts_from_untouched_inputs_and_prints_once(cluster, tmp_path):
    source = """
        @task(retries=2)
        def flaky(values: ReadWrite[np.ndarray], log: ReadWriteFile, total: Accumulate[list]):
            values += 1
            total.append("once")
            with open(log, "a") as file:
                file.write("+")
            print("running")
            number = attempt()
            if number == 1:
                raise OSError("flaky")
            if number == 2:
                os._exit(1)
        values, total = np.zeros(100_000), []
        Path("log").write_text("start")
        flaky(values, "log", total)
        print(sync(values).max(), open(sync("log")).read(), sync(total))
    """
    assert run(cluster.runner, tmp_path, source).stdout == "running\n1.0 start+ ['once']\n"


@pytest.mark.parametrize(("decorator", "attempts"), [("task", 1), ("task(retries=2)", 3)])
def test_retries_are_counted(decorator, attempts, cluster, tmp_path):
    source = f"""
        @{decorator}
        def hopeless():
            raise OSError(f"attempt {{attempt()}}")
        hopeless()  # fails here
    """
    assert f"OSError: attempt {attempts}" in run(cluster.runner, tmp_path, source).stderr
    assert (tmp_path / "attempts").read_text() == "x" * attempts


MISHAPS = {
    "segfault": ("", "__import__('ctypes').string_at(0)", r"SIGSEGV|(?i:segmentation)"),
    "abort": ("", "os.abort()", r"SIGABRT|(?i:abort)"),
    "killed": ("", "os.kill(os.getpid(), 9)", r"SIGKILL|(?i:killed)"),
    "exit": ("", "os._exit(7)", r"\b7\b"),
    "memory": ("memory='100MB'", "kept = np.ones(60_000_000); time.sleep(60)", r"(?i:memory)"),
    "sleep": ("timeout=0.5", "time.sleep(600)", r"(?i:time)"),
    # PyDLL keeps the GIL, and the signal mask makes the call deaf to all but SIGKILL.
    "native-hang": (
        "timeout=0.5",
        "import ctypes, signal; signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals());"
        " ctypes.PyDLL(None).sleep(600)",
        r"(?i:time)",
    ),
}


@pytest.mark.parametrize("mishap", MISHAPS)
def test_mishap_is_named_and_harms_no_other_task(mishap, cluster, tmp_path):
    options, action, cause = MISHAPS[mishap]
    source = f"""
        @task({options})
        def fragile(n):
            if n == 20:
                {action}
            return n
        results = [fragile(n) for n in range(40)]
        try:
            sync(results[20])
        except Exception as error:
            print(repr(str(error)), getattr(error, "__notes__", ""))
        print(sum(sync(results[:20] + results[21:])))
    """
    message, total = run(cluster.runner, tmp_path, source).stdout.splitlines()
    assert "fragile" in message
    assert re.search(cause, message)
    assert int(total) == sum(range(40)) - 20


def test_crash_leaves_no_half_written_file(cluster, tmp_path):
    source = """
        @task
        def crash(out: WriteFile):
            Path(out).write_text("half")
            os.kill(os.getpid(), 11)
        Path("old").write_text("whole")
        crash("old")  # fails here
        crash("new")
    """
    outcome = run(cluster.runner, tmp_path, source)
    assert outcome.files["old"][1] == b"whole"
    assert "new" not in outcome.files


def test_timeout_ends_the_executable_too(cluster, tmp_path):
    source = """
        import psutil
        @task(timeout=3)
        def model(record):
            subprocess.run(["sh", "-c", 'echo $$ > "$0"; exec sleep 100', record])
        try:
            sync(model(tessel.untracked(os.path.abspath("pid"))))
        except Exception:
            pid = int(Path("pid").read_text())
        for _ in range(600):
            try:
                if psutil.Process(pid).status() == "zombie":
                    break
            except psutil.NoSuchProcess:
                break
            time.sleep(0.05)
        else:
            print("still running")
    """
    assert run(cluster.runner, tmp_path, source).stdout == ""


def test_timeout_counts_only_the_task_itself(cluster, tmp_path):
    source = """
        @task(timeout=2)
        def step(state: ReadWrite[list]):
            time.sleep(0.05)
            state.append(0)
        state = []
        for _ in range(50):
            step(state)
        print(len(sync(state)))
    """
    assert run(cluster.runner, tmp_path, source).stdout == "50\n"


def test_task_that_holds_the_gil_is_not_taken_for_dead(cluster, tmp_path):
    source = """
        import ctypes
        @task
        def busy():
            ctypes.PyDLL(None).sleep(12)
            return attempt()
        print(sync(busy()))
    """
    assert run(cluster.runner, tmp_path, source).stdout == "1\n"


def test_failure_shows_the_traceback_and_standard_error_passes_through(cluster, tmp_path):
    source = """
        def radiation(x):
            return 1 / x
        @task
        def step(x):
            print("a note from", "the task", file=sys.stderr)
            return radiation(x)
        step(0)  # fails here
    """
    stderr = run(cluster.runner, tmp_path, source).stderr
    for text in "in step", "in radiation", "return 1 / x", "a note from the task":
        assert text in stderr


def test_next_run_on_the_same_workers_uses_the_new_code(cluster, tmp_path):
    source = """
        import physics
        print(set(sync([task(physics.rate)() for _ in range(8)])))
    """
    for rate in 1, 22:
        write_files(tmp_path, {"physics.py": f"def rate(): return {rate}"})
        assert run(cluster.runner, tmp_path, source).stdout == f"{{{rate}}}\n"


def test_arguments_and_standard_input_reach_the_script(cluster, tmp_path):
    source = "print(sync(task(str.upper)(input())), sys.argv)"
    args = ["--fresh", "-h", "two words", "--"]
    outcome = run(cluster.runner, tmp_path, source, args=args, stdin="typed\n")
    assert outcome.stdout == f"TYPED {[SCRIPT, *args]}\n"


def test_a_duration_for_each_call_makes_few_tasks():
    from tessel import task

    simulate = task(lambda: None)
    assert len({simulate.options(duration=60 + each / 1000) for each in range(5000)}) < 200
