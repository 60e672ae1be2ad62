"""A resume replays a program that the script waited for, if all that it found is the same.

Each script stops at its end on the first run. Programs say on standard error that they ran.
"""

import os
import pickle
import pty
import re
import shutil
import subprocess
import textwrap

import pytest

from tests.support.commands import Command
from tests.support.releases import REDO, TAKE
from tests.support.scripts import ORACLE, SCRIPT, assert_same, write_files
from tests.support.stores import stores_of

START = """
import os, socket, subprocess, sys, time
from subprocess import DEVNULL, PIPE, STDOUT, Popen
import tessel

def sh(name, line):
    return ["sh", "-c", f"echo '<ran {name}>' >> {tessel.untracked('../ran')}; {line}"]

def run(name, line, **how):
    return subprocess.run(sh(name, line), check=True, **how)

sys.stdout.reconfigure(line_buffering=True)
"""
END = "\nif os.path.exists(tessel.untracked('../stop')):\n    os._exit(9)\n"


class Study:
    def __init__(self, root, runner):
        self.root, self.runner, self.folder = root, runner, root / "real/work"

    def stop(self, body, files=(), **how):
        self.files = {SCRIPT: START + textwrap.dedent(body) + END, **dict(files)}
        write_files(self.folder, self.files)
        self.stop_again(**how)

    def stop_again(self, **how):
        write_files(self.folder, {"../stop": "", "../ran": ""})
        outcome = self.runner.run(self.folder, **how)
        assert outcome.status == 9, str(outcome)
        (self.folder / "../stop").unlink()
        return self._ran()

    def edit(self, files):
        self.files |= files
        write_files(self.folder, files)

    def finish(self, **how):
        """Check the result against the oracle. Return the programs that ran."""
        write_files(self.folder, {"../ran": ""})
        write_files(self.root / "oracle/work", self.files)
        expected = ORACLE.run(self.root / "oracle/work", **how)
        assert expected.status == 0, str(expected)
        assert_same(expected, self.runner.run(self.folder, **how))
        return self._ran()

    def _ran(self):
        return re.findall(r"<ran (\w+)>", (self.folder / "../ran").read_text())


@pytest.fixture
def study(cluster, tmp_path):
    return Study(tmp_path, cluster.runner)


def test_every_way_to_wait_for_a_program_is_replayed(study):
    study.stop(
        """
        run("plain", "mkdir -p out/deep; tr a-z A-Z < in > out/deep/up; echo made; echo 1 >> table")
        print(subprocess.call(sh("call", "echo 2 >> table; ln -s out/deep/up link; rm old")))
        print(subprocess.check_output(sh("output", "cat link; chmod 600 table"), text=True))
        print(run("both", "echo out; echo error >&2", capture_output=True))
        print(run("merged", "echo out; echo error >&2; echo more", stdout=PIPE, stderr=STDOUT))
        print(run("input", "sort | tee sorted", input="b\\na\\n", text=True, stdout=PIPE).stdout)
        with open("in") as given, open("log", "w") as log:
            run("files", "cat; echo error >&2", stdin=given, stdout=log, stderr=log)
            print("after", file=log)
        run("quiet", "echo unseen; touch -d 2001-01-01 dated", stdout=DEVNULL)
        print(os.system(sh("system", "sed -i s/a/o/ in; echo edited")[2]))
        both = [Popen(sh("popen", f"echo {n} > part{n}")) for n in range(2)]
        print([each.wait() for each in both], Popen(sh("printer", "echo printed")).wait())
        with Popen(sh("lines", "seq 30000"), stdout=PIPE) as lines:
            print(sum(map(int, lines.stdout)))
        for _ in range(2):
            run("equal", "wc -l < table >> table")
        print(os.path.getmtime("dated"), os.path.getmtime("table") >= os.path.getmtime("log"))
        """,
        {"in": "data\n", "table": "0\n", "old": ""},
    )
    assert study.stop_again() == []
    assert study.finish() == []


@pytest.mark.parametrize(("choice", "ran"), [(TAKE, []), (REDO, ["model"])])
def test_the_last_releases_recording_is_replayed_only_if_taken(study, choice, ran):
    study.stop('run("model", "echo made > out")')
    (store,) = stores_of(study.folder)
    (file,) = store.glob("calls/*.1")
    file.write_bytes(pickle.dumps((1, pickle.loads(file.read_bytes())[1])))
    assert study.stop_again(env=choice) == ran
    assert study.finish() == []


CHAIN = """
    run("reads", "cat a > a2")
    run("follows", "cat a2 > a3")
    run("lists", "ls folder > listed")
    run("misses", "test -e option && echo yes > chosen || echo no > chosen")
    run("links", "mkdir run; cd run; ln -s ../forcing .; ln -s ../folder f; cat forcing f/1 > out")
    run("tries", "echo 1 > optional/out || true")
    run("updates", "tr 1 2 < state > new && mv new state")
    run("variable", "sh member.sh")
    with open("given") as given:
        run("stdin", "cat > taken", stdin=given)
"""
INPUTS = {"a": "1", "folder/1": "1", "forcing": "1", "state": "1", "given": "1"}
INPUTS["member.sh"] = "echo $SLURM_JOB_ID > id"


