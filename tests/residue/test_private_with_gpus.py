"""Calls with `gpus` or `nodes` get trials too, and those use only GPUs that they hold."""

import os
import signal
import socket
import tempfile

import psutil
import pytest

from tests.residue.test_private import AGAIN, HELD, check_verdict, study
from tests.support.cases import as_advised
from tests.support.clusters import running_cluster
from tests.support.machines import Machines, require_machines
from tests.support.scripts import EMBEDDED, write_files

SEEN = "os.environ['CUDA_VISIBLE_DEVICES']"


@pytest.fixture(scope="module")
def two_gpus(tmp_path_factory):
    """Each of its two nodes has one."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("CUDA_VISIBLE_DEVICES", "0,1")
        with running_cluster(tmp_path_factory.mktemp("gpus") / "cluster", nodes=2) as cluster:
            patch.undo()
            yield cluster.runner


def ensemble(options):
    return f"[member.options({options})(m) for m in range(1, 5)]"


def filler(options):
    return f"task(lambda s: mesh.grid(s[0])).options({options})(np.full(10**5, 0.5))"


@pytest.mark.parametrize(("options", "step"), [("gpus=1", "m"), ("nodes=2, gpus=1", "1")])
def test_only_calls_that_depend_on_each_other_stop(options, step, two_gpus, tmp_path):
    files = study(f"return mesh.grid({step})", calls=ensemble(options))
    check_verdict(two_gpus, tmp_path, files, stops=step == "m")


@pytest.mark.parametrize(("first", "then"), [("", "gpus=0"), ("gpus=1", "")])
def test_state_from_a_task_with_other_options_is_found(first, then, two_gpus, tmp_path):
    files = study("return float(mesh.grid())", filler(first), ensemble(then))
    check_verdict(two_gpus, tmp_path, files, stops=True)


def test_a_call_on_two_machines_is_tried(tmp_path):
    require_machines()
    with Machines(tmp_path) as machines:
        machines.start("a", "b")
        files = study("return mesh.grid(m)", calls=ensemble("nodes=2"))
        check_verdict(machines.cluster.runner, tmp_path, files, stops=True)


def test_a_runtime_that_looks_for_an_absent_daemon_is_tried(two_gpus, tmp_path):
    body = "socket.socket(socket.AF_UNIX).connect_ex('absent')\nreturn mesh.grid(m)"
    before = "import socket"
    check_verdict(two_gpus, tmp_path, study(body, before, ensemble("gpus=1")), stops=True)


@pytest.mark.parametrize(
    "name", ["nvidia-mps/control", "nvidia-persistenced/socket", "own/control"]
)
def test_a_runtime_that_reaches_its_drivers_daemon_is_tried(name, two_gpus, tmp_path):
    with tempfile.TemporaryDirectory() as folder, socket.socket(socket.AF_UNIX) as daemon:
        os.mkdir(os.path.dirname(path := f"{folder}/{name}"))
        daemon.bind(path)
        daemon.listen(128)
        before = f"import socket\nos.environ['CUDA_MPS_PIPE_DIRECTORY'] = '{folder}/own'"
        body = f"socket.socket(socket.AF_UNIX).connect({path!r})\nreturn mesh.grid(m)"
        check_verdict(two_gpus, tmp_path, study(body, before, ensemble("gpus=1")), stops=True)


@pytest.mark.parametrize(
    ("address", "options"), [("('127.0.0.1', 0)", "gpus=1"), ("f's{m}', family=socket.AF_UNIX", "")]
)
def test_a_call_that_only_talks_to_itself_is_tried(address, options, two_gpus, tmp_path):
    body = (
        f"with socket.create_server({address}) as own, socket.socket(own.family) as rank:\n"
        "    rank.connect(own.getsockname())\n"
        "Path(f's{m}').unlink(missing_ok=True)\n"
        "return mesh.grid(m)"
    )
    check_verdict(two_gpus, tmp_path, study(body, "import socket", ensemble(options)), stops=True)


@pytest.mark.usefixtures("one_go")
def test_calls_that_name_their_gpus_do_not_stop(two_gpus, tmp_path):
    calls = "[len(seen) for _, seen in sync([member.options(gpus=n)(n) for n in (1, 1, 2, 0)])]"
    before = f"{filler('gpus=2')}\ntask(lambda: (mesh.area(1, 1), {SEEN})).options(gpus=0)()"
    write_files(tmp_path, study(f"return mesh.area(m, 1), {SEEN}", before, calls))
    outcome = two_gpus.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "[1, 1, 3, 0]\n"), str(outcome)


#: As with a GPU's memory, a process keeps it until it ends, and no other can then have it.
RUNTIME = f"""import socket
@functools.cache
def context():
    for _ in range(50):
        with contextlib.suppress(OSError):
            (own := socket.socket(socket.AF_UNIX)).bind(f"\\0gpu {{PID}} " + {SEEN})
            return own
        time.sleep(0.01)
    raise MemoryError
