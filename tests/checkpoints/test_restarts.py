"""A task that is lost starts again from its checkpoint, and the run is as line by line."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import psutil
import pytest

from tessel.intercept.preload import loaded
from tests.checkpoints.conftest import starts
from tests.support.cases import read_table
from tests.support.clusters import running_cluster
from tests.support.machines import MPI_SETTINGS, Machines, require_machines
from tests.support.scripts import CHECK, EMBEDDED, assert_same

MODEL = """
@task{options}
def model(folder: ReadWriteDir, forcing: ReadFile):
    if not os.path.exists(f"{{folder}}/year"):
        write(f"{{folder}}/total", number_in(forcing) + number_in("undeclared"))
    for year in years(number_in(f"{{folder}}/year")):
        print("year", year)
        write(f"{{folder}}/total", number_in(f"{{folder}}/total") * 3 + year)
        write(f"{{folder}}/year", year + 1)
        {more}
    return number_in(f"{{folder}}/total")
os.mkdir("run")
print(sync(model("run", "forcing")))
"""
EARLIER = """
@task
def earlier():
    stall("earlier")
    write("undeclared", 100)
earlier()
"""


def model(options="", more="", forcing="1", undeclared="2"):
    source = MODEL.format(options=options, more=more)
    return {"script.py": source, "forcing": forcing, "undeclared": undeclared}


@pytest.mark.parametrize(
    "case", list(read_table(Path(__file__).with_name("cases.txt"))), ids=lambda case: case.name
)
def test_a_killed_task_goes_on_from_its_checkpoint(case, study, own_cluster):
    expected = study.write(case.files)
    with study.start(own_cluster.runner) as running:
        study.kill_worker(running)
        actual = running.finish()
    assert_same(expected, actual)
    # A function's first call may get a trial, and a stale one runs again. Both start afresh.
    assert starts(actual)[:2] == [0, 3], actual.stderr
    assert "stored nothing" not in actual.stderr


def test_a_task_that_started_from_one_takes_more(study, own_cluster):
    more = (
        "year == 5 and stall('second'); Path(folder, str(year)).write_bytes(bytes([year]) * 2**20)"
    )
    expected = study.write(model(more=more))
    with study.start(own_cluster.runner) as running:
        study.kill_worker(running)
        study.kill_worker(running, "second")
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [0, 3, 5]


def test_a_checkpoint_outlives_its_node_and_that_nodes_disk(study, tmp_path):
    expected = study.write(model())
    cluster = running_cluster(tmp_path / "cluster", nodes=3, slots=1, options=["--no-restart"])
    with cluster as cluster, study.start(cluster.runner) as running:
        above = {each.pid for each in psutil.Process(study.await_stall(running)).parents()}
        (node,) = (each for each in cluster.status()["nodes"] if each["pid"] in above)
        assert not list((study.folder / "run").iterdir()), "a checkpoint is no output"
        os.kill(node["pid"], signal.SIGKILL)
        shutil.rmtree(node["data_dir"], ignore_errors=True)
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [0, 3]


def test_a_crash_uses_a_retry_and_goes_on(study, own_cluster):
    expected = study.write(model("(retries=1)"))
    with study.start(own_cluster.runner) as running:
        os.kill(study.await_stall(running), signal.SIGABRT)
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [0, 3]


def test_a_retry_after_an_exception_starts_afresh(study, own_cluster):
    more = "if year == 4 and (m := os.environ.get('MARKS')) and not os.path.isdir(m + '/raised'):"
    study.write(model("(retries=1)", more + " os.mkdir(m + '/raised'); 1 / 0"))
    with study.start(own_cluster.runner) as running:
        study.await_stall(running)
        study.let_go()
        actual = running.finish()
    assert (actual.status, starts(actual)) == (0, [0, 0]), str(actual)


def test_a_task_that_has_crashed_for_good_goes_on_in_the_next_run(study, own_cluster):
    expected = study.write(model())
    with study.start(own_cluster.runner) as running:
        os.kill(study.await_stall(running), signal.SIGABRT)
        assert "TaskCrashed" in running.finish().stderr
    with study.start(own_cluster.runner) as running:
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [3]


@pytest.mark.parametrize(
    ("change", "first"), [({}, 3), ({"forcing": "5"}, 0), ({"undeclared": "5"}, 0)], ids=str
)
def test_a_resume_takes_it_only_if_the_task_would_read_the_same(study, change, first):
    expected = study.write(model(**change))
    for name in change:
        (study.folder / name).write_text(model()[name])
    with study.start(EMBEDDED) as running:
        worker = psutil.Process(study.await_stall(running))
        running.kill()
        running.wait()
        worker.wait()
    for name, text in change.items():
        (study.folder / name).write_text(text)
    with study.start(EMBEDDED) as running:
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [first]


def lose_reader(study, runner, change, read, prelude=""):
    """The second attempt never reads what the earlier task has yet to change."""
    expected = study.write(
        prelude
        + EARLIER.replace('write("undeclared", 100)', change)
        + f"""
