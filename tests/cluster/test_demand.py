"""`tessel run --slurm`, on a real Slurm."""

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import threading
from pathlib import Path

import psutil
import pytest

from tessel.net.cluster import LOOPBACK
from tests.cluster.heads import is_alive
from tests.cluster.slurm import run
from tests.support.commands import TESSEL, Command, tessel, wait_until
from tests.support.machines import MPI_SETTINGS
from tests.support.scripts import SEQUENTIAL, read_files

PRELUDE = """
import os, time, numpy as np, tessel
tessel.untracked("control")

def reach(name):
    open(f"control/{name}", "w").close()

def wait_for(name):
    while not os.path.exists(f"control/{name}"):
        time.sleep(0.05)

@tessel.task
def where(mark="", gate=""):
    mark and reach(mark)
    gate and wait_for(gate)
    return os.popen("printenv SLURM_" + "JOB_ID").read().strip()
"""
HELD = "print(bool(where())); tessel.barrier(); print(bool(where('running', 'go')))"


class Study:
    def __init__(self, folder):
        self.folder, self.control = folder, folder / "control"
        self.control.mkdir(parents=True)

    def start(self, text, options="-c 2", most=3, more=()):
        (self.folder / "study.py").write_text(PRELUDE + text)
        words = "--slurm", f"--mem=1000 {options}", "--max-nodes", most, "--report=../report.json"
        return Command([TESSEL, "run", *words, *more, "study.py"], folder=self.folder)

    def reach(self, name):
        (self.control / name).touch()

    def wait_for(self, command, name):
        command.wait_for((self.control / name).exists, name)

    def counts(self):
        report = json.loads((self.folder.parent / "report.json").read_text())
        return report["skipped"], report["executed"]


@pytest.fixture
def study(slurm, tmp_path, monkeypatch):
    """No test may leave an allocation. Jobs' folders have a name that a shell would act on."""
    monkeypatch.setenv("TESSEL_HOME", str(tmp_path / "a b'$(c)%j\n#é"))
    try:
        yield Study(tmp_path / "work")
        wait_until(lambda: not queued(), "the allocations to be given back")
    finally:
        run("scancel", "--user=root")


def queued(states="PENDING,RUNNING,COMPLETING"):
    return run("squeue", "-h", f"--states={states}", "-o%A").split()


def seconds_left():
    minutes, seconds = run("squeue", "-h", "-o%L").split(":")
    return 60 * int(minutes) + int(seconds)


def nodes():
    return [node for node in json.loads(tessel("status", "--json"))["nodes"] if node["alive"]]


def family(command):
    return [parent := psutil.Process(command.pid), *parent.children(recursive=True)]


def kill_unawares(processes):
    for action in psutil.Process.suspend, psutil.Process.kill:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                action(process)


WAVES = """
@tessel.task
def member(number):
    reach(f"member{number}")
    wait_for("go")
    return np.full(300_000, number)

reach("begun"); wait_for("first")
members = [member(number) for number in range(9)]
tessel.barrier()
reach("between"); wait_for("second")
print(tessel.sync(members[7]).mean())
reach("read"); wait_for("third")
print(tessel.task(lambda values: sum(values).mean())(members))
"""


def test_nodes_come_up_to_the_limit_and_go_down_to_none_and_outputs_stay(study):
    with study.start(WAVES, "-c 1") as command:
        study.wait_for(command, "begun")
        assert not queued("all")
        study.reach("first")
        command.wait_for(lambda: len([*study.control.glob("member*")]) == 3, "three nodes")
        study.reach("go")
        study.wait_for(command, "between")
        command.wait_for(lambda: not queued(), "idle allocations to be given back")
        for mark in study.control.glob("member*"):
            mark.unlink()
        study.reach("second")
        study.wait_for(command, "read")
        assert len(queued("all")) == 3
        study.reach("third")
        assert command.wait() == 0, str(command)
        assert command.stdout == "7.0\n36.0\n"
        assert "lost" not in command.stderr and "ended" not in command.stderr
    assert study.counts() == (0, 10) and not [*study.control.glob("member*")]


# The first call keeps its allocation busy until the second has started.
LATE = """
first = where("running", "second")
wait_for("go")
print(first, where("second"))
print(where.options(duration="29m")())
"""


