"""What the cluster does to a task's program is not the task's error."""

import os
import shutil
import signal
import subprocess

import pytest

from tessel.worker.processes import is_running
from tests.promises.snippets import HEADER, run
from tests.promises.test_limits import cramped  # noqa: F401
from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import write_files

KILLED = """
import subprocess

@task
def simulate(marks):
    if not os.listdir(marks):
        subprocess.run(["sh", "-c", 'mkdir "$0/$$"; exec sleep 600', marks], check=True)
    return "again"

print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
"""
SWALLOWED = """
@task
def simulate(marks):
    if not os.listdir(marks):
        os.system(f"sh -c 'mkdir {marks}/$$; exec sleep 600'; true")
        return "cut short"
    return "again"

print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
"""
UNWAITED = """
import subprocess

@task
def simulate(marks):
    if not os.listdir(marks):
        model = f"mkdir {marks}/$$; exec sleep 600"
        START
        return "cut short"
    return "again"

print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
"""
READ_TO_THE_END = "subprocess.Popen(model, shell=True, stdout=subprocess.PIPE).stdout.read()"
ORPHANED = """os.system(f"sh -c 'while [ -d /proc/$0 ]; do sleep 0.02; done; {model}' $$ >out &")"""
IN_A_POOL = """
import multiprocessing

def member(marks):
    if not os.listdir(marks):
        os.mkdir(f"{marks}/{os.getpid()}")
        time.sleep(600)
    return "again"

@task
def simulate(marks):
    with multiprocessing.get_context("fork").Pool(1) as pool:
        return pool.apply(member, [marks])

print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
"""
AFTER_OWN_SIGNALS = """
import signal, subprocess

@task
def simulate(marks):
    monitors = [subprocess.Popen(["sleep", "600"], process_group=0) for _ in range(2)]
    monitors[0].terminate()
    os.killpg(monitors[1].pid, signal.SIGKILL)
    for monitor in monitors:
        monitor.wait()
    if not os.listdir(marks):
        subprocess.run(["sh", "-c", 'mkdir "$0/$$"; exec sleep 600', marks])
        return "cut short"
    return "again"

print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
"""
AFTER_THE_SAME_SIGNAL = """
import signal, subprocess

@task
def simulate(marks):
    monitor = subprocess.Popen(["sleep", "600"], process_group=0)
    os.killpg(monitor.pid, signal.SIGTERM)
    monitor.wait()
    if not os.listdir(marks):
        START(f"mkdir {marks}/$$; exec sleep 600")
        return "cut short"
    return "again"

print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
"""
HANDLED = """
import signal, threading

@task
def simulate(marks):
    if os.listdir(marks):
        return "again"
    told_to_stop = threading.Event()
    before = signal.signal(signal.SIGTERM, lambda *_: told_to_stop.set())
    os.mkdir(f"{marks}/{os.getpid()}")
    while not told_to_stop.is_set():
        time.sleep(0.01)
    signal.signal(signal.SIGTERM, before)
    return "cut short"

print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
"""
AWAITED = """
import signal

@task
def simulate(marks):
    if os.listdir(marks):
        return "again"
    if not os.fork():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        os.mkdir(f"{marks}/{os.getpid()}")
        signal.sigwait([signal.SIGTERM])
        os._exit(0)
    os.wait()
    return "cut short"

print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
"""
READ_AS_A_FILE = AWAITED.replace("import signal", "import ctypes, signal").replace(
    "signal.sigwait([signal.SIGTERM])",
    "os.read(ctypes.CDLL(None).signalfd(-1, bytes([255] * 128), 0), 128)",
)
FORKED = AWAITED.replace("SIGTERM", "SIGALRM")
TRAPPED = SWALLOWED.replace("mkdir", "trap exit TERM; mkdir").replace(
    "exec sleep 600", "while sleep 0.01; do :; done"
)
SURVIVOR = """
import subprocess
from pathlib import Path

MODEL = '''
cd /
if mkdir "$0/first" 2> /dev/null; then
    mkdir "$0/first/$1 $$"
    read line < "$0/gate"
    echo row | tee -a "$TABLE"
fi
'''

@task
def simulate(table: tessel.ReadWriteFile, marks, option):
    words = ["setsid", option, "sh", "-c", MODEL, marks, str(os.getpid())]
    variables = {**os.environ, "TABLE": os.path.abspath(table)}
    subprocess.run(words, env=variables, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not list(Path(marks).glob("first/*")):
        time.sleep(0.02)

simulate("table", tessel.untracked(sys.argv[1]), sys.argv[2])
"""
MODEL = """
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
static char block[1 << 20];
int main(int count, char **words) {
    int file = open(words[1], O_WRONLY | O_CREAT, 0644);
    for (int n = 0; n < atoi(words[2]); n++)
        if (write(file, block, sizeof block) < 0) return unlink(words[1]), 1;
    return 0;
}
"""


