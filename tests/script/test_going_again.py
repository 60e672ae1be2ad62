"""A correct script whose calls cannot run apart finishes in one command, or stops safely."""

import os
import socket
import subprocess
import textwrap
from pathlib import Path

import pytest

from tests.open_bugs.test_open_bugs import compare_with_oracle, no_process_left
from tests.support.cases import AGREED, STARTS_AGAIN, with_imports
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command, wait_until
from tests.support.scripts import (
    EMBEDDED,
    PYTHON,
    SCRIPT,
    assert_same,
    run_with_oracle,
    write_files,
)

TASKS = """
@task
def draw(n):
    print("drawing", n)
    return next(NUMBERS)
@task
def where(n):
    print("a worker's call", file=sys.stderr)
    return os.getpid()
NUMBERS = (n for n in range(100))
"""


def script(text):
    return {SCRIPT: with_imports(TASKS + textwrap.dedent(text))}


RIGHT = {
    "output and files": """
        print("header", flush=True)
        os.write(1, b"raw\\n")
        subprocess.run(["true"])
        with open("rows", "a") as rows:
            rows.write("one\\n")
        Path("gone").touch(), os.remove("gone"), tempfile.TemporaryDirectory().cleanup()
        @task
        def save(out: WriteFile):
            Path(out).write_text("saved")
        save("first"), os.rename("first", "second"), save("third"), os.remove("third")
        field = np.memmap("field", "f8", "w+", shape=4)
        field += 1
        print([sync(draw(n)) for n in range(3)], field, flush=True)
        subprocess.run(["echo", "done"])
    """,
    "a finally": """
        try:
            print(sync(draw(0)))
        finally:
            print("tidying", flush=True)
    """,
    "a handler": """
        try:
            print(sync(draw(0)))
        except Exception:
            os._exit(7)
    """,
    "a bare handler": """
        try:
            print(sync(draw(0)))
        except:
            print("skipped", flush=True)
    """,
    "a value that cannot travel": """
        @task
        def total(items):
            return sum(items) + where(1) * 0
        try:
            print(total(n for n in range(4)))
        except:
            print("skipped", flush=True)
    """,
    "a manager": """
        import multiprocessing
        manager = multiprocessing.get_context("fork").Manager()
        print(sync(draw(0)))
    """,
    "two lines": """
        print(sync(draw(0)), flush=True)
        print(sync(draw(1)))
    """,
    "a task's program": """
        @task
        def model(n):
            sys.stdout.flush()
            subprocess.run(["echo", str(n)])
            return next(NUMBERS) if n == 2 else 0
        for n in range(4):
            print(sync(model(n)), flush=True)
    """,
    "the process's state": """
        import signal
        print(signal.signal(signal.SIGWINCH, signal.SIG_IGN), signal.alarm(1000), os.umask(0o77))
        os.mkdir("inner")
        os.chdir("inner")
        print(sync(draw(0)))
    """,
}


@pytest.mark.parametrize("text", RIGHT.values(), ids=RIGHT)
def test_one_command_gives_the_right_result(cluster, tmp_path, text):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, script(text))
    assert_same(expected, actual)
    assert STARTS_AGAIN in actual.stderr


def test_folders_have_the_times_that_the_first_go_was_told(cluster, tmp_path):
    text = """
        times = [os.stat(name).st_mtime_ns for name in ("emptied", "filled")]
        os.remove("emptied/old"), Path("filled/new").touch()
        print(sync(draw(0)), times)
    """
    write_files(tmp_path, script(text) | {"emptied/old": "", "filled/old": ""})
    for name in "emptied", "filled":
        os.utime(tmp_path / name, ns=(7, 7))
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "drawing 0\n0 [7, 7]\n"), str(outcome)


