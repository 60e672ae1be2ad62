"""Real scripts that strain the processes, pipes and limits between a script and its tasks."""

import textwrap

import pytest

from tests.support.scripts import EMBEDDED, write_files

PRELUDE = "import os, signal, sys, time\nimport tessel\nfrom tessel import ReadWrite, sync, task\n"


@pytest.fixture
def run(cluster, tmp_path):
    def run(source, runner=cluster.runner, **how):
        write_files(tmp_path, {"script.py": PRELUDE + textwrap.dedent(source)})
        return runner.run(tmp_path, **how)

    return run


@pytest.mark.parametrize("chained", [False, True], ids=["batch", "chain"])
def test_calls_around_a_slow_one_do_not_wait_for_it_and_run_once(run, tmp_path, chained):
    """Call 3000 ends only when the script has seen the calls that share its unit."""
    outcome = run(f"""
        @task
        def step(previous, number):
            with open({str(tmp_path / "calls")!r}, "a") as calls:
                print(number, file=calls)
            while number == 3000 and not os.path.exists({str(tmp_path / "seen")!r}):
                time.sleep(0.01)
            return 2 * number

        tessel.untracked({str(tmp_path)!r})
        sync([step(None, number) for number in range(2000)])
        results = {{1999: None}}
        for number in range(2000, 4000):
            results[number] = step(results[number - 1] if {chained} else None, number)
        print(sync(results[2999]), sync(results[2999 if {chained} else 3001]))
        open("seen", "w").close()
        print(sum(sync([results[number] for number in range(2000, 4000)])))
    """)
    assert outcome.stdout == f"5998 {5998 if chained else 6002}\n11998000\n", outcome
    assert sorted(map(int, (tmp_path / "calls").read_text().split())) == list(range(4000))


def test_a_caught_alarm_in_the_middle_of_a_send_never_swaps_results(run):
    outcome = run("""
        @task
        def double(number):
            return 2 * number

        def ring(frame, *_):
            encoding = frame.f_code.co_name == "append_frame"
            if encoding and getattr(frame.f_locals["message"], "calls", None):
                raise TimeoutError  # As the script's handler of SIGALRM would.

        sync(double(0))
        sys.setprofile(ring)
        try:
            while True:
                first = double(1)
                sync(first)
        except TimeoutError:
            later = [double(50) for _ in range(10)]
        os.write(2, b"first is %d" % sync(first))
        os._exit(0)
    """)
    stopped = outcome.status != 0 and "same command" in outcome.stderr
    assert stopped or "first is 2" in outcome.stderr, outcome


def test_any_signal_that_ends_a_worker_fails_only_its_task(run):
    outcome = run(
        """
        @task
        def die():
            os.kill(os.getpid(), signal.SIGRTMIN + 1)

        try:
            sync(die())
        except Exception as error:
            print(error)
        """,
        runner=EMBEDDED,
    )
    assert "Real-time signal" in outcome.stdout, outcome


def test_a_script_holds_more_large_values_than_it_may_open_files(run):
    outcome = run("""
        import resource
        import numpy as np

        @task
        def make(number):
            return np.full(2**17 + 1, number)

        resource.setrlimit(resource.RLIMIT_NOFILE, (48, 48))
        print(sum(array[-1] for array in sync([make(number) for number in range(60)])))
    """)
    assert outcome.stdout == "1770\n", outcome


def test_one_long_failure_reaches_a_sync_of_its_many_dependents(run):
    outcome = run("""
        @task
        def fail():
            raise ValueError("x" * 100_000)

        @task
        def follow(value, number):
            return number + 1

        failed = fail()
        try:
            sync([follow(failed, number) for number in range(3000)])
        except ValueError as error:
            print(len(error.args[0]))
    """)
    assert (outcome.status, outcome.stdout) == (0, "100000\n"), outcome


def test_memory_that_forked_children_share_counts_once(run):
    outcome = run("""
        @task(memory="200MB")
        def share():
            data = b"x" * 60_000_000
            children = [os.fork() or time.sleep(0.5) or os._exit(0) for _ in range(5)]
            for child in children:
                os.waitpid(child, 0)
            return len(data)

        print(sync(share()))
    """)
    assert outcome.stdout == "60000000\n", outcome


def test_futures_that_are_used_one_by_one_each_give_their_own_outcome(run):
    """Values are fetched ahead of such loops, whatever lies between them."""
    outcome = run("""
        @task
        def make(number):
            if number % 97 == 50:
                raise ValueError(number)
            return [number] * (2000 if number % 61 == 0 else 1)

        futures = [make(number) for number in range(600)]
        del futures[300:310]
        found = []
        for future in futures[::3] + futures[::-7] + futures:
            try:
                found.append(sync(future)[0])
            except ValueError as error:
                found.append(error.args[0])
        numbers = [*range(300), *range(310, 600)]
        print(found == numbers[::3] + numbers[::-7] + numbers)
    """)
    assert outcome.stdout == "True\n", outcome
