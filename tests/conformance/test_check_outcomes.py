"""`--check` compares a normal run with one line by line, and nobody sees either of them."""

import os
import socket

import pytest

from tests.support.cases import lines_named, with_imports
from tests.support.scripts import CHECK, EMBEDDED, SCRIPT

#: No other rule can find this difference.
WHERE = "is_here = int(task(lambda: os.getpid())()) == os.getpid()\n"


def check(folder, source, *args):
    (folder / SCRIPT).write_text(text := with_imports(source))
    marked = {(SCRIPT, n) for n, line in enumerate(text.splitlines(), 1) if "# reported" in line}
    run = CHECK.run(folder, args=args)
    assert (lines_named(run.stderr), run.status) == (marked, bool(marked)), str(run)
    return run


def test_names_the_lines_whose_text_and_file_differ(tmp_path):
    source = f"""{WHERE}
print(time.time(), random.random())
print(time.time(), is_here)  # reported
print("end")
Path("noise").write_text(str(random.random()))
Path("answer").write_text(str(is_here))  # reported
"""
    run = check(tmp_path, source)
    assert run.stdout.count("end") == 1
    assert (tmp_path / "answer").read_text() == "True"


def test_files_are_changed_once(tmp_path):
    for name in "log", "count", "input":
        (tmp_path / name).write_text("1")
    source = """
@task
def add(count: ReadWriteFile):
    Path(count).write_text(str(int(Path(count).read_text()) + 1))
add("count")
os.system("printf 2 >> log")
os.mkdir("new")
os.rename("input", "new/input")
"""
    assert check(tmp_path, source).stderr == "tessel: --check found no faults\n"
    found = (path for path in tmp_path.rglob("*") if path.is_file() and path.name != SCRIPT)
    left = {str(path.relative_to(tmp_path)): path.read_text() for path in found}
    assert left == {"log": "12", "count": "2", "new/input": "1"}


CONNECT = "import socket, sys; socket.create_connection(('127.0.0.1', sys.argv[1])).close()"


@pytest.mark.parametrize(
    "source",
    [
        CONNECT,
        f"task(lambda: exec({CONNECT!r}))()",
        f"subprocess.run([sys.executable, '-c', {CONNECT!r}, sys.argv[1]], check=True)",
    ],
    ids=["script", "task", "program"],
)
def test_a_server_is_asked_once(source, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        assert "not compared" in check(tmp_path, source, str(server.getsockname()[1])).stderr
        server.setblocking(False)
        server.accept()[0].close()
        with pytest.raises(BlockingIOError):
            server.accept()


def test_an_untracked_file_is_changed_once(tmp_path):
    run = check(tmp_path, "print(1, file=open(tessel.untracked('log'), 'a'))")
    assert "not compared" in run.stderr
    assert (tmp_path / "log").read_text() == "1\n"


def test_a_named_pipe_is_written_once(tmp_path_factory, tmp_path):
    os.mkfifo(pipe := tmp_path_factory.mktemp("pipes") / "pipe")
    with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)) as reader:
        check(tmp_path, "Path(sys.argv[1]).write_text('1')", str(pipe))
        assert reader.read() == "1"


def test_the_next_run_undoes_a_rehearsal_that_was_killed(tmp_path):
    source = """
print(task(abs)(-2), file=open("log", "a"), end="", flush=True)
if os.environ.get("SPARED", str(os.getppid())) != str(os.getppid()):
    os.system(f"kill -9 {os.getppid()} {os.getpid()}")
"""
    (tmp_path / SCRIPT).write_text(with_imports(source))
    (tmp_path / "log").write_text("1")

    assert CHECK.run(tmp_path, env={"SPARED": str(os.getpid())}).status == -9
    assert (tmp_path / "log").read_text() == "12"
    assert EMBEDDED.run(tmp_path).status == 0
    assert (tmp_path / "log").read_text() == "12"


def test_notes_a_line_that_varies_only_in_normal_runs(tmp_path):
    (tmp_path / SCRIPT).write_text(text := with_imports(f"{WHERE}print(is_here or time.time())\n"))
    run = CHECK.run(tmp_path)
    assert run.status == 0, str(run)
    assert f"line {len(text.splitlines())}: note: what this prints varies" in run.stderr


@pytest.mark.parametrize(
    ("use", "mark"),
    [
        ('open("namelist", 0)', "# reported"),
        ('access("namelist", 0)', "# reported"),
        ("open(words[1], 0)", ""),
    ],
)
def test_a_container_is_tried_without_the_name_of_its_input(tmp_path, use, mark):
    source = f"""
code = b'int open(), access(); int main(int n, char **words) {{ return {use} < 0; }}'
subprocess.run("cc -std=c11 -static -xc - -o apptainer".split(), input=code, check=True)
@task
def model(namelist: ReadFile, out: WriteFile):
    status = subprocess.call(["./apptainer", namelist, out])
    Path(out).write_text(str(status))
Path("namelist").write_text("1")
model("namelist", "out")  {mark}
"""
    (tmp_path / SCRIPT).write_text(with_imports(source))
    run = CHECK.run(tmp_path)
    assert run.status == ("needs namelist under that name" in run.stderr) == bool(mark), str(run)
    assert "is tried with and without its inputs" in run.stderr
    assert sorted(os.listdir(tmp_path)) == sorted([SCRIPT, "apptainer", "namelist", "out"])
    assert [(tmp_path / name).read_text() for name in ("namelist", "out")] == ["1", "0"]


def test_a_trial_for_a_container_asks_no_server(tmp_path):
    source = """
import socket
@task
def upload(path: ReadFile):
    socket.create_connection(("127.0.0.1", int(sys.argv[1]))).close()
Path("rows").write_text("1")
upload("rows")
"""
    with socket.create_server(("127.0.0.1", 0)) as server:
        check(tmp_path, source, str(server.getsockname()[1]))
        server.setblocking(False)
        server.accept()[0].close()
        with pytest.raises(BlockingIOError):
            server.accept()