@pytest.mark.parametrize(
    "kind", ["threading.Thread", "multiprocessing.get_context('fork').Process"]
)
def test_a_helper_that_waits_for_a_later_line_is_not_waited_for(cluster, tmp_path, kind):
    text = f"""
        import multiprocessing, threading
        is_over = multiprocessing.get_context("fork").Event()
        (helper := {kind}(target=is_over.wait)).start()
        print(sync(draw(0)))
        is_over.set(), helper.join()
    """
    with no_process_left():
        expected, first = run_with_oracle(cluster.runner, tmp_path, script(text))
    assert first.status == 1 and "add --undo" in first.stderr, str(first)
    assert_same(expected, cluster.runner.run(tmp_path / "work", env=AGREED))


def test_a_thread_that_ends_with_the_script_is_waited_for(cluster, tmp_path):
    text = """
        import threading
        threading.Thread(target=threading.main_thread().join).start()
        print(sync(draw(0)))
    """
    assert_same(*run_with_oracle(cluster.runner, tmp_path, script(text)))


@pytest.mark.parametrize("choice", ["", "fresh", "keep"])
def test_other_calls_stay_done_and_on_workers(tmp_path, choice):
    files = script("""
        with open("rows", "a") as rows:
            rows.write("one\\n")
        print("apart:", sync(where(0)) != os.getpid(), file=sys.stderr)
        print(sync(draw(0)))
    """)
    expected, actual = run_with_oracle(PYTHON, tmp_path, files, env={"TESSEL_RESUME": choice})
    assert_same(expected, actual)
    assert actual.stderr.count("a worker's call") == 1
    assert actual.stderr.count("apart: True") == 2
    assert f"script.py:{len(files[SCRIPT].splitlines())}) run in the script" in actual.stderr
    assert "cannot be sent" in actual.stderr


def test_a_programs_text_from_a_call_that_ran_in_the_script_is_not_doubled(cluster, tmp_path):
    text = textwrap.dedent(RIGHT["a task's program"]).replace("next(NUMBERS)", "random.random()")
    expected, actual = run_with_oracle(cluster.runner, tmp_path, script(f"random.seed(1){text}"))
    assert expected.stdout.startswith(actual.stdout), str(actual)
    assert actual.status or actual.stdout == expected.stdout, str(actual)


@pytest.mark.parametrize(
    "line", ["print(time.time_ns(), flush=True)", "subprocess.run(['echo', 'built'])"]
)
def test_output_that_cannot_be_joined_stops_once(cluster, tmp_path, line):
    write_files(tmp_path, script(f"{line}\nprint(sync(draw(0)))"))
    first = cluster.runner.run(tmp_path)
    assert (first.status, first.stdout.count("\n")) == (1, 1), str(first)
    assert "cannot be joined" in first.stderr
    second = cluster.runner.run(tmp_path)
    assert (second.status, second.stdout.count("\n")) == (0, 3), str(second)


def test_the_stop_names_the_flag_that_the_next_run_needs(cluster, tmp_path):
    text = """
        member = task(lambda n: next(NUMBERS) if n else 0)
        for n in range(2):
            print(sync(member(n)), time.time_ns(), flush=True)
    """
    write_files(tmp_path, script(text))
    first = cluster.runner.run(tmp_path)
    assert first.status == 1 and "prints it. To go on, add --undo" in first.stderr, str(first)
    assert cluster.runner.run(tmp_path, env=AGREED).status == 0


def test_a_stop_has_no_traceback_from_tasks_exit_handlers(cluster, tmp_path):
    text = """
        import atexit
        sync(task(lambda: bool(atexit.register(print, "bye")))())
        print(time.time_ns(), flush=True)
        print(sync(draw(0)))
        sync(task(time.sleep)(600))
    """
    write_files(tmp_path, script(text))
    outcome = cluster.runner.run(tmp_path)
    assert "cannot be joined" in outcome.stderr, str(outcome)
    assert "atexit callback" not in outcome.stderr


def test_input_that_was_read_stops_once_and_an_edit_makes_calls_parallel(cluster, tmp_path):
    files = script("sys.stdin.read()\nprint(sync(draw(0)))\nsys.exit(3)")
    write_files(tmp_path, files)
    first = cluster.runner.run(tmp_path, stdin="text")
    assert (first.status, first.stdout) == (1, ""), str(first)
    second = cluster.runner.run(tmp_path, stdin="text")
    assert (second.status, second.report["executed"]) == (3, 0), str(second)
    assert "run in the script" in second.stderr
    write_files(tmp_path, {SCRIPT: files[SCRIPT].replace("next(NUMBERS)", "n")})
    third = cluster.runner.run(tmp_path, stdin="text")
    assert (third.status, third.report["executed"]) == (3, 1), str(third)


