"""An output that a program of the task's is still writing is not taken."""

import dataclasses
import re

import pytest

from tessel.worker import late_writes
from tessel.worker.files import read_once
from tests.promises.snippets import run
from tests.support.clusters import running_cluster
from tests.support.commands import wait_until
from tests.support.scripts import EMBEDDED, write_files


def test_a_writer_in_a_session_of_its_own_is_awaited(cluster, tmp_path):
    body = """
        import subprocess

        @task
        def model(out: tessel.WriteFile):
            command = "(sleep 0.5; echo whole) &"
            with open(out, "w") as file:
                subprocess.run(["sh", "-c", command], stdout=file, start_new_session=True)

        model("out")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.files["out"][1] == b"whole\n", str(outcome)


@pytest.mark.usefixtures("one_go")
def test_a_writer_whose_input_was_never_closed_is_named(cluster, tmp_path):
    body = """
        import subprocess

        @task
        def model(out: tessel.WriteFile):
            with open(out, "w") as file:
                sorter = subprocess.Popen(["sort"], stdin=subprocess.PIPE, stdout=file, bufsize=0)
            sorter.stdin.write(b"rows")

        model("out")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 1 and "sort, which it started, was still writing" in outcome.stderr


@pytest.mark.parametrize(
    ("command", "is_unfit"),
    [("sort > rows", True), ("sort | sed p | uniq > rows", True), ("cat > rows", False)],
)
def test_a_filter_that_ends_with_python_writes_its_file(cluster, tmp_path, command, is_unfit):
    body = f"""
        import subprocess

        @task
        def model():
            subprocess.Popen({command!r}, shell=True, stdin=-1, bufsize=0).stdin.write(b"row\\n")

        model()
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 0, str(outcome)
    assert ("was waiting for more input" in outcome.stderr) == is_unfit, str(outcome)
    wait_until(lambda: (tmp_path / "rows").read_text() == "row\n", "the row")


def test_a_thread_that_was_not_joined_is_awaited(cluster, tmp_path):
    body = """
        import threading
        from concurrent.futures import ThreadPoolExecutor

        def save(path):
            time.sleep(0.3)
            with open(path, "w") as file:
                file.write("whole")

        @task
        def by_thread(out: tessel.WriteFile):
            threading.Thread(target=save, args=[out]).start()

        @task
        def by_pool(out: tessel.WriteFile):
            ThreadPoolExecutor().submit(save, out)

        by_thread("a"), by_pool("b")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert [outcome.files.get(name, "  ")[1] for name in "ab"] == [b"whole"] * 2, str(outcome)


def test_an_archive_that_a_library_still_holds_is_closed(cluster, tmp_path):
    body = """
        import bz2, gzip, lzma, weakref

        @task
        def save(out: tessel.WriteFile, opener):
            file = opener(out, "wt")
            weakref.finalize(gzip, file.close)
            file.write("rows")

        for opener in gzip.open, bz2.open, lzma.open:
            save("out", opener)
            tessel.barrier()
            print(opener("out", "rt").read())
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "rows\n" * 3, str(outcome)


def test_the_thread_of_joblibs_pool_is_no_writer(cluster, tmp_path):
    body = """
        import logging

        @task
        def member(log: tessel.WriteFile):
            from joblib import Parallel, delayed
            logging.basicConfig(filename=log, force=True)
            logging.warning("%s", Parallel(2)(delayed(abs)(-n) for n in range(3)))

        member("log")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 0 and b"[0, 1, 2]" in outcome.files["log"][1], str(outcome)


