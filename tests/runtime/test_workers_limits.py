"""A task is held to its own limits, and to none of the worker's."""

import marshal
import os
import signal
import subprocess
import sys

from tessel.node import stopwatch, workers
from tessel.node.stopwatch import Sampler
from tessel.protocol.framing import append_frame
from tessel.protocol.work import Work
from tessel.system import stopped
from tessel.values import report
from tessel.worker import output
from tests.promises.snippets import run
from tests.support.commands import wait_until


def test_an_update_in_place_adds_no_memory(cluster, tmp_path):
    body = """
        @task(memory="50MB")
        def step(field: ReadWrite):
            field += 1
            time.sleep(1)

        step(field := np.ones(12_000_000))
        print(field[-1])
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "2.0\n", str(outcome)


def test_the_wait_of_a_tasks_programs_for_a_core_is_seen():
    core = min(os.sched_getaffinity(0))
    spin = f"import os; os.sched_setaffinity(0, [{core}])\nwhile True: pass"
    words, sampler = ["sh", "-c", '"$@"; :', "sh", sys.executable, "-c", spin], Sampler(1)
    shells = [subprocess.Popen(words, process_group=0) for _ in range(2)]
    try:
        clock = iter(range(10, 10**9, 10))
        wait_until(lambda: sampler.take(shells[0].pid, next(clock), 0).held > 0.5, "its wait")
    finally:
        for shell in shells:
            os.killpg(shell.pid, signal.SIGKILL)
            shell.wait()


def test_waits_of_many_threads_do_not_add_up(tmp_path, monkeypatch):
    for number in range(100):
        (thread := tmp_path / str(number)).mkdir()
        (thread / "stat").write_text("1 (poller) S 1")
        (thread / "schedstat").write_text(f"1000 {10**9 // 4} 1")
    monkeypatch.setattr(stopwatch, "_threads", lambda pid: map(str, tmp_path.iterdir()))
    assert Sampler(1).take(os.getpid(), 1.0, 0).held == 0.25


def test_a_worker_that_stays_stopped_is_replaced(cluster, tmp_path):
    body = """
        import signal

        @task
        def freeze(marks):
            if not os.listdir(marks):
                os.mkdir(f"{marks}/frozen")
                os.kill(os.getpid(), signal.SIGSTOP)
                time.sleep(600)
            return "again"

        print(tessel.sync(freeze(tessel.untracked(sys.argv[1]))))
    """
    (marks := tmp_path / "marks").mkdir()
    outcome = run(cluster.runner, tmp_path / "work", body, args=[marks])
    assert outcome.stdout == "again\n", str(outcome)


def test_a_worker_that_runs_between_its_stops_is_not(monkeypatch):
    monkeypatch.setattr(stopped, "is_stopped", lambda pid: True)
    monkeypatch.setattr(stopped, "_turns", lambda pid: os.urandom(16))
    worker = workers._Worker(0)
    assert not any(worker.stopped.is_for_good(worker.pid) for _ in range(100))


def test_printed_text_is_cut_to_what_marshal_takes(monkeypatch):
    monkeypatch.setattr(report, "MOST_MARSHALLED_BYTES", 10)
    text = "abc€" * 9
    parts = list(output._cut(text.encode()))
    assert "".join(part.decode() for part in parts[::2]) == text
    assert len(parts) % 2 and not any(parts[1::2]) and max(map(len, parts)) <= 10
    data = report.TaskReport(text.encode()).dump()
    assert max(map(len, marshal.loads(data)[1])) <= 10
    assert report.read_report(data).printed == text.encode()


def test_a_file_is_named_once_however_many_inputs_it_holds():
    extents = [(f"{'/long' * 700}/{offset % 2}.log", offset) for offset in range(80_000)]
    append_frame(frame := bytearray(), work := Work.of(b"", extents))
    assert len(frame) < 2**20 and work.extents == extents