@pytest.mark.parametrize("line", ["os.nice(1)", "os.dup2(os.open(os.devnull, os.O_WRONLY), 1)"])
def test_a_process_that_cannot_be_put_back_stops_once(cluster, tmp_path, line):
    text = f"kept = os.dup(1)\n{line}\nn = sync(draw(0))\nos.dup2(kept, 1)\nprint(n, os.nice(0))"
    expected, first = run_with_oracle(cluster.runner, tmp_path, script(text))
    assert (first.status, first.stdout) == (1, ""), str(first)
    assert_same(expected, cluster.runner.run(tmp_path / "work"))


def test_an_earlier_commands_results_are_not_made_anew_unasked(cluster, tmp_path):
    text = """
        member = task(lambda n: next(NUMBERS) if n else time.time())
        for n in range(2):
            print(sync(member(n)), file=sys.stderr)
            assert os.path.exists("go")
    """
    write_files(tmp_path, script(text))
    assert "AssertionError" in cluster.runner.run(tmp_path).stderr
    (tmp_path / "go").touch()
    second = cluster.runner.run(tmp_path)
    assert second.status == 1 and "made anew" in second.stderr, str(second)
    assert "add --undo" in cluster.runner.run(tmp_path).stderr
    assert cluster.runner.run(tmp_path, env=AGREED).status == 0


SHOWN = {
    "standard output": "print(value, flush=True)",
    "standard output, in a run that cannot start again": "print(value, os.nice(1))",
}


@pytest.mark.parametrize("show", SHOWN.values(), ids=SHOWN)
def test_a_result_that_was_shown_is_not_drawn_anew_unasked(cluster, tmp_path, show):
    text = f"""
        member = task(lambda n: next(NUMBERS) if n else time.time_ns())
        for n in range(2):
            value = sync(member(n))
            {show}
    """
    write_files(tmp_path, script(text))
    assert cluster.runner.run(tmp_path).status == 1
    again = cluster.runner.run(tmp_path)
    assert (again.status, again.stdout) == (1, "") and "add --undo" in again.stderr, str(again)
    assert cluster.runner.run(tmp_path, env=AGREED).status == 0


@pytest.mark.parametrize(
    ("call", "folder"),
    [("add", "home"), ("task(add)", "home"), ("task(add)", "base/lib")],
)
def test_a_row_that_no_undo_reaches_is_added_once(tmp_path, call, folder):
    rows = tmp_path / folder / "rows"
    text = f"add = lambda: print(1, file=open({str(rows)!r}, 'a'), flush=True)\n"
    write_files(tmp_path / "work", script(f"{text}sync({call}())\ndraw(0)"))
    rows.parent.mkdir(0o700, parents=True)
    env = {"TESSEL_HOME": str(tmp_path / "home"), "PYTHONUSERBASE": str(tmp_path / "base")}
    outcome = EMBEDDED.run(tmp_path / "work", env=env)
    assert (outcome.status, rows.read_text()) == (1, "1\n"), str(outcome)


def test_a_row_in_a_nodes_temporary_folder_is_added_once(tmp_path, monkeypatch):
    (own := tmp_path / "nodes").mkdir()
    text = f"sync(task(lambda: print(1, file=open('{own}/rows', 'a'), flush=True))())\ndraw(0)"
    write_files(tmp_path / "work", script(text))
    monkeypatch.setenv("TMPDIR", str(own))
    with running_cluster(tmp_path / "cluster", nodes=2, slots=1) as cluster:
        outcome = cluster.runner.run(tmp_path / "work", env={"TMPDIR": str(tmp_path / "work")})
    assert (outcome.status, (own / "rows").read_text()) == (1, "1\n"), str(outcome)