@pytest.mark.parametrize(
    "source",
    [
        *(KILLED, SWALLOWED, HANDLED, TRAPPED, AWAITED, FORKED, AFTER_OWN_SIGNALS),
        AFTER_THE_SAME_SIGNAL.replace("START", "subprocess.getoutput"),
        AFTER_THE_SAME_SIGNAL.replace("START", "os.system"),
        *(UNWAITED.replace("START", start) for start in (READ_TO_THE_END, ORPHANED)),
        *(IN_A_POOL, READ_AS_A_FILE),
    ],
    ids=[
        "raised",
        "swallowed",
        "handled",
        "trapped",
        "awaited",
        "forked",
        "own-signals",
        "same-signal",
        "same-signal-system",
        "unwaited",
        "orphaned",
        "in-a-pool",
        "signalfd",
    ],
)
def test_a_task_whose_program_is_killed_runs_again(cluster, tmp_path, source):
    (marks := tmp_path / "marks").mkdir()
    write_files(tmp_path / "work", {"script.py": HEADER + source})
    with cluster.runner.start(tmp_path / "work", args=[marks]) as script:
        script.wait_for(lambda: os.listdir(marks), "the program")
        os.kill(int(os.listdir(marks)[0]), signal.SIGTERM)
        outcome = script.finish()
    assert outcome.stdout == "again\n", str(outcome)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_a_static_program_that_is_told_to_stop_runs_again(cluster, tmp_path):
    model = """
        #include <signal.h>
        #include <stdio.h>
        #include <sys/stat.h>
        #include <unistd.h>
        static void stop(int number) { _exit(0); }
        int main(int count, char **words) {
            char mark[4096];
            signal(SIGTERM, stop);
            sprintf(mark, "%s/%d", words[1], getpid());
            mkdir(mark, 0700);
            return pause();
        }
    """
    body = """
import subprocess

@task
def simulate(marks):
    return "again" if os.listdir(marks) else subprocess.call(["./model", marks])

print(simulate(tessel.untracked(sys.argv[1])))
"""
    (marks := tmp_path / "marks").mkdir()
    write_files(work := tmp_path / "work", {"script.py": HEADER + body, "model.c": model})
    subprocess.run(["cc", "-static", "model.c", "-o", "model"], cwd=work, check=True)
    with cluster.runner.start(work, args=[marks]) as script:
        script.wait_for(lambda: os.listdir(marks), "the program")
        os.kill(int(os.listdir(marks)[0]), signal.SIGTERM)
        outcome = script.finish()
    assert outcome.stdout == "again\n", str(outcome)