@task
def model():
    if not os.path.exists("year"):
        write("total", {read})
    for year in years(number_in("year")):
        write("year", year + 1)
    stall("end")
    return number_in("total")
print(sync(model()))
"""
    )
    with study.start(runner) as running:
        study.await_stall(running, "earlier")
        study.kill_worker(running)
        study.await_stall(running, "end")
        study.let_go("end")
        study.let_go("earlier")
        return expected, running.finish()


@pytest.mark.parametrize(
    ("change", "read"),
    [
        ("write('undeclared', 100)", "number_in('undeclared')"),
        ("os.environ['FACTOR'] = '7'", "os.environ.get('FACTOR', 1)"),
        ("os.environ['FACTOR'] = '7'", "subprocess.getoutput('echo ${FACTOR:-1}')"),
    ],
    ids=["file", "variable", "variable of a program"],
)
def test_what_was_read_before_the_checkpoint_is_checked_as_the_call_retires(
    study, own_cluster, change, read
):
    expected, actual = lose_reader(study, own_cluster.runner, change, read)
    assert_same(expected, actual)
    assert starts(actual) == [0, 3, 0]


HIDDEN = """
import ctypes, functools, random
@functools.cache
def settings():
    return {"factor": 1}
def library():
    return ctypes.CDLL(os.path.abspath("../state.so"))
def by_name(name):
    return getattr(random, name)
"""


def test_so_is_a_cache(study, own_cluster):
    change, read = "settings()['factor'] = 7", "settings()['factor']"
    expected, actual = lose_reader(study, own_cluster.runner, change, read, HIDDEN)
    assert_same(expected, actual)
    assert starts(actual)[:3] == [0, 3, 0]


def test_so_is_a_compiled_library(study, own_cluster):
    source = b"static int factor = 1; int scale(int n) { return factor *= n; }"
    words = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", study.folder.parent / "state.so"]
    subprocess.run(words, input=source, check=True)
    expected = study.write(
        HIDDEN
        + """
@task
def earlier():
    return library().scale(7)
@task
def model():
    if not os.path.exists("year"):
        write("total", library().scale(1))
    for year in years(number_in("year")):
        write("year", year + 1)
    return number_in("total")
earlier()
print(sync(model()))
"""
    )
    with study.start(own_cluster.runner) as running:
        study.kill_worker(running)
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual)[:2] == [0, 3]


@pytest.mark.parametrize(
    ("seed", "change"), [("random.seed(1)", "pass"), ("", "by_name('se' + 'ed')(1)")]
)
def test_so_is_a_draw_from_a_shared_stream(study, own_cluster, seed, change):
    read = "by_name('getrand' + 'bits')(60)"
    _, actual = lose_reader(study, own_cluster.runner, change, read, HIDDEN + seed)
    assert (actual.status, actual.stdout) == (1, ""), str(actual)
    assert "the global generator of random" in actual.stderr


def test_an_input_that_is_made_again_otherwise_voids_it(study, own_cluster):
    """The producer is taken back for a stale read, so the fingerprints stay as they were."""
    expected = study.write(
        EARLIER
        + """