def test_joblibs_pool_may_remove_its_folder_between_calls(cluster, tmp_path):
    body = """
        import joblib, numpy as np

        @task
        def member(m):
            state = np.ones(400_000) * m
            return float(sum(joblib.Parallel(2)(joblib.delayed(np.sum)(state) for _ in range(4))))

        for m in range(3):
            print(tessel.sync(member(m)))
            time.sleep(0.5)
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert (outcome.status, outcome.stdout) == (0, "0.0\n1600000.0\n3200000.0\n"), str(outcome)


def test_an_archive_is_closed_before_the_collector_can_close_its_file(cluster, tmp_path):
    body = """
        import gc, zipfile

        @task
        def save(out: tessel.WriteFile):
            held = [zipfile.ZipFile(out, "w")]
            held.append(held)
            held[0].writestr("rows", "whole")
            file = held[0].fp
            gc.collect()  # Having a name, the file now comes first in the list of objects.

        save("out.zip")
        print(zipfile.ZipFile(tessel.sync("out.zip")).read("rows"))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "b'whole'\n", str(outcome)


@pytest.mark.parametrize(
    "start",
    [
        "threading.Thread(target=save, args=[name]).start()",
        "threading.Timer(0.1, save, [name]).start()",
        "FORK.Process(target=save, args=[name]).start()",
        "held.append(ProcessPoolExecutor(1, FORK)), held[0].submit(os.system, SHELL % name)",
        "os.system(f\"setsid -f sh -c '{SHELL % name}' > /dev/null 2>&1\")",
    ],
    ids=["thread", "timer", "process", "pool", "daemon"],
)
def test_what_a_task_leaves_running_is_awaited(cluster, tmp_path, start):
    # Any program would be given five seconds, however busy the machine.
    name = "'b'" if "setsid" not in start else "None"
    body = f"""
        import multiprocessing, threading
        from concurrent.futures import ProcessPoolExecutor
        SHELL = "exec > %s; sleep 0.5; printf whole"

        def save(name):
            with open(name, "w") as file:
                time.sleep(0.5)
                file.write("whole")

        def start(name):
            FORK, held = multiprocessing.get_context("fork"), []
            {start}

        @task
        def declared(out: tessel.WriteFile):
            start(out)

        @task
        def undeclared(name):
            name and start(name)

        declared("a"), undeclared({name})
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 0, str(outcome)
    assert [outcome.files[each][1] for each in "ab" if each in outcome.files] == [b"whole"] * (
        1 + ("setsid" not in start)
    ), str(outcome)


def test_a_daemon_in_an_output_is_awaited_for_longer(cluster, tmp_path):
    body = """
        @task
        def model(run: tessel.WriteDir):
            os.mkdir(run)
            os.system(f"cd {run}; setsid -f sh -c 'sleep 6; echo done > plots' > /dev/null 2>&1")

        model("run")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.files["run/plots"][1] == b"done\n", str(outcome)


def test_idle_pools_and_managers_are_not_awaited(cluster, tmp_path):
    body = """
        import multiprocessing, weakref
        from concurrent.futures import ProcessPoolExecutor

        @task
        def member(out: tessel.WriteFile):
            fork = multiprocessing.get_context("fork")
            with open(out, "w"):
                held = ProcessPoolExecutor(1, fork), fork.Pool(1), fork.Manager()
                held[0].submit(abs, 1).result()
            weakref.finalize(multiprocessing, id, held)

        member("out")
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 0 and " left " not in outcome.stderr, str(outcome)


@pytest.mark.parametrize(
    ("module", "opening"),
    [
        ("h5py", "(file := opener(out, 'w')).create_dataset('t', (1,), 'f')"),
        ("h5py", "opener(out, 'w', libver='latest').create_dataset('t', (1,), 'f')"),
        ("netCDF4", "variable(opener(out, 'w'))"),
        ("netCDF4", "variable(opener(out, 'w', format='NETCDF3_CLASSIC'))"),
        ("scipy.io", "variable(file := opener(out, 'w'))"),
    ],
)
def test_a_dataset_that_a_library_still_holds_is_closed(cluster, tmp_path, module, opening):
    opener = {"h5py": "File", "netCDF4": "Dataset", "scipy.io": "netcdf_file"}[module]
    pytest.importorskip(module)
    body = f"""
        import weakref
        from {module} import {opener} as opener

        def variable(file):
            file.createDimension("time", None)
            return file.createVariable("t", "f", ("time",))

        @task
        def save(out: tessel.WriteFile):
            t = {opening}
            t[0] = 287
            weakref.finalize(weakref, id, dict(locals()))

        save("out")
        file = opener(tessel.sync("out"))
        print(getattr(file, "variables", file)["t"][0])
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "287.0\n", str(outcome)