@pytest.mark.parametrize(
    ("limit", "sent"),
    [
        ("", signal.SIGKILL),
        ("ulimit -t 600; ", signal.SIGTERM),
        ("ulimit -t 600; ", signal.SIGKILL),
    ],
    ids=["free", "limited", "limited-and-killed"],
)
def test_a_program_that_is_killed_again_and_again_is_never_believed(limit, sent, cluster, tmp_path):
    (marks := tmp_path / "marks").mkdir()
    source = SWALLOWED.replace("not os.listdir(marks)", "len(os.listdir(marks)) < 4")
    source = source.replace("sh -c", f"{limit}sh -c")
    write_files(tmp_path / "work", {"script.py": HEADER + source})
    killed = set()
    with cluster.runner.start(tmp_path / "work", args=[marks]) as script:
        for _ in range(4):
            script.wait_for(lambda: set(os.listdir(marks)) - killed, "the program")
            (program,) = set(os.listdir(marks)) - killed
            killed.add(program)
            os.kill(int(program), sent)
        outcome = script.finish()
    assert outcome.stdout == "again\n", str(outcome)


def test_a_program_may_ask_to_end_with_its_thread(cluster, tmp_path):
    body = """
        import subprocess
        from concurrent.futures import ThreadPoolExecutor

        def start():
            words = "setpriv", "--pdeathsig", "TERM", "sh", "-c", "echo; exec sleep 600"
            monitor = subprocess.Popen(words, stdout=subprocess.PIPE)
            monitor.stdout.readline()
            return monitor

        @task
        def simulate():
            with ThreadPoolExecutor() as pool:
                monitor = pool.submit(start).result()
            return monitor.stdout.read()

        print(tessel.sync(simulate()))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "b''\n", str(outcome)


def test_a_program_may_end_by_its_limit_or_its_terminal(cluster, tmp_path):
    body = """
        import pty, signal

        @task
        def limited():
            return os.system("ulimit -t 1; exec sh -c 'while :; do :; done'")

        @task
        def hung_up():
            child, terminal = pty.fork()
            if not child:
                signal.signal(signal.SIGHUP, signal.SIG_DFL)  # The tests may run under `nohup`.
                os.execvp("sh", ["sh", "-c", "echo; exec sleep 600"])
            os.read(terminal, 1)
            os.close(terminal)
            return os.waitpid(child, 0)[1]

        print(*tessel.sync([limited(), hung_up()]))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "9 1\n", str(outcome)


def test_a_task_that_handles_its_own_signals_runs_once(cluster, tmp_path):
    body = """
        import signal

        @task
        def simulate():
            os.write(2, b"began")
            heard = []
            before = signal.signal(signal.SIGUSR1, lambda *_: heard.append(1))
            signal.raise_signal(signal.SIGUSR1)
            os.system(f"setsid -w sh -c 'kill -USR1 {os.getpid()}'")
            while len(heard) < 2:
                time.sleep(0.01)
            signal.signal(signal.SIGUSR1, before)

        tessel.sync(simulate())
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 0 and outcome.stderr.count("began") == 1, str(outcome)


@pytest.mark.usefixtures("one_go")
def test_an_error_outside_the_tasks_code_cannot_be_skipped(cluster, tmp_path):
    body = """
        @task
        def simulate():
            from tessel.worker import origins
            sound, origins.marks = origins.marks, lambda *_: setattr(origins, "marks", sound) + 1
            return [1]

        try:
            tessel.sync(simulate())
        except Exception:
            pass
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 1 and "TypeError" in outcome.stderr, str(outcome)


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "done"])
def test_only_a_done_tasks_daemon_starts_programs_after_its_worker(cluster, tmp_path, is_killed):
    """They have no view, so they write the user's own files."""
    (marks := tmp_path / "marks").mkdir()
    write_files(work := tmp_path / "work", {"script.py": HEADER + SURVIVOR, "table": b""})
    os.mkfifo(marks / "gate")
    with open(marks / "gate", "r+b", buffering=0) as gate:
        with cluster.runner.start(work, args=[marks, "-w" if is_killed else "-f"]) as script:
            wait_until(lambda: list(marks.glob("first/*")), "the program")
            worker, program = map(int, os.listdir(marks / "first")[0].split())
            if is_killed:
                os.kill(worker, signal.SIGKILL)
            outcome = script.finish()
        assert outcome.status == 0, str(outcome)
        wait_until(lambda: not is_running(worker), "the worker's end")
        gate.write(b"on\n")
        wait_until(lambda: not is_running(program), "the program's end")
    assert (work / "table").read_text() == ("" if is_killed else "row\n")