@pytest.mark.parametrize(
    "look", ["os.path.exists('in/flag')", "os.listdir('in')", "open('in/flag').read()"]
)
def test_a_removal_during_the_run_is_not_taken_up(cluster, tmp_path, look):
    text = f"""
        {look}
        print("seen", flush=True)
        while os.path.exists("/proc/" + sys.argv[1]):
            time.sleep(0.01)
        draw(0)
    """
    write_files(tmp_path, script(text) | {"in/flag": ""})
    with Command(["sleep", "inf"]) as gate, cluster.runner.start(tmp_path, args=[gate.pid]) as run:
        run.wait_for(lambda: run.stdout, "the look")
        (tmp_path / "in/flag").unlink()
        gate.kill()
        gate.wait()
        outcome = run.finish()
    assert outcome.status == 1 and "changed during" in outcome.stderr, str(outcome)


@pytest.mark.parametrize("call", ["run", "task(run)"])
def test_a_static_program_counts_as_an_effect(cluster, tmp_path, call):
    build = ["cc", "-static", "-xc", "-", "-o", tmp_path / "static"]
    subprocess.run(build, input=b"int main(void) {}", check=True)
    write_files(tmp_path, script(f"run = lambda: os.system('./static')\nsync({call}())\ndraw(0)"))
    assert "cannot start again" in cluster.runner.run(tmp_path).stderr


def test_a_change_in_a_cache_folder_is_not_repeated(cluster, tmp_path):
    text = 'print(1, file=open(os.path.expanduser("~/.cache/rows"), "a"), flush=True)\ndraw(0)'
    write_files(tmp_path / "work", script(text) | {"../.cache/rows": ""})
    outcome = cluster.runner.run(
        tmp_path / "work", env={"HOME": str(tmp_path), "XDG_CACHE_HOME": ""}
    )
    assert (outcome.status, (tmp_path / ".cache/rows").read_text()) == (1, "1\n"), str(outcome)


@pytest.mark.parametrize("name", [SCRIPT, "settings"])
def test_an_edit_during_the_run_is_not_taken_up(cluster, tmp_path, name):
    text = """
        print(len(open("settings").read(1)), flush=True)
        while os.path.exists("/proc/" + sys.argv[1]):
            time.sleep(0.01)
        draw(0)
    """
    write_files(tmp_path, script(text) | {"settings": "1"})
    with Command(["sleep", "inf"]) as gate, cluster.runner.start(tmp_path, args=[gate.pid]) as run:
        run.wait_for(lambda: run.stdout, "the start")
        (tmp_path / name).write_text((tmp_path / name).read_text() + "\n")
        gate.kill()
        gate.wait()
        outcome = run.finish()
    assert outcome.status == 1 and f"{name} changed during" in outcome.stderr, str(outcome)


def test_a_file_that_another_process_has_taken_is_not_made_again(cluster, tmp_path):
    text = """
        Path("draft").write_text("order")
        os.rename("draft", "old/request")
        print("sent", flush=True)
        while os.path.exists("/proc/" + sys.argv[1]):
            time.sleep(0.01)
        draw(0)
    """
    write_files(tmp_path, script(text) | {"old/other": ""})
    with Command(["sleep", "inf"]) as gate, cluster.runner.start(tmp_path, args=[gate.pid]) as run:
        run.wait_for(lambda: run.stdout, "the request")
        (request := tmp_path / "old/request").unlink()
        gate.kill()
        gate.wait()
        outcome = run.finish()
    assert outcome.status == 1 and not request.exists(), str(outcome)


def test_the_system_log_counts_as_an_effect(cluster, tmp_path):
    text = "import syslog\nsyslog.setlogmask(1)\nsyslog.syslog('masked, so not sent')\ndraw(0)"
    write_files(tmp_path, script(text))
    assert "cannot start again" in cluster.runner.run(tmp_path).stderr


def test_a_task_reads_standard_input(cluster, tmp_path):
    files = script('print(task(lambda: subprocess.check_output("cat"))())')
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files, stdin="deck"))


