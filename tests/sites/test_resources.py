"""What one call asks for: `f.options`, `duration`, whole machines, GPUs and `tessel.mpirun`."""

import datetime
import json
import textwrap

import pytest

from tessel.core.estimates import Estimates
from tessel.net.cluster import Cluster
from tessel.protocol.heads import Survey
from tessel.protocol.work import Kind, Outcome
from tessel.script.task_options import check
from tessel.system import devices
from tests.cluster.heads import with_client
from tests.sites.test_mpi_and_threads import AS_ROOT, needs_mpi, printed
from tests.support.cases import with_imports
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, tessel
from tests.support.scripts import EMBEDDED, ORACLE, SCRIPT, SEQUENTIAL, write_files

FOUR = {"TESSEL_SLOTS": "4"}
WAYS = pytest.mark.parametrize("way", [EMBEDDED, SEQUENTIAL], ids=["embedded", "sequential"])
# Tasks meet in a folder that nothing rolls back.
MEETING = """
here = tessel.untracked(Path("meeting").absolute())
here.mkdir(exist_ok=True)
def meet(me, *others):
    (here / me).touch()
    while not all((here / other).exists() for other in others):
        time.sleep(0.01)
"""


def write(folder, source):
    write_files(folder, {SCRIPT: with_imports(MEETING + textwrap.dedent(source))})


@WAYS
def test_options_hold_for_one_call(way, tmp_path):
    source = """
        @task(cores=2)
        def threads():
            return int(os.environ["OMP_NUM_THREADS"]), 0
        narrow = threads.options(cores=1)
        count, _ = threads.options(returns=2)()
        print(narrow()[0], threads()[0], count, narrow.options(retries=1)()[0])
        print(threads.options(cores=None)()[0], narrow.options(cores=task(abs)(-3))()[0])
        print(tessel.map(task(lambda _: os.environ["OMP_NUM_THREADS"]).options(cores=2), "a"))
        print(narrow.options(memory=task(str)("1GB"))()[0], narrow is threads.options(cores=1))
    """
    assert printed(way, tmp_path, source, FOUR) == "1 2 2 1\n1 3\n['2']\n1 True"


@pytest.mark.parametrize("way", [EMBEDDED, SEQUENTIAL, ORACLE], ids=["run", "sequential", "oracle"])
def test_options_work_wherever_a_task_does(way, tmp_path):
    source = """
        def adder(step):
            return task(lambda x: x + step)
        class Model:
            @task
            def grow(self: ReadWrite, by):
                self.size = by
        @task
        def lazy():
            yield 5
        @task
        def outer(given):
            inner = task(lambda: 1).options(cores=2)
            mine = Model()
            Model.grow.options(gpus=1)(mine, inner() + next(lazy.options(cores=2)()))
            return given.options(cores=2)(mine.size), hasattr(adder, "options")
        model = Model()
        model.grow(0)
        Model.grow.options(duration="1h")(model, 3)
        print(model.size, [outer(adder(step)) for step in (10, 20)], *lazy.options(cores=2)())
    """
    assert printed(way, tmp_path, source, FOUR) == "3 [(16, False), (26, False)] 5"


def test_a_new_duration_runs_nothing_again_and_new_cores_do(cluster, tmp_path):
    executed = []
    for options in "", ".options(duration=60, memory='1GB')", ".options(cores=2)":
        write(tmp_path, f"@task\ndef f():\n    return 1\nprint(f{options}())")
        executed.append(cluster.runner.run(tmp_path, options=["--reuse"]).report["executed"])
    assert executed == [1, 0, 1]


@pytest.mark.parametrize(
    "given", [5400, "90m", "1.5h", "1h 30m", "01:30:00", datetime.timedelta(minutes=90)]
)
def test_durations(given):
    assert check({"duration": given}).duration == 5400


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("duration", bad) for bad in (0, -1, "", "soon", "10:00", True, float("nan"), [1])),
        *(("gpus", bad) for bad in (-1, 0.5, "1")),
    ],
)
def test_bad_options_are_named(name, value):
    with pytest.raises((TypeError, ValueError), match=f"{name} must be"):
        check({name: value})


def test_duration_stands_until_a_call_has_been_timed():
    estimates = Estimates()
    estimates.add_kind(Kind("model", 0, b"", duration=1200))
    assert estimates.is_timed(0) and round(estimates.seconds[0]) == 1200
    estimates.learn([0], Outcome(1, False, 0, [], [30.0], 30.0), waited=False)
    assert round(estimates.seconds[0]) == 30


