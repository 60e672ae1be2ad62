"""Small windows and small disks delay a job, and never wedge it."""

import shutil
import subprocess

import pytest

from tests.promises.jobs import TESSEL
from tests.promises.network import can_isolate
from tests.promises.snippets import run
from tests.support.scripts import Runner


def test_stored_bytes_and_master_memory_stay_flat_in_a_small_window(cluster, tmp_path):
    body = """
        @task
        def make(number):
            return np.full(500, number)

        @task
        def add(total: ReadWrite[list], *arrays):
            total[0] += sum(int(array[0]) for array in arrays)

        total = [0]
        for number in range(int(sys.argv[1])):
            add(total, make(number), make(1), make(-1))
        print(tessel.sync(total)[0])
    """
    reports = []
    for count in 2_000, 20_000:
        outcome = run(cluster.runner, tmp_path, body, "64kB", [count])
        assert outcome.stdout == f"{sum(range(count))}\n", str(outcome)
        reports.append(outcome.report)
    short, long = reports
    # The long run writes 480 MB. The window lets in under 600 outputs of 4 kB at a time.
    assert long["stored_peak_bytes"] < 24e6
    assert long["master_peak_bytes"] - short["master_peak_bytes"] < 24e6


def test_a_failed_tasks_dependents_do_not_wedge_the_window(cluster, tmp_path):
    body = """
        @task
        def step(value):
            raise ValueError("the first step fails")

        value = 0
        for _ in range(20_000):
            value = step(value)
        print(tessel.sync(value))
    """
    outcome = run(cluster.runner, tmp_path, body, "16kB")
    assert outcome.status == 1
    assert "ValueError: the first step fails" in outcome.stderr


def test_finished_futures_that_the_script_holds_do_not_fill_the_window(cluster, tmp_path):
    body = """
        @task
        def double(number):
            return 2 * number

        futures = [double(number) for number in range(30_000)]
        print(sum(tessel.sync(futures)))
    """
    outcome = run(cluster.runner, tmp_path, body, "32kB")
    assert outcome.stdout == f"{2 * sum(range(30_000))}\n", str(outcome)


def test_a_call_larger_than_the_whole_window_is_admitted(cluster, tmp_path):
    body = """
        @task
        def total(numbers):
            return sum(numbers)

        for _ in range(2):
            print(tessel.sync(total([total([number]) for number in range(200)])))
    """
    assert run(cluster.runner, tmp_path, body, "1kB").stdout == "19900\n" * 2


@pytest.fixture
def cramped(testbed, request):
    """A runner for three nodes whose disks hold 48 MB each, or what the test asks for."""
    size = getattr(request, "param", "48m")
    if not can_isolate():
        pytest.skip("small disks need the right to make namespaces")
    for node in testbed.nodes:
        node.kill()
        shutil.rmtree(node.disk)
        mount = f'mount -t tmpfs -o size={size} small {node.drive} && exec "$@"'
        node.prefix = ["unshare", "--mount", "sh", "-c", mount, "sh"]
        node.start()
    testbed.await_ready(testbed.nodes)
    return Runner((*TESSEL, "run", "--cluster", str(testbed.cluster)), reports=True)


def test_younger_outputs_leave_room_for_the_oldest_task(cramped, tmp_path):
    body = """
        @task
        def make(number):
            return np.full(250_000, number)

        @task
        def consume(total: ReadWrite[list], array):
            time.sleep(3 if array[0] == 0 else 0.01)
            total[0] += int(array[-1])

        total = [0]
        for number in range(150):
            consume(total, make(number))
        print(tessel.sync(total)[0])
    """
    outcome = run(cramped, tmp_path / "work", body)
    assert outcome.stdout == f"{sum(range(150))}\n", str(outcome)


def test_updates_that_pile_up_behind_the_oldest_do_not_fill_the_disks(cramped, tmp_path):
    body = """
        @task
        def add(total: Accumulate[np.ndarray], number):
            time.sleep(3 if number == 0 else 0)
            total += np.full(250_000, number)

        total = np.zeros(250_000, int)
        for number in range(150):
            add(total, number)
        print(tessel.sync(total)[-1])
    """
    outcome = run(cramped, tmp_path / "work", body)
    assert outcome.stdout == f"{sum(range(150))}\n", str(outcome)


def test_full_disks_stop_the_job_resumably(cramped, testbed, tmp_path):
    body = """
        @task
        def make(number):
            return np.full(250_000, number)

        @task
        def last(array):
            return int(array[-1])

        arrays = [make(number) for number in range(60)]
        tessel.barrier()
        print(sum(tessel.sync([last(array) for array in arrays])))
    """
    stopped = run(cramped, tmp_path / "work", body)
    assert stopped.status == 1
    assert "disks are full" in stopped.stderr
    for node in testbed.nodes:
        enter = f"nsenter --mount --target {node.process.pid}"
        subprocess.run(f"{enter} mount -o remount,size=256m {node.drive}", shell=True, check=True)
    resumed = run(cramped, tmp_path / "work", body)
    assert resumed.stdout == f"{sum(range(60))}\n", str(resumed)
    assert resumed.report["skipped"] > 0