@pytest.mark.parametrize(
    "start",
    [
        "threading.Thread(target=lambda: [open(gate), open('late', 'w')], daemon=True).start()",
        "subprocess.Popen(f'read word < {gate}; echo > late', shell=True, stdin=-1)",
        "os.system('echo old > late'), subprocess.Popen("
        "f'exec 1<> late; read word < {gate}; echo rewritten; cat', shell=True, stdin=-1)",
    ],
    ids=["thread", "helper", "open-file"],
)
def test_a_write_that_no_task_can_take_stops_the_job(cluster, tmp_path, start):
    body = f"""
        import subprocess, threading

        @task
        def model(gate):
            {start}

        os.mkfifo(gate := tessel.untracked(os.path.abspath("gate")))
        tessel.sync(model(gate))
        open(gate, "w").close()
        while True:
            tessel.barrier(), tessel.sync(tessel.put(0)), time.sleep(0.05)
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status and "late was written after that task" in outcome.stderr, str(outcome)
    assert re.search(r"model \(.*script.py:\d+\) left", outcome.stderr)


@pytest.mark.parametrize(
    "command",
    ["exec > log; echo 1; WAIT; echo 2", "echo 1 >> log; WAIT; echo 2 >> log"],
    ids=["held", "reopened"],
)
def test_a_helper_adds_to_its_log_after_its_task(cluster, tmp_path, command):
    body = f"""
        import subprocess

        @task
        def model(gate):
            command = {command!r}.replace("WAIT", f"cat {{gate}}")
            subprocess.Popen(command + "; cat", shell=True, stdin=-1)

        os.mkfifo(gate := tessel.untracked(os.path.abspath("../gate")))
        tessel.sync(model(gate))
        open(gate, "w").close()
        while os.path.getsize("log") < 4:
            time.sleep(0.01)
        tessel.map(abs, range(20))
    """
    outcome = run(cluster.runner, tmp_path / "work", body)
    assert (outcome.status, outcome.files["log"][1]) == (0, b"1\n2\n"), str(outcome)


LOOP = """
import asyncio, pathlib, threading
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()
def save(name):
    asyncio.run_coroutine_threadsafe(asyncio.to_thread(pathlib.Path(name).touch), loop).result()
"""
SERVER = """
import subprocess
server = None
def ask(text):
    global server
    command = "exec 2>> log; while read text; do echo $text; echo $text >&2; done"
    server = server or subprocess.Popen(command, shell=True, stdin=-1, stdout=-1, bufsize=0)
    server.stdin.write(b"%d\\n" % text)
    return int(server.stdout.readline())
"""


def test_a_server_in_each_worker_keeps_a_log(cluster, tmp_path):
    write_files(tmp_path, {"site-packages/service.py": SERVER})
    body = """
        sys.path.append(os.path.abspath("site-packages"))

        @task
        def member(m):
            import service
            return service.ask(m)

        print(sum([member(m) for m in range(20)]))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "190\n" and outcome.report["executed"] == 20, str(outcome)
    assert list(map(int, outcome.files["log"][1].split())) == list(range(20))