@pytest.mark.parametrize(
    ("asked", "has"), [("cores=64", "cores=4"), ("memory='60TB'", "memory="), ("gpus=1", "gpus=0")]
)
def test_call_that_fits_no_machine_stops_the_job_by_name(asked, has, tmp_path):
    source = f"""
        @task
        def model(x):
            return x
        print(model(1))
        try:
            print(model.options({asked})(2))
        except Exception:
            print("caught")
    """
    write(tmp_path, source)
    line = len((tmp_path / SCRIPT).read_text().partition(".options")[0].splitlines())
    outcome = EMBEDDED.run(tmp_path, env=FOUR | {"CUDA_VISIBLE_DEVICES": ""})
    assert outcome.status and outcome.stdout == "1\n", str(outcome)
    assert f"{SCRIPT}:{line}) asks for {asked[:4]}" in outcome.stderr
    assert f"the nearest has {has}" in outcome.stderr
    write(tmp_path, source.replace(asked, ""))
    outcome = EMBEDDED.run(tmp_path, env=FOUR | {"CUDA_VISIBLE_DEVICES": ""})
    assert (outcome.stdout, outcome.report["skipped"]) == ("1\n2\n", 1)


SPANS = """
    @task
    def model():
        start = time.monotonic()
        time.sleep(0.05)
        return start, time.monotonic(), int(os.environ["OMP_NUM_THREADS"])
    meet(sys.argv[1], "a", "b")
    print(json.dumps(sync([model.options(cores=cores)() for cores in [1, 4, 1, 2, 3, 4] * 3])))
"""


def test_tasks_as_wide_as_a_machine_run_alone_even_beside_another_job(cluster, tmp_path):
    write(tmp_path, "    import json" + SPANS)
    with (
        cluster.runner.start(tmp_path, args=["a"]) as one,
        cluster.runner.start(tmp_path, args=["b"]) as other,
    ):
        assert one.wait() == other.wait() == 0
        spans = json.loads(one.stdout) + json.loads(other.stdout)
    assert max(sum(n for start, end, n in spans if start <= now < end) for now, *_ in spans) == 4


@needs_mpi
@WAYS
def test_mpirun_shares_the_tasks_threads_between_its_ranks(way, tmp_path):
    source = """
        @task(cores=4)
        def model(folder: WriteDir, ranks, **more):
            os.mkdir(folder)
            rank = "sh", "-c", "echo $OMP_NUM_THREADS > $OMPI_COMM_WORLD_RANK"
            words = [*tessel.mpirun(ranks), *rank]
            subprocess.run(words, cwd=folder, env=os.environ | more, check=True)
        model("a", 2), model("b", 5), model("c", 2, OMP_NUM_THREADS="3")
        for folder in "abc":
            print(*[int(file.read_text()) for file in Path(folder).iterdir()])
    """
    assert printed(way, tmp_path, source, FOUR | AS_ROOT) == "2 2\n1 1 1 1 1\n3 3"


def test_mpirun_names_a_bad_count(tmp_path):
    write(tmp_path, "tessel.mpirun(0)")
    assert "tessel.mpirun(0): the ranks must be" in SEQUENTIAL.run(tmp_path).stderr


# Like a GPU's runtime, it reads the variable once in a process's life.
SEEN = """
    def seen():
        file = here / f"process-{os.getpid()}"
        if not file.exists():
            file.write_text(subprocess.getoutput("echo $CUDA_VISIBLE_DEVICES"))
        return file.read_text()
    @task(gpus=1)
    def train(*meeting):
        meeting and meet(*meeting)
        return seen()
"""


def test_each_call_sees_only_its_own_gpus(tmp_path):
    source = """
    print(*sorted(sync([train(me, *"abc") for me in "abc"])))
    print(*sorted(train.options(gpus=3)().split(",")))
    print(repr(train.options(gpus=0)()), train.options(gpus=None)())
    """
    write(tmp_path, SEEN + source)
    outcome = EMBEDDED.run(tmp_path, env=FOUR | {"CUDA_VISIBLE_DEVICES": "4,5,7"})
    assert outcome.stdout == "4 5 7\n4 5 7\n'' 4,5,7\n", str(outcome)


def test_an_import_sees_only_its_calls_gpus(tmp_path):
    source = """
    import runtime
    @task(gpus=1)
    def first(me):
        meet(me, *"ab")
        return runtime.first()
    print(*sorted(sync([first(me) for me in "ab"])))
    """
    runtime = """
    import os
    kept = os.memfd_create("outside Python, as in a driver")
    os.write(kept, os.environ["CUDA_VISIBLE_DEVICES"].encode())
    def first():
        return os.pread(kept, 1, 0).decode()
    """
    write(tmp_path / "work", source)
    write_files(tmp_path, {"site-packages/runtime.py": runtime})
    settings = {"CUDA_VISIBLE_DEVICES": "4,5", "PYTHONPATH": str(tmp_path / "site-packages")}
    outcome = EMBEDDED.run(tmp_path / "work", env=FOUR | settings)
    assert outcome.stdout == "4 5\n", str(outcome)