def test_a_doubted_attempts_worker_is_not_used_again(cluster, tmp_path):
    """What its killed shell had started would write into the next attempt's files."""
    body = """
        import subprocess

        @task
        def simulate(marks):
            os.makedirs(f"{marks}/{os.getpid()}", exist_ok=True)
            subprocess.run("kill -9 $$", shell=True, check=True)

        tessel.sync(simulate(tessel.untracked(sys.argv[1])))
    """
    (marks := tmp_path / "marks").mkdir()
    outcome = run(cluster.runner, tmp_path / "work", body, args=[marks])
    assert "SIGKILL" in outcome.stderr and len(os.listdir(marks)) >= 3, str(outcome)


def test_a_program_that_is_always_killed_still_gives_its_error(cluster, tmp_path):
    body = """
        import subprocess

        @task
        def simulate():
            subprocess.run("kill -9 $$", shell=True, check=True)

        try:
            tessel.sync(simulate())
        except subprocess.CalledProcessError as error:
            print(error.returncode)
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "-9\n", str(outcome)


def test_a_task_that_ends_its_own_program_runs_once(cluster, tmp_path):
    body = """
        import subprocess, tempfile

        @task
        def simulate(marks):
            tempfile.mkdtemp(dir=marks)
            os.system("sleep 600 & kill $!; wait; kill -INT $$")
            for program in [subprocess.Popen(["sleep", "600"]) for _ in range(3)]:
                program.kill(), program.wait()
            group = subprocess.Popen(["sleep", "600"], process_group=0)
            os.killpg(group.pid, 15), group.wait()
            return subprocess.run(["timeout", "0.01", "sleep", "600"]).returncode

        print(tessel.sync(simulate(tessel.untracked(sys.argv[1]))))
    """
    (marks := tmp_path / "marks").mkdir()
    outcome = run(cluster.runner, tmp_path / "work", body, args=[marks])
    assert outcome.stdout == "124\n" and len(os.listdir(marks)) == 1, str(outcome)


def test_a_doubted_error_waits_for_no_other_node(tmp_path):
    body = """
        import subprocess

        @task
        def version(marks):
            while not os.listdir(marks):
                time.sleep(0.02)
            subprocess.run("exit 129", shell=True, check=True)

        @task
        def simulate(marks):
            os.makedirs(f"{marks}/began", exist_ok=True)
            time.sleep(600)

        marks = tessel.untracked(sys.argv[1])
        found = version(marks)
        simulate(marks)
        tessel.sync(found)
    """
    (marks := tmp_path / "marks").mkdir()
    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        outcome = run(cluster.runner, tmp_path / "work", body, args=[marks])
    assert "exit status 129" in outcome.stderr, str(outcome)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_a_static_program_that_met_a_full_disk_runs_again(cramped, tmp_path):  # noqa: F811
    body = """
        import subprocess
        from pathlib import Path

        @task
        def simulate(out: tessel.WriteFile, marks):
            megabytes = "1" if os.listdir(marks) else "60"
            Path(marks, "tried").touch()
            subprocess.run(["./model", out, megabytes], check=True)

        simulate("out", tessel.untracked(sys.argv[1]))
        print(os.path.getsize("out"))
    """
    (marks := tmp_path / "marks").mkdir()
    write_files(work := tmp_path / "work", {"model.c": MODEL})
    subprocess.run(["cc", "-static", "model.c", "-o", "model"], cwd=work, check=True)
    outcome = run(cramped, work, body, args=[marks])
    assert outcome.stdout == f"{2**20}\n", str(outcome)