def test_the_shortest_call_waits_for_the_server_that_it_has_woken(cluster, tmp_path):
    slow = SERVER.replace("echo $text;", "sleep 0.02;").replace(
        "int(server.stdout.readline())", "1"
    )
    write_files(tmp_path, {"site-packages/service.py": slow})
    body = """
        sys.path.append(os.path.abspath("site-packages"))
        import service

        @task
        def member(m):
            return service.ask(m)

        print(sum([member(m) for m in range(20)]))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.stdout == "20\n" and outcome.report["executed"] == 20, str(outcome)
    assert list(map(int, outcome.files["log"][1].split())) == list(range(20))


def test_a_servers_rows_come_before_a_later_calls_that_retires_with_them(cluster, tmp_path):
    write_files(tmp_path, {"site-packages/service.py": SERVER})
    body = """
        sys.path.append(os.path.abspath("site-packages"))
        import service

        @task(timeout=120)  # It gets a unit of its own.
        def hold(mark):
            while not os.path.exists(mark):
                time.sleep(0.01)

        @task
        def member(before):
            return service.ask(before + 1)

        @task
        def note(before):
            with open("log", "a") as log:
                print(before + 1, file=log)
            return before + 1

        hold(mark := tessel.untracked(os.path.abspath("mark")))
        last = -1
        for _ in range(10):
            last = member(last)
        task(lambda _: os.mkdir(mark))(note(last))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 0, str(outcome)
    assert list(map(int, outcome.files["log"][1].split())) == list(range(11))


@pytest.mark.parametrize("mode", "aw")
def test_a_timers_write_is_not_lost_with_a_call_that_runs_again(cluster, tmp_path, mode):
    body = f"""
        import threading

        def save(asked, saved):
            asked.wait(600)
            with open("notes", {mode!r}) as file:
                file.write("late")
            saved.set()

        @task
        def start():
            events = threading.Event(), threading.Event()
            threading.Thread(target=save, args=events, name="saver", daemon=True).start()

        @task(timeout=60)  # It gets a unit of its own.
        def member(marks):
            for each in threading.enumerate():
                if each.name == "saver":
                    (events := each._args)[0].set(), events[1].wait(), each.join()
                    os.mkdir(f"{{marks}}/saved")
            while len(os.listdir(marks)) < 2:
                time.sleep(0.01)
            return os.path.exists("input")

        os.mkdir(marks := tessel.untracked(os.path.abspath("marks")))
        tessel.sync(start())
        found = [member(marks) for _ in range(8)]
        os.mkdir("input"), os.mkdir(f"{{marks}}/changed")
        print(any(found))
    """
    outcome = run(cluster.runner, tmp_path, body)
    if mode == "a":
        assert (outcome.stdout, outcome.files["notes"][1]) == ("False\n", b"late"), str(outcome)
    else:
        assert outcome.status and "saver running, which wrote notes" in outcome.stderr, str(outcome)


@pytest.mark.parametrize(
    ("deed", "own", "mode"),
    [
        ("note('w')", "assert note", "str"),
        (
            "(other := threading.Thread(target=note, args='w')).start(), other.join()",
            "assert note",
            "str",
        ),
        ("os.system('(echo late > notes); true')", "assert note", "str"),
        ("note('a')", "note('a')", "str"),
        ("note('a')", "note('a')", "tessel.ReadWriteFile"),
    ],
    ids=["itself", "thread", "program", "shared", "declared"],
)
def test_a_helper_that_is_woken_from_outside_loses_no_write(tmp_path, deed, own, mode):
    """The script's thread wakes it, during an attempt that finds a folder too early."""
    body = f"""
        import threading

        def note(mode):
            with open("notes", mode) as file:
                file.write("late")

        def save(gate):
            open(gate).read()
            {deed}

        @task(timeout=60)  # It gets a unit of its own, and each worker gets one.
        def start(gates):
            os.mkfifo(gate := f"{{gates}}/{{os.getpid()}}")
            threading.Thread(target=save, args=[gate], name="saver", daemon=True).start()
            while len(os.listdir(gates)) < 2:
                time.sleep(0.01)

        @task
        def member(marks, path: {mode}):
            for each in threading.enumerate():
                if each.name == "saver" and "met" not in os.listdir(marks):
                    os.symlink(f"../gates/{{os.getpid()}}", f"{{marks}}/met"), each.join()
            {own}
            while len(os.listdir(marks)) < 2:
                time.sleep(0.01)
            return os.path.exists("input")

        def wake():
            while not os.path.exists("marks/met"):
                time.sleep(0.01)
            open("marks/met", "w").close()

        os.mkdir(marks := tessel.untracked(os.path.abspath("marks")))
        os.mkdir(tessel.untracked("gates")), open("notes", "w").close()
        tessel.sync([start("gates"), start("gates")])
        threading.Thread(target=wake).start()
        member(marks, "notes")
        os.mkdir("input"), os.mkdir("marks/changed")
    """
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        outcome = run(cluster.runner, tmp_path / "work", body)
    assert outcome.status and "saver running, which wrote notes" in outcome.stderr, str(outcome)