@pytest.mark.parametrize(
    ("edit", "ran"),
    [
        ({"a": "2"}, ["reads", "follows"]),
        ({"a": "1"}, []),
        ({"folder/2": ""}, ["lists"]),
        ({"option": ""}, ["misses"]),
        ({"optional/other": ""}, ["tries"]),
        ({"forcing": "2"}, ["links"]),
        ({"folder/1": "2"}, ["links"]),
        ({"given": "2"}, ["stdin"]),
    ],
)
def test_only_what_found_an_edit_runs_again(edit, ran, study):
    study.stop(CHAIN, INPUTS)
    study.edit(edit)
    assert study.finish() == ran


def test_a_variable_counts_unless_it_is_an_allocations_that_nothing_names(study):
    study.stop(CHAIN, INPUTS, env={"SLURM_JOB_ID": "1"})
    assert study.stop_again(env={"SLURM_JOB_ID": "2"}) == ["variable"]
    assert len(study.finish(env={"SLURM_JOB_ID": "2", "SCENARIO": "high"})) == 9


def test_so_does_a_setting_that_an_installed_program_asks_for(study):
    study.stop('run("wide", "ls -C folder > listed")', INPUTS, env={"COLUMNS": "80"})
    assert study.stop_again(env={"COLUMNS": "80", "JOB_NAME": "other"}) == []
    assert study.finish(env={"COLUMNS": "20"}) == ["wide"]


def test_a_program_that_only_compared_times_sees_an_edit(study):
    build = 'run("make", "test model -nt source || cp source model")'
    write_files(study.folder, {"source": "1"})
    os.utime(study.folder / "source", (5, 5))
    study.stop(build, {"model": "1"})
    study.edit({"source": "2"})
    study.runner.run(study.folder)
    assert (study.folder / "model").read_text() == "2"


def test_a_rebuilt_library_runs_its_program_again(study):
    def build(source, *options):
        subprocess.run(["cc", "-xc", "-", *options], input=source, check=True, cwd=study.folder)

    def build_library(number):
        build(b"int rate(void) { return %d; }" % number, "-shared", "-fPIC", "-o", "librate.so")

    study.folder.mkdir(parents=True)
    build_library(1)
    main = b'int rate(void), printf(const char *, ...); int main() { printf("%d", rate()); }'
    build(main, "-o", "model", "-L.", "-lrate", "-Wl,-rpath,$ORIGIN")
    study.stop('run("model", "./model")')
    build_library(2)
    assert study.runner.run(study.folder).stdout == "2"


SERVE = "import socket; s = socket.create_server(('127.0.0.1', 0)); port = s.getsockname()[1]"
NOT_RECORDED = {
    "fails": "print(subprocess.call(sh('it', 'echo 1 >> table; exit 3')))",
    "connects": """
        server = socket.create_server(("127.0.0.1", 0))
        code = f"import socket; socket.create_connection({server.getsockname()})"
        run("it", f'{sys.executable} -c "{code}"')
    """,
    "serves": f"""
        code = "{SERVE}; print(port, flush=True); s.accept()"
        with Popen(sh("it", f'{{sys.executable}} -c "{{code}}"'), stdout=PIPE) as server:
            socket.create_connection(("127.0.0.1", int(server.stdout.readline())))
    """,
    "leaves a process": """
        os.system(sh("it", "echo first; (until [ -e go ]; do :; done; echo late; : > end) &")[2])
        print("second")
        open("go", "w").close()
        while not os.path.exists("end"):
            time.sleep(0.01)
    """,
    "is awaited by a file": """
        program = Popen(sh("it", ": > ready; until [ -e ../go ]; do :; done; rm ready ../go"))
        while not os.path.exists("ready"):
            time.sleep(0.01)
        open(tessel.untracked("../go"), "w").close()
        program.wait()
    """,
    "shares its log": """
        with open("log", "w", buffering=1) as log:
            line = "until [ -e ../go ]; do :; done; rm ../go; echo 2"
            program = Popen(sh("it", line), stdout=log)
            log.write("1\\n")
            open(tessel.untracked("../go"), "w").close()
            program.wait()
    """,
    "shares its output": """
        program = Popen(sh("it", "until [ -e ../go ]; do :; done; rm ../go; echo 2"))
        print(1)
        open(tessel.untracked("../go"), "w").close()
        program.wait()
    """,
    "is awaited unseen": """
        pid = (program := Popen(sh("it", "echo 1"))).pid
        print(os.waitpid(pid, 0)[1], program.wait())
    """,
    "is told to end": """
        line = "trap 'echo ended; exit 0' TERM; echo ready; while :; do :; done"
        with Popen(sh("it", line), stdout=PIPE) as program:
            print(program.stdout.readline(), program.terminate(), program.stdout.read())
    """,
    "is signalled by its number": """
        line = "trap 'echo ended; exit 0' USR1; echo ready; while :; do :; done"
        with Popen(sh("it", line), stdout=PIPE) as program:
            print(program.stdout.readline(), os.kill(program.pid, 10), program.stdout.read())
    """,
    "is given its input later": """
        print(Popen(sh("it", "cat"), stdin=PIPE, stdout=PIPE).communicate(b"1"))
    """,
    "reads a pipe": """
        os.mkfifo("../pipe") if not os.path.exists(tessel.untracked("../pipe")) else None
        writer = Popen(["sh", "-c", "echo 1 > ../pipe"])
        run("it", "cat ../pipe")
        writer.wait()
    """,
    "makes a hard link": "run('it', 'echo 1 > a; ln a b'); open('a', 'a').write('2')",
}