@task
def prepare():
    return number_in("undeclared")
@task
def model(total):
    if not os.path.exists("year"):
        write("total", total)
    for year in years(number_in("year")):
        write("year", year + 1)
    return number_in("total")
print(sync(model(prepare())))
"""
    )
    with study.start(own_cluster.runner) as running:
        study.await_stall(running, "earlier")
        study.await_stall(running)
        study.let_go("earlier")
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [0, 0]


@pytest.mark.skipif(not shutil.which("gfortran"), reason="needs gfortran")
def test_a_fortran_model_gives_the_same_bits(study, own_cluster, tmp_path):
    source = Path(__file__).parents[2] / "bench/failures/model.f90"
    subprocess.run(["gfortran", "-O2", "-o", tmp_path / "model", source], check=True)
    expected = study.write(f"""
@task
def member(program: ReadFile, folder: WriteDir):
    os.makedirs(folder, exist_ok=True)
    for year in years(len(glob.glob(f"{{folder}}/history.*"))):
        subprocess.run([program, "1", "200"], cwd=folder, check=True)
member({str(tmp_path / "model")!r}, "run")
""")
    with study.start(own_cluster.runner) as running:
        study.kill_worker(running)
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [0, 3] and len(actual.stdout.splitlines()) == 6


def test_line_by_line_it_does_nothing(study):
    expected = study.write(model())
    assert_same(expected, CHECK.run(study.folder))


@pytest.mark.skipif(
    loaded().tessel_jail_landlock_version() < 3, reason="the kernel has no Landlock"
)
def test_a_call_that_is_run_ahead_leaves_one_too(study, own_cluster):
    """Such an attempt cannot use the test's marks, so it names its process in a private file."""
    expected = study.write("""
@task
def model(member):
    if member == 0:
        stall()
        return 0
    print("starts at", first := number_in("year"), file=sys.stderr)
    for year in range(first, 6):
        write("year", year + 1)
        tessel.checkpoint()
        if (first, year) == (0, 2) and "MARKS" in os.environ:
            write(f"ahead-{os.getpid()}", "")
            time.sleep(1000)
    return 1
for member in range(2):
    print(sync(model(member)))
""")
    with study.start(own_cluster.runner) as running:
        nodes = [Path(node["data_dir"]) for node in own_cluster.status()["nodes"]]

        def marks():
            return [path for node in nodes for path in node.rglob("ahead-*")]

        running.wait_for(marks, "the attempt's checkpoint")
        os.kill(int(marks()[0].name.removeprefix("ahead-")), signal.SIGKILL)
        study.await_stall(running)
        study.let_go()
        actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [3]


def test_a_task_on_several_machines_goes_on_with_what_all_ranks_did(study, tmp_path):
    require_machines()
    source = """
@task(nodes=2)
def model(folder: ReadWriteDir):
    for year in years(number_in(f"{folder}/year")):
        step = f"r=$OMPI_COMM_WORLD_RANK; echo {year} >> {folder}/$r; echo {year} >> log$r"
        first = "" if year else "; cat input$r >> log$r; rm input$r"
        subprocess.run([*tessel.mpirun(2), "sh", "-c", step + first], check=True)
        write(f"{folder}/year", year + 1)
os.mkdir("run")
model("run")
"""
    expected = study.write({"script.py": source, "input0": "a", "input1": "b"}, env=MPI_SETTINGS)
    with Machines(tmp_path) as machines:
        machines.start("a", "b", slots=1)
        with study.start(machines.cluster.runner, env=MPI_SETTINGS) as running:
            study.kill_worker(running)
            actual = running.finish()
    assert_same(expected, actual)
    assert starts(actual) == [0, 3], actual.stderr