@pytest.mark.parametrize("use", ["SCALE", "max", "settings.DEPTH"])
def test_a_helper_cannot_go_on_without_a_global(tmp_path, use):
    write_files(tmp_path / "work", {"settings.py": "DEPTH = WIDTH = 3"})
    body = f"""
        import threading, settings
        SCALE = max = 2

        def serve(asked):
            asked.wait()
            try:
                print({use})
            except Exception:
                pass

        @task(timeout=60)  # It gets a unit of its own, and each worker gets one.
        def start(marks):
            threading.Thread(target=serve, args=[threading.Event()], name="it", daemon=True).start()
            os.mkdir(f"{{marks}}/{{os.getpid()}}")
            while len(os.listdir(marks)) < 2:
                time.sleep(0.01)

        @task
        def member():
            for each in threading.enumerate():
                if each.name == "it":
                    each._args[0].set(), each.join()
            return settings.WIDTH

        os.mkdir(tessel.untracked("marks"))
        tessel.sync([start("marks"), start("marks")])
        member()
    """
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        outcome = run(cluster.runner, tmp_path / "work", body)
    assert outcome.status and f"the global `{use.split('.')[-1]}`" in outcome.stderr, str(outcome)


def test_a_call_that_asks_a_pool_or_a_loop_to_write_can_run_again(tmp_path):
    write_files(tmp_path / "work", {"site-packages/service.py": LOOP})
    body = """
        sys.path.append(os.path.abspath("site-packages"))

        @task(timeout=60)
        def member(gate):
            import service
            open(f"{gate}/{os.getpid()}", "w").close()
            while len(os.listdir(gate)) < 2:
                time.sleep(0.01)
            service.save(f"found-{os.path.exists('input')}")

        os.mkdir(tessel.untracked("both")), os.mkdir(tessel.untracked("gate"))
        tessel.sync([member("both"), member("both")])
        member("gate")
        os.mkdir("input"), os.mkdir("gate/open")
    """
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        outcome = run(cluster.runner, tmp_path / "work", body)
    assert outcome.status == 0 and "runs again" in outcome.stderr, str(outcome)
    assert "found-True" not in outcome.files


def test_a_program_that_computes_for_ever_is_let_off(cluster, tmp_path):
    body = """
        import subprocess

        @task
        def model():
            return subprocess.Popen(["sh", "-c", "while :; do :; done"]).pid

        os.kill(tessel.sync(model()), 9)
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status == 0 and "has left sh running" in outcome.stderr, str(outcome)


SAVER = """
    import time

    def save(asked, saved, log):
        asked.wait(600)
        print("late", file=log, flush=True)
        saved.set(), time.sleep(600)