def test_jobs_never_share_a_gpu(tmp_path, monkeypatch):
    source = """
    import json
    @task
    def hold():
        start = time.monotonic()
        time.sleep(0.05)
        return start, time.monotonic(), seen().split(",")
    meet(sys.argv[1], "a", "b")
    print(json.dumps(sync([hold.options(gpus=gpus)() for gpus in [1, 2, 1, 1, 3] * 3])))
    """
    write(work := tmp_path / "work", SEEN + source)
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0,1,2,3")
    with (
        running_cluster(tmp_path / "cluster", slots=4) as cluster,
        cluster.runner.start(work, args=["a"]) as one,
        cluster.runner.start(work, args=["b"]) as other,
    ):
        assert one.wait() == other.wait() == 0
        spans = json.loads(one.stdout) + json.loads(other.stdout)
    assert [len(seen) for *_, seen in spans] == [1, 2, 1, 1, 3] * 6
    for now, *_ in spans:
        used = [each for start, end, seen in spans if start <= now < end for each in seen]
        assert len(used) == len(set(used))


def test_calls_that_wait_for_a_gpu_hold_up_no_others(tmp_path):
    source = """
    trained = [train("gpu", "cpu") for _ in range(20)]
    train.options(gpus=None)("cpu", "gpu")
    print(*set(sync(trained)))
    """
    write(tmp_path / "work", SEEN + source)
    with running_cluster(tmp_path / "cluster", slots=1) as cluster:
        words = "node", "--cluster", cluster.folder, "--name", "g", "--machine", "g", "--slots", 1
        with Command([TESSEL, *words], env={"CUDA_VISIBLE_DEVICES": "6"}) as node:
            node.wait_for(lambda: any(n["gpus"] for n in cluster.status()["nodes"]), "its GPU")
            assert cluster.runner.run(tmp_path / "work").stdout == "6\n"


CARDS = "GPU 0: A100 (UUID: GPU-a)\n{}GPU 1: A100 (UUID: GPU-b)\n"
PARTS = "  MIG 3g.20gb Device 0: (UUID: MIG-x)\n  MIG 3g.20gb Device 1: (UUID: MIG-y)\n"


@WAYS
@pytest.mark.parametrize(("parts", "found"), [("", "0 1"), (PARTS, "GPU-b MIG-x MIG-y")])
def test_gpus_are_found_with_no_variable(way, parts, found, tmp_path, monkeypatch):
    write_files(tmp_path, {"bin/nvidia-smi": f"#!/bin/sh\necho '{CARDS.format(parts)}'"})
    (tmp_path / "bin/nvidia-smi").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path / "bin"), prepend=":")
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    call = f"    print(*sorted(train.options(gpus={len(found.split())})().split(',')))"
    write(tmp_path / "work", SEEN + call)
    assert way.run(tmp_path / "work", env=FOUR).stdout == f"{found}\n"


def test_only_what_slurm_has_granted_is_used():
    assert devices.usable({"SLURM_JOB_ID": "1"}) == []
    both = {"ROCR_VISIBLE_DEVICES": "2,3", "CUDA_VISIBLE_DEVICES": "0,1"}
    assert devices.showing(both, devices.usable(both)[1:]) == {"CUDA_VISIBLE_DEVICES": "1"}


def test_nodes_that_are_added_take_no_gpu_that_another_has(tmp_path, monkeypatch):
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0,1,2,3")
    with running_cluster(tmp_path / "c", slots=1) as cluster:
        tessel("up", "--cluster", cluster.folder, "--nodes", 4)
        seen = with_client(Cluster(cluster.folder), lambda heads: heads.ask(Survey(nodes=True)))
    assert sorted(gpu for node in seen.nodes for gpu in node.presence.member.gpus) == [*"0123"]


def test_a_signal_that_only_the_nodes_ignore_reaches_a_tasks_program(tmp_path):
    write(tmp_path / "work", 'print(task(subprocess.call)(["sh", "-c", "kill -HUP $$"]))')
    with running_cluster(tmp_path / "c", slots=1) as cluster:
        cluster.down()
        with Command(["nohup", TESSEL, "up", "--cluster", cluster.folder]) as up:
            assert up.wait() == 0
        words = ["env", "--default-signal=HUP", TESSEL, "run", "--cluster", cluster.folder, SCRIPT]
        with Command(words, folder=tmp_path / "work") as run:
            assert (run.wait(), run.stdout) == (0, "-1\n"), str(run)


def test_a_signal_that_the_script_began_by_ignoring_spares_a_tasks_program(cluster, tmp_path):
    hang_up = 'print(tessel.sync(task(subprocess.call)(["sh", "-c", "kill -HUP $$"])))'
    write(tmp_path, f"import signal\n{hang_up}\nsignal.signal(1, signal.SIG_DFL)\n{hang_up}")
    words = ["nohup", TESSEL, "run", "--cluster", cluster.folder, "script.py"]
    with Command(words, folder=tmp_path) as run:
        assert (run.wait(), run.stdout) == (0, "0\n-1\n"), str(run)