def test_a_call_that_cannot_end_in_time_waits_for_the_next_allocation(study):
    with study.start(LATE, "-c 2 -t 30", most=1) as command:
        study.wait_for(command, "running")
        first = seconds_left()
        wait_until(lambda: seconds_left() < first - 31, "the node to be no longer new")
        study.reach("go")
        assert command.wait() == 0, str(command)
        assert command.stdout.split() == ["1", "1", "2"]


@pytest.mark.parametrize("target", [["--batch"], []], ids=["script", "all"])
def test_a_warned_allocation_starts_no_more_tasks(study, target):
    """The running task ends there, unless the signal is sent to its worker too."""
    with study.start("print(where('running', 'go'))\ntessel.barrier()\nprint(where())") as command:
        study.wait_for(command, "running")
        run("scancel", "--signal=USR1", *target, "1")
        command.wait_for(lambda: "Slurm warns that job 1 is about" in command.stderr, "a message")
        study.reach("go")
        assert command.wait() == 0, str(command)
        ended_in, started_in = command.stdout.split()
        assert ended_in == ("1" if target else "2") and int(started_in) > 1


def test_what_slurm_will_never_grant_stops_the_job_with_the_cause(study):
    for options, call, cause in [
        ("-p '$(touch planted)'", "", "invalid partition specified: $(touch planted)"),
        ("-p short -t 11", "", "will never start a job for 1 node (PartitionTimeLimit)"),
        ("--export=ALL,PYTHONHOME=/none", "", "3 allocations in a row were of no use"),
        ("-c 2", "nodes=4", "asks for nodes=4, but --max-nodes is 3"),
        ("-c 2", "gpus=1", "the nodes that Slurm grants have gpus=0"),
        ("-c 2 -t 5", "duration='1h'", "an allocation lasts only 5 min"),
    ]:
        with study.start(f"print(where.options({call})())", options) as command:
            assert command.wait() == 1 and cause in command.stderr, str(command)
            assert "Traceback" not in command.stderr
    assert not (study.folder / "planted").exists()
    with study.start("print(bool(where.options(gpus=2, cores=2)()))", "--gres=gpu:2") as command:
        assert (command.wait(), command.stdout) == (0, "True\n"), str(command)


def test_a_long_wait_in_the_queue_is_explained_and_ctrl_c_withdraws_it(study):
    run("scontrol", "update", "PartitionName=all", "State=DOWN")
    with study.start(HELD) as command:
        command.wait_for(lambda: "(PartitionDown), and has no start" in command.stderr, "a message")
        command.interrupt()
        assert command.wait() == 130
        assert not queued()


@pytest.mark.parametrize("victims", [1, None], ids=["script", "machine"])
def test_a_kill_leaves_no_allocation_and_the_job_resumes_even_without_slurm(study, victims):
    with study.start(HELD, "-c 1 -N 3") as command:
        study.wait_for(command, "running")
        members = [psutil.Process(node["pid"]) for node in nodes()]
        name = run("squeue", "-h", "-o%j")
        run("sbatch", "--hold", f"--job-name={name}", "--wrap=true")  # One of ours is pending.
        other = run("sbatch", "--hold", "--parsable", "--wrap=true")
        kill_unawares(family(command)[:victims])
    wait_until(lambda: queued() == [other], "the job's allocations to go")
    assert len(members) == 3
    wait_until(lambda: not any(map(is_alive, members)), "the nodes to end")
    run("scancel", other)
    study.reach("go")
    words = TESSEL, "run", "--report=../report.json", "study.py"
    with Command(words, folder=study.folder, env={"TESSEL_SLOTS": "2"}) as command:
        assert (command.wait(), command.stdout) == (0, "True\nFalse\n"), str(command)
    assert study.counts() == (1, 1)


def test_a_detached_run_outlives_its_login_and_can_be_cancelled(study):
    with study.start(HELD, more=["--detach"]) as login:
        assert login.wait() == 0, str(login)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(login.pid, signal.SIGHUP)
        wait_until((study.control / "running").exists, "the task")
        assert "job 1 has started" in tessel("logs", "study.py")
        tessel("cancel", "study.py")
        wait_until(lambda: "ended with status 1" in login.stderr, "the run to end")
    study.reach("go")
    with study.start(HELD, more=["--detach"]) as login:
        wait_until(lambda: "ended with status" in login.stderr, "the run to end")
        assert "status 0" in login.stderr and login.stdout == "True\nTrue\n"
    assert study.counts() == (1, 1)