"""
KILLED = """
    sys.path.append(os.path.abspath("site-packages"))
    import psutil, threading
    from saver import save

    @task(timeout=60)  # It gets a unit of its own, and each worker gets one.
    def start(marks):
        events = threading.Event(), threading.Event(), open("notes", "a")
        threading.Thread(target=save, args=events, name="saver", daemon=True).start()
        os.mkdir(f"{marks}/{os.getpid()}")
        while len(os.listdir(marks)) < 3:
            time.sleep(0.01)

    @task
    def member(marks, deed, nodes):
        if "met" not in os.listdir(marks):
            os.mkdir(f"{marks}/met")
            if deed == "write":
                asked, saved, _ = next(t for t in threading.enumerate() if t.name == "saver")._args
                asked.set(), saved.wait()
                while not sys.modules[sys.argv[2]].LATE_WRITES._told:
                    time.sleep(0.01)
            for parent in psutil.Process().parents() if deed == "node" else ():
                if str(parent.pid) in nodes:
                    parent.kill()
            os.kill(os.getpid(), 9)

    os.mkdir(marks := tessel.untracked(os.path.abspath("marks")))
    tessel.sync([start(marks) for _ in range(3)])
    member(marks, sys.argv[1], sys.argv[3:])
"""


def lose_helper(tmp_path, module, deed):
    write_files(tmp_path / "work", {module: SAVER})
    with running_cluster(tmp_path / "cluster", nodes=3, slots=1) as cluster:
        nodes = [str(node["pid"]) for node in cluster.status()["nodes"]]
        args = deed, late_writes.__name__, *nodes
        outcome = run(cluster.runner, tmp_path / "work", KILLED, args=args)
    notice = r"start \(\S*script.py:\d+\) left saver running, which was lost with its worker"
    assert len(re.findall(notice, outcome.stderr)) == 1, str(outcome)
    return outcome


@pytest.mark.parametrize("deed", ["worker", "node", "write"])
def test_a_helper_is_not_lost_in_silence_with_its_worker(tmp_path, deed):
    outcome = lose_helper(tmp_path, "saver.py", deed)
    is_named = "what it wrote to notes" in outcome.stderr
    assert (outcome.status, is_named) == (1, deed == "write"), str(outcome)


@pytest.mark.parametrize("deed", ["worker", "node", "write"])
def test_a_librarys_lost_helper_stops_the_job_only_if_it_wrote(tmp_path, deed):
    outcome = lose_helper(tmp_path, "site-packages/saver.py", deed)
    is_refused = "saver running, which wrote notes" in outcome.stderr
    assert bool(outcome.status) == is_refused == (deed == "write"), str(outcome)


def test_a_task_whose_helper_is_lost_runs_in_the_script(cluster, tmp_path):
    body = """
        import ctypes, threading

        def save(script):
            while os.getpid() != script:
                time.sleep(0.5)
                if sys.modules[sys.argv[1]].LATE_WRITES._has_users:
                    time.sleep(0.5)
                    ctypes.CDLL(None)["raise"](9)
            open("notes", "w").close()

        @task
        def start(script):
            threading.Thread(target=save, args=[script], daemon=True).start()
            return os.getpid()

        tessel.sync(start(os.getpid()))
        while not os.path.exists("notes"):
            tessel.sync(task(time.sleep)(0.1))
    """
    outcome = run(cluster.runner, tmp_path, body, args=[late_writes.__name__])
    assert outcome.status == 0 and "notes" in outcome.files, str(outcome)


def test_a_task_whose_thread_never_rests_runs_in_the_script(cluster, tmp_path):
    body = """
        import threading

        def sample():
            while os.getpid() != int(sys.argv[2]):
                sum(range(10**6))

        @task
        def start():
            if stragglers := sys.modules.get(sys.argv[1]):
                stragglers.LONGEST_JOIN_SECONDS = 1
            threading.Thread(target=sample).start()

        sys.argv.append(str(os.getpid()))
        tessel.sync(start())
    """
    outcome = run(cluster.runner, tmp_path, body, args=["tessel.worker.stragglers"])
    assert outcome.status == 0 and "was still running" in outcome.stderr, str(outcome)


def write_just_before_the_end(cluster, folder, mode):
    body = f"""
        import threading

        def save(gate, done):
            open(gate).close()
            with open("late", {mode!r}) as file:
                file.write("row")
            open(done, "w").close()

        @task
        def model(gate, done):
            threading.Thread(target=save, args=[gate, done], daemon=True).start()

        os.mkfifo(gate := tessel.untracked(os.path.abspath("gate")))
        os.mkfifo(done := tessel.untracked(os.path.abspath("done")))
        tessel.sync(model(gate, done))
        open(gate, "w").close()
        open(done).close()
    """
    return run(cluster.runner, folder, body)


def test_a_file_written_just_before_the_end_stops_the_job(cluster, tmp_path):
    outcome = write_just_before_the_end(cluster, tmp_path, "w")
    assert outcome.status and "late was written after that task" in outcome.stderr, str(outcome)


def test_a_row_in_an_output_is_not_lost_in_silence(cluster, tmp_path):
    body = """
        import threading

        def save(gate, done):
            open(gate).close()
            open("run/late", "a").write("row")
            open(done, "w").close()

        @task
        def model(gate, done):
            threading.Thread(target=save, args=[gate, done], daemon=True).start()

        @task
        def step(run: tessel.ReadWriteDir):
            pass

        os.mkfifo(gate := tessel.untracked(os.path.abspath("gate")))
        os.mkfifo(done := tessel.untracked(os.path.abspath("done")))
        os.mkdir("run")
        tessel.sync([step("run"), model(gate, done)])
        open(gate, "w").close()
        open(done).close()
        while True:
            time.sleep(0.05), tessel.sync(tessel.put(0))
    """
    outcome = run(cluster.runner, tmp_path, body)
    assert outcome.status and "late was written after that task" in outcome.stderr, str(outcome)


def test_a_task_whose_thread_python_would_join_runs_in_the_script(cluster, tmp_path):
    body = """
        import threading

        def save():
            if os.getpid() != int(sys.argv[2]):
                threading.Event().wait(600)
            open("notes", "w").close()

        @task
        def start():
            if patience := sys.modules.get(sys.argv[1]):
                patience.IDLE_SECONDS = 1
            threading.Thread(target=save).start()

        sys.argv.append(str(os.getpid()))
        tessel.sync(start())
    """
    outcome = run(cluster.runner, tmp_path, body, args=["tessel.worker.patience"])
    assert outcome.status == 0 and "notes" in outcome.files, str(outcome)


def test_a_server_that_is_no_daemon_may_stay(cluster, tmp_path):
    body = """
        import socket, threading

        def answer(listener):
            with listener, listener.accept()[0] as client:
                client.sendall(b"42")

        @task
        def serve():
            if patience := sys.modules.get(sys.argv[1]):
                patience.IDLE_SECONDS = 1
            listener = socket.create_server(("127.0.0.1", 0))
            threading.Thread(target=answer, args=[listener]).start()
            return listener.getsockname(), os.getpid()

        address, pid = tessel.sync(serve())
        print(socket.create_connection(address).recv(2), pid == os.getpid())
    """
    outcome = run(cluster.runner, tmp_path, body, args=["tessel.worker.patience"])
    assert (outcome.status, outcome.stdout) == (0, "b'42' False\n"), str(outcome)


def test_a_trials_helper_adds_no_row(cluster, tmp_path):
    pytest.importorskip("yaml")
    body = """
        import threading, yaml

        def later(m, marks):
            while not os.path.exists(marks):
                threading.Event().wait(0.5)
            with open("log", "a") as log:
                print(m, file=log)
            os.mkdir(f"{marks}/{m}-{os.getpid()}")

        @task
        def member(m, marks):
            threading.Thread(target=later, args=[m, marks], daemon=True).start()
            return yaml.safe_dump([m])

        marks = tessel.untracked(os.path.abspath("marks"))
        for m in range(4):
            tessel.sync(member(m, marks))
        os.mkdir(marks)
        time.sleep(1)  # For any other threads than the calls' own.
        while len({name[0] for name in os.listdir(marks)}) < 4:
            time.sleep(0.01)
    """
    outcome = run(cluster.runner, tmp_path, body)
    rows = outcome.files["log"][1].split()
    assert outcome.status == 0 and len(rows) == len(set(rows)), str(outcome)


@pytest.mark.parametrize(("mode", "end"), [("a", "task(lambda: None)()"), ("w", "")])
def test_what_a_helper_prints_and_logs_between_calls_arrives(tmp_path, mode, end):
    body = f"""
        import logging, threading

        def later(gate):
            open(gate).close()
            print("uploaded"), logging.warning("sent")
            open(gate + "2", "w").close()

        @task
        def member(gate):
            logging.warning("ran")
            threading.Thread(target=later, args=[gate], daemon=True).start()

        logging.basicConfig(filename="log", filemode={mode!r}, format="%(message)s")
        os.mkdir(gates := tessel.untracked(os.path.abspath("../gates")))
        os.mkfifo(gate := gates + "/go"), os.mkfifo(gate + "2")
        tessel.sync(member(gate))
        print("waiting")
        open(gate, "w").close(), open(gate + "2").close()
        {end}
    """
    outcome = run(dataclasses.replace(EMBEDDED, env={"TESSEL_SLOTS": "1"}), tmp_path / "work", body)
    found = outcome.status, outcome.stdout, outcome.files["log"][1]
    assert found == (0, "waiting\nuploaded\n", b"ran\nsent\n"), str(outcome)


def test_a_row_added_just_before_the_end_arrives(cluster, tmp_path):
    outcome = write_just_before_the_end(cluster, tmp_path, "a")
    assert (outcome.status, outcome.files.get("late", "  ")[1]) == (0, b"row"), str(outcome)


def test_a_helper_outlasts_its_workers_last_call(cluster, tmp_path):
    body = """
        import threading

        def save(marks):
            while not os.listdir(marks):
                threading.Event().wait(1)
            os.mkdir(f"{marks}/saved")

        @task
        def start(marks):
            threading.Thread(target=save, args=[marks], daemon=True).start()
            sys.modules[sys.argv[1]].READ_ONCE.is_spent = True  # As when a cached file changes.

        os.mkdir(marks := tessel.untracked(os.path.abspath("marks")))
        tessel.sync(start(marks))
        os.mkdir(f"{marks}/go")
        while "saved" not in os.listdir(marks):
            time.sleep(0.01)
    """
    outcome = run(cluster.runner, tmp_path, body, args=[read_once.__name__])
    assert outcome.status == 0, str(outcome)


@pytest.mark.parametrize(
    ("helper", "stops"),
    [
        ("multiprocessing.Process(target=threading.Event().wait, args=[999], daemon=True)", False),
        ("multiprocessing.Process(target=monitor, daemon=True)", True),
        ("threading.Thread(target=monitor, daemon=True)", True),
    ],
)
def test_only_a_users_helper_stops_a_job_by_ending_with_a_gpu_call(
    helper, stops, tmp_path, monkeypatch
):
    body = f"""
        import multiprocessing, threading

        def monitor():
            threading.Event().wait(999)

        @task(gpus=1)
        def train():
            {helper}.start()

        tessel.sync(train())
    """
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0,1")
    outcome = run(EMBEDDED, tmp_path, body)
    assert outcome.status == stops, str(outcome)
    assert ("which was lost with its worker" in outcome.stderr) == stops


def test_a_pools_unfinished_work_is_not_lost_with_a_gpu_call(tmp_path, monkeypatch):
    body = """
        import multiprocessing, threading

        def save(begun):
            begun.set()
            threading.Event().wait(999)

        @task(gpus=1)
        def train():
            pool = multiprocessing.Pool(1, save, [begun := multiprocessing.Event()])
            pool.apply_async(print)
            begun.wait()

        tessel.sync(train())
    """
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0,1")
    outcome = run(EMBEDDED, tmp_path, body)
    assert outcome.status and "which was lost with its worker" in outcome.stderr, str(outcome)