PID = os.getpid()"""


def test_an_ensemble_stays_parallel_and_shares_no_gpu_with_a_trial(two_gpus, tmp_path):
    body = "context()\nbegan = time.time()\ntime.sleep(1.5 * (m > 2))\nreturn began, time.time()"
    calls = "*(t for span in sync([member.options(gpus=1)(m) for m in range(1, 9)]) for t in span)"
    write_files(
        tmp_path, study(f"mesh.grid()\n{body}, {SEEN}", f"import contextlib\n{RUNTIME}", calls)
    )
    outcome = two_gpus.run(tmp_path)
    assert outcome.status == 0, str(outcome)
    times = [*map(float, outcome.stdout.split())]
    starts, ends = times[::3], times[1::3]
    assert any(a < other < b for a, b in zip(starts, ends, strict=True) for other in starts)


def test_a_trial_whose_gpus_are_gone_stops_the_job_with_no_verdict(tmp_path):
    before = "@task(gpus=1)\ndef fill():\n    mesh.grid(0.5)\nfill()"
    write_files(tmp_path, study("return float(mesh.grid())", before, "sys.argv[1] or member(1)"))
    for devices in "0", "":
        way = {"env": {"CUDA_VISIBLE_DEVICES": devices}, "options": ["--reuse"], "args": [devices]}
        outcome = EMBEDDED.run(tmp_path, **way)
        assert ("a trial of fill" in outcome.stderr) == (not devices), str(outcome)
    way["env"]["CUDA_VISIBLE_DEVICES"] = "0"
    way["env"] |= as_advised(EMBEDDED.run(tmp_path, **way))
    assert EMBEDDED.run(tmp_path, **way).stdout == "3.0\n"


@pytest.mark.parametrize(("victim", "step"), [("node", "1"), ("script", "m")])
def test_a_loss_during_a_trial_on_two_nodes_changes_no_verdict(victim, step, tmp_path, monkeypatch):
    name, go = f"held {os.getpid()}", tmp_path / "go"
    body, before = HELD.format(step=step, name=name), f"GO = tessel.untracked({str(go)!r})"
    write_files(folder := tmp_path / "work", study(body, before, ensemble("gpus=2")))
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0,1,2")

    def held():
        return [each for each in psutil.process_iter(["name"]) if each.info["name"] == name]

    with running_cluster(tmp_path / "cluster", nodes=3) as cluster:
        nodes = {each["pid"] for each in cluster.status()["nodes"]}
        with cluster.runner.start(folder) as running:
            running.wait_for(held, "the trial")
            (worker,) = held()
            (node,) = nodes.intersection(each.pid for each in worker.parents())
            if victim == "script":
                running.kill()
            else:
                os.kill(node if victim == "node" else worker.pid, signal.SIGKILL)
            go.touch()
            outcome = cluster.runner.run(folder) if victim == "script" else running.finish()
        assert (AGAIN in outcome.stderr) == (step == "m"), str(outcome)
        outcome = cluster.runner.run(folder, env=as_advised(outcome)) if step == "m" else outcome
    assert (outcome.status, outcome.stdout) == (0, "[6, 6, 6, 6]\n"), str(outcome)