# The last rank, which is on the second node, gives its pid and waits until it is hung up on.
GATED_MODEL = """#!/bin/bash
[ "$OMPI_COMM_WORLD_RANK" = 3 ] && (exec <>/dev/tcp/{}/{}; echo $$ >&0; read) 2>/dev/null
exec {}
"""


@pytest.mark.skipif(not shutil.which("mpif90"), reason="this needs Open MPI's Fortran compiler")
@pytest.mark.parametrize("slurm", ["apart"], indirect=True)
def test_the_mpi_example_outlives_a_node_and_two_allocations_in_one_run(
    study, tmp_path, monkeypatch
):
    for name, value in MPI_SETTINGS.items():
        monkeypatch.setenv(name, value)
    plain = shutil.copytree(Path(__file__).parents[2] / "examples/mpi", tmp_path / "plain")
    subprocess.run(["mpif90", "-O2", "-o", "../model", "model.f90"], cwd=plain, check=True)
    gate = socket.create_server((LOOPBACK, 0))
    (plain / "model").write_text(GATED_MODEL.format(*gate.getsockname(), tmp_path / "model"))
    (plain / "model").chmod(0o755)
    work = shutil.copytree(plain, tmp_path / "mpi")
    args = ["--members=2", "--years=4", "--cores=2"]

    @contextlib.contextmanager
    def held_rank():
        command.wait_for(lambda: select.select([gate], [], [], 0)[0], "a year to begin")
        with gate.accept()[0] as connection, connection.makefile() as lines:
            yield lines.readline()

    def let_all_pass():
        with contextlib.suppress(OSError):
            while True:
                gate.accept()[0].close()

    words = "run", "--slurm", "-c 2 --mem=1000 -t 30", "--max-nodes=3", "ensemble.py", *args
    with gate, Command([TESSEL, *words], folder=work) as command:
        with held_rank() as pid:
            pair = {psutil.Process(node["pid"]) for node in nodes() if node["cores"]}
            [victim] = pair.intersection(psutil.Process(int(pid)).parents())
            assert len(pair) == 2
            victim.kill()
        for years in 1, 2:
            for _ in range(years):
                with held_rank():
                    pass
            with held_rank():
                [job] = wait_until(lambda: queued("RUNNING"), "an allocation")
                run("scancel", "--signal=KILL", "--full", job)
                command.wait_for(lambda job=job: f"job {job} has ended" in command.stderr, "news")
        threading.Thread(target=let_all_pass, daemon=True).start()
        assert command.wait() == 0, str(command)
        expected = SEQUENTIAL.run(plain, "ensemble.py", args=args)
        assert command.stdout == expected.stdout and "nan" not in expected.stdout
        gate.shutdown(socket.SHUT_RDWR)
    assert read_files(work) == expected.files and len([*work.glob("archive/*/*.txt")]) == 8


def test_a_run_starts_again_by_itself_for_a_call_that_cannot_run_apart(study):
    text = """
import tessel

@tessel.task
def count():
    return (number for number in range(3))

print(*count())
"""
    (study.folder / "study.py").write_text(text)
    words = "run", "--slurm", "--mem=1000 -c 2", "--max-nodes", 2, "study.py"
    with Command([TESSEL, *words], folder=study.folder) as command:
        assert (command.wait(), command.stdout) == (0, "0 1 2\n"), str(command)
        assert "the run is undone and starts again" in command.stderr


def test_an_allocation_of_three_outlives_a_machine(study):
    text = """
jobs = [where(f"began{number}", "go") for number in range(3)]
print(len({*tessel.sync(jobs), tessel.sync(where())}))
"""
    with study.start(text, "-N 3 -c 1") as command:
        command.wait_for(lambda: len([*study.control.glob("began*")]) == 3, "three tasks")
        [job] = queued()
        run("scontrol", "update", "nodename=c3", "state=down", "reason=test")
        command.wait_for(lambda: run("squeue", "-h", "-o%D") == "2", "Slurm to drop the machine")
        study.reach("go")
        assert command.wait() == 0, str(command)
        assert command.stdout == "1\n" and queued("all") == [job]