@pytest.mark.parametrize("case", NOT_RECORDED)
def test_a_program_runs_again_if_it(case, study):
    study.stop(NOT_RECORDED[case])
    assert study.finish() == ["it"]


def test_programs_that_add_to_one_file_at_once_add_one_row_each(study):
    study.stop("""
        from concurrent.futures import ThreadPoolExecutor
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda n: run("it", "echo row >> table"), range(40)))
    """)
    study.finish()


def test_a_program_that_connects_only_to_itself_is_replayed(study):
    code = f"{SERVE}; socket.create_connection(s.getsockname()); print(1)"
    study.stop(f"""run("it", sys.executable + ''' -c "{code}" ''')""")
    assert study.finish() == []


@pytest.mark.skipif(not shutil.which("mpirun"), reason="needs MPI")
def test_local_mpi_is_replayed(study):
    source = "#include <mpi.h>\nint main() { MPI_Init(0, 0); MPI_Barrier(MPI_COMM_WORLD);"
    source += " return MPI_Finalize(); }"
    model = study.root / "model"
    subprocess.run(["mpicc", "-xc", "-", "-o", model], input=source.encode(), check=True)
    options = "--allow-run-as-root --oversubscribe -n 2"
    (study.root / "tmp").mkdir()  # Every `mpirun` of an account shares a folder there.
    line = f"TMPDIR={study.root}/tmp mpirun {options} {model} && echo done > out"
    study.stop(f'run("mpi", "{line}")')
    assert study.finish() == []


@pytest.mark.parametrize(("given", "ran"), [("1\n2\n", []), ("3\n2\n", ["reads"])])
def test_the_scripts_own_input_counts_if_a_program_read_it(given, ran, study):
    body = 'run("other", "echo 1"); run("reads", "read line; echo $line"); print(input())'
    study.stop(body, stdin="1\n2\n")
    assert study.finish(stdin=given) == ran


def test_large_outputs_are_never_copied(study):
    study.stop("""
        for step in range(3):
            run("model", f"yes {step} | head -c 20000000 > restart; cp restart history")
            os.rename("history", f"history{step}")
        run("reader", "cksum restart history0; rm history0")
        with open("../inodes", "w") as file:
            print([os.stat(name).st_ino for name in ("restart", "history1")], file=file)
    """)
    inodes = (study.folder / "../inodes").read_text()
    assert study.stop_again() == []
    assert study.finish() == []
    assert (study.folder / "../inodes").read_text() == inodes


def test_a_program_follows_the_task_that_made_its_input(study):
    study.stop("""
        @tessel.task
        def prepare(path: tessel.WriteFile):
            print("prepared")
            open(path, "w").write(open("rate").read())
        prepare("namelist")
        run("model", "cat namelist > out; echo modelled")
    """, {"rate": "1"})  # fmt: skip
    assert study.stop_again() == []
    study.edit({"rate": "2"})
    assert study.finish() == ["model"]


def test_nothing_is_replayed_under_keep(study):
    study.stop("run('it', 'echo 1')")
    assert study.stop_again(options=["--keep"]) == ["it"]


def test_output_to_a_pipe_is_replayed_in_its_place(study):
    body = "print(1); run('it', 'echo 2'); print(3); os.system(sh('system', 'echo 4')[2]); print(5)"
    write_files(study.folder, {SCRIPT: START + body + END, "../stop": ""})
    words = ["sh", "-c", '"$@" | cat', "sh", *study.runner.words, SCRIPT]
    for _ in range(2):
        with Command(words, folder=study.folder, env=study.runner.env) as running:
            assert (running.wait(), running.stdout.split()) == (0, list("12345")), str(running)
    assert study._ran() == ["it", "system"]


def test_output_streams_to_a_terminal(study):
    line = "test -t 1 && echo terminal; until [ -e ../seen ]; do sleep 0.01; done; rm ../seen"
    script = f"{START}tessel.untracked('../seen')\nrun('it', '{line}')\n{END}"
    write_files(study.folder, {SCRIPT: script, "../stop": ""})
    for _ in range(2):
        screen, terminal = pty.openpty()
        words = ["sh", "-c", f'exec "$@" > {os.ttyname(terminal)}', "sh", *study.runner.words]
        with Command([*words, SCRIPT], folder=study.folder, env=study.runner.env) as running:
            assert os.read(screen, 8) == b"terminal"
            (study.folder / "../seen").touch()
            assert running.wait() == 9, str(running)
        os.close(screen), os.close(terminal)
    assert study._ran() == ["it"]
