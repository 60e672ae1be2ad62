"""Undeclared files order nothing that need not be ordered, and make no task run twice.

The first member cannot end before the last one has, so none of the last one's writes is on disk
while its tasks run.
"""

import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

GATE = """
GATE, LAST = tessel.untracked(os.path.abspath("../gate")), 3

def start(member):
    deadline = time.monotonic() + 60
    while member == 0 and "oracle" not in tessel.__file__ and not os.path.exists(GATE):
        assert time.monotonic() < deadline, "the last member never ended"
        time.sleep(0.01)

def end(member):
    if member == LAST and "oracle" not in tessel.__file__:
        Path(GATE).touch()
"""

SCRIPTS = {
    "tasks-with-locks-use-temporary-files-of-their-own": """
        @task
        def simulate(member):
            start(member)
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "draft").write_text("")
                os.mkdir(lock := f"member{member}.lock")
                Path(folder, "draft").write_text("under the lock")
                with tempfile.NamedTemporaryFile() as file:
                    shutil.copyfile(f"{folder}/draft", file.name)
                Path(named := f"{folder}.{member}").write_text("a name of its own choosing")
                os.remove(named)
            os.rmdir(lock)
            return member
        @task(timeout=60)  # It gets a unit of its own.
        def analyse(member):
            end(member)
        for member in range(4):
            analyse(simulate(member))
    """,
    "a-task-opens-its-input's-file": """
        @task
        def simulate(member):
            start(member)
            np.save(name := f"m{member}.npy", np.full(200_000 * member + 1, member))
            return name
        @task
        def analyse(member, name):
            total = np.load(name).sum()
            end(member)
            return total
        print([analyse(member, simulate(member)) for member in range(4)])
    """,
    "chains-of-restarts-in-folders": """
        @task
        def set_up(member):
            start(member)
            os.makedirs(folder := f"runs/{member}", exist_ok=True)
            Path(folder, "config").write_text(str(member))
            Path(folder, "restart0").write_text("")
            return folder
        @task
        def step(folder, year):
            text = Path(folder, f"restart{year}").read_text() + Path(folder, "config").read_text()
            Path(folder, f"restart{year + 1}").write_text(text)
            with open("log", "a") as log:
                print(folder, year, file=log)
            if year == 39:
                end(int(text[0]))
            return folder
        for member in range(4):
            folder = set_up(member)
            for year in range(40):
                folder = step(folder, year)
    """,
    "programs-only-add-to-one-log": """
        @task(timeout=60)
        def simulate(member):
            start(member)
            os.system(f"echo {member} | cat >> log; perl -e 'print {member}' >> log")
            end(member)
        for member in range(4):
            simulate(member)
    """,
    "chunks-of-one-zarr-store": """
        import zarr
        @task
        def fill(member):
            start(member)
            zarr.open_array("all.zarr", mode="r+")[member] = member + 1.0
            end(member)
        zarr.create_array("all.zarr", shape=(4, 9), chunks=(1, 9), dtype="f8", fill_value=0.0)
        for member in range(4):
            fill(member)
        print(zarr.open_array("all.zarr")[:, 0])
    """,
    "inputs-found-by-pattern-beside-the-outputs": """
        @task
        def run(member):
            start(member)
            found = sorted(glob.glob("*.in")) + sorted(map(str, Path().glob("?.in")))
            Path(f"{member}.out").write_text(str(found))
            end(member)
        Path("a.in").touch()
        for member in range(4):
            run(member)
    """,
    "folders-that-the-script-prepares": """
        @task
        def run(member, folder):
            start(member)
            with open(f"{folder}/namelist") as file:
                Path(folder, "out").write_text(file.read())
            end(member)
        for member in range(4):
            shutil.rmtree(folder := f"run{member}", ignore_errors=True)
            os.makedirs(folder)
            Path(folder, "namelist").write_text(Path("template/namelist").read_text() * member)
            run(member, folder)
    """,
    "chains-in-parts-of-a-mkdtemp-folder-with-one-input": """
        def load(path):
            with open(path) as file:
                return file.read()
        @task
        def check(path, member):
            start(member)
            return load(path)
        @task
        def step(folder, member, text):
            Path(folder, "out").write_text(text := text + str(member))
            if len(text) == 3:
                end(member)
            return text
        Path(work := tempfile.mkdtemp(), "input").write_text("x")
        found = []
        for member in range(4):
            os.mkdir(folder := f"{work}/{member}")
            first = step(folder, member, check(f"{work}/input", member))
            found.append(step(folder, member, first))
        print(found)
        shutil.rmtree(work)
    """,
    "runtimes-add-to-one-log": """
        @task
        def run(member):
            start(member)
            with open("log", "a") as log:
                print(os.path.exists("log"), Path("log").resolve().name, file=log, flush=True)
                subprocess.run("./model", stdout=log, check=True)
                code = "print(1, flush=True); print(2, file=open('log', 'a'))"
                subprocess.run([sys.executable, "-ISc", code], stdout=log, check=True)
            os.system("echo done >> log")
            end(member)
        Path("model.f90").write_text("print *, 7\\nend")
        subprocess.run(["gfortran", "model.f90", "-o", "model"], check=True)
        Path("log").touch()
        for member in range(4):
            run(member)
    """,
    "one-program-and-one-archive": """
        @task
        def run(member):
            start(member)
            subprocess.run([sys.executable, "model.py", str(member)], check=True)
            end(member)
        Path("archive").write_bytes(bytes(3_000_000))
        Path("model.py").write_text(
            "import json, sys; print(len(open('archive').read()), file=open(sys.argv[1], 'w'))"
        )
        for member in range(4):
            if not os.path.exists(str(member)):
                run(member)
    """,
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_members_run_side_by_side_and_once(name, cluster, tmp_path):
    files = {SCRIPT: with_imports(GATE + textwrap.dedent(SCRIPTS[name])), "template/namelist": "x"}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files)
    assert_same(expected, actual)
    assert actual.report["executed"] == actual.report["submitted"], actual.stderr


def test_calls_in_order_behind_a_failure_do_not_block_the_window(cluster, tmp_path):
    source = """
        @task
        def bump(n):
            assert n != 20, "diverged"
            Path("count").write_text(str(int(Path("count").read_text()) + 1))
        Path("count").write_text("0")
        for n in range(1500):
            bump(n)
    """
    files = {SCRIPT: with_imports(textwrap.dedent(source))}
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files, options=["--window", "32KB"]))


def test_a_stale_read_runs_no_earlier_task_again(cluster, tmp_path):
    """Those of the chain would give other results, so lineage could not make them again."""
    source = """
        @task
        def slow():
            time.sleep(1)
            Path("forcing").write_text("2")
        @task(timeout=60)  # It gets a unit of its own.
        def draw(last):
            return os.urandom(5000)
        @task
        def force(state):
            return len(state) * Path("forcing").read_text()
        Path("forcing").write_text("1")
        slow()
        print(set(force(draw(draw(draw(None))))))
    """
    files = {SCRIPT: with_imports(textwrap.dedent(source))}
    assert_same(*run_with_oracle(cluster.runner, tmp_path, files))