@pytest.mark.parametrize("call", ["send()", "task(send)()"])
def test_a_device_counts_as_an_effect(cluster, tmp_path, call):
    far, line = os.openpty()
    with open(far), open(line):
        send = f"send = lambda: os.write(os.open({os.ttyname(line)!r}, os.O_WRONLY), b'!')"
        write_files(tmp_path, script(f"{send}\n{call}\ndraw(0)"))
        assert "cannot start again" in cluster.runner.run(tmp_path).stderr


def test_typed_input_is_not_read_anew(cluster, tmp_path):
    write_files(tmp_path, script("sys.stdin.buffer.read()\ndraw(0)"))
    keyboard, terminal = os.openpty()
    with open(keyboard, "wb", buffering=0) as keys, open(terminal) as stdin:
        keys.write(b"first\n\x04second\n\x04")
        run = subprocess.run([*cluster.runner.words, SCRIPT], cwd=tmp_path, stdin=stdin)
    assert run.returncode == 1


EFFECTS = {
    "tcp": (socket.AF_INET, socket.SOCK_STREAM, "connect(ADDRESS)"),
    "unix": (socket.AF_UNIX, socket.SOCK_STREAM, "connect(ADDRESS)"),
    "udp": (socket.AF_INET, socket.SOCK_DGRAM, "sendto(b'!', ADDRESS)"),
}
ASKERS = {
    "the script": "ask()",
    "a done task": "task(ask)()",
    "a running task": "task(ask)(1000)",
}


@pytest.mark.parametrize("asker", ASKERS.values(), ids=ASKERS)
@pytest.mark.parametrize("effect", EFFECTS.values(), ids=EFFECTS)
def test_an_outside_effect_is_not_repeated(cluster, tmp_path, effect, asker):
    family, kind, request = effect
    with socket.socket(family, kind) as server, Command(["sleep", "inf"]) as gate:
        server.bind("" if family == socket.AF_UNIX else ("127.0.0.1", 0))
        if kind == socket.SOCK_STREAM:
            server.listen()
        text = f"""
            import socket
            ADDRESS = {server.getsockname()!r}
            def ask(seconds=0):
                socket.socket({family:d}, {kind:d}).{request}
                time.sleep(seconds)
            @task
            def unfit():
                while os.path.exists("/proc/{gate.pid}"):
                    time.sleep(0.01)
                return (n for n in ())
            unfit()
            {asker}
        """
        write_files(tmp_path / "work", script(text))
        with cluster.runner.start(tmp_path / "work") as running:
            wait_until(lambda: take_request(server), "the request")
            gate.kill()
            gate.wait()
            outcome = running.finish()
        assert not take_request(server)
    assert outcome.status == 1, str(outcome)
    assert "cannot start again" in outcome.stderr
    assert "cannot be sent to another process" in outcome.stderr


def take_request(server):
    server.setblocking(False)
    try:
        server.recv(1) if server.type == socket.SOCK_DGRAM else server.accept()[0].close()
    except BlockingIOError:
        return False
    return True


def test_a_wrong_declaration_still_stops(cluster, tmp_path):
    write_files(tmp_path, script("sync(task(lambda rows: rows.append(1))([]))"))
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status == 1, str(outcome)
    assert "may only read" in outcome.stderr


ONCE_REFUSED = sorted(Path(__file__).with_name("unfit").glob("*.py"))


@pytest.mark.parametrize("file", ONCE_REFUSED, ids=lambda file: file.stem)
def test_a_script_that_cannot_run_apart_is_right(file, tmp_path):
    assert not (fault := compare_with_oracle(file, tmp_path, {"TESSEL_SLOTS": "4"})), fault


MUST_STOP = sorted(Path(__file__).with_name("unfit").glob("*.sh"))


@pytest.mark.parametrize("file", MUST_STOP, ids=lambda file: file.stem)
def test_nothing_is_repeated_or_taken_up(file, tmp_path):
    settings = {"TMPDIR": str(tmp_path), "TESSEL_SLOTS": "2"}
    with no_process_left(), Command(["bash", file, TESSEL], env=settings) as command:
        assert command.wait() == 0, str(command)
