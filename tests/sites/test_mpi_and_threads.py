"""A task's programs stay on its own cores, and the user's settings of MPI and threads stand."""

import re
import shutil
import socket
import textwrap
from pathlib import Path

import psutil
import pytest

from tests.support.cases import with_imports
from tests.support.commands import wait_until
from tests.support.scripts import EMBEDDED, SCRIPT, SEQUENTIAL, write_files

needs_mpi = pytest.mark.skipif(not shutil.which("mpirun"), reason="this needs Open MPI")
AS_ROOT = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}


def printed(runner, folder, source, env=None, files=None):
    write_files(folder, {SCRIPT: with_imports(textwrap.dedent(source)), **(files or {})})
    outcome = runner.run(folder, env=env)
    assert outcome.status == 0, str(outcome)
    return outcome.stdout.strip()


@pytest.fixture(params=["cluster", "sequential"])
def runner(request, cluster):
    return cluster.runner if request.param == "cluster" else SEQUENTIAL


THREADS = """
    import threadpoolctl
    def threads():
        np.ones((9, 9)) @ np.ones((9, 9))
        child = subprocess.check_output("echo $OMP_NUM_THREADS,$MKL_NUM_THREADS", shell=True)
        return threadpoolctl.threadpool_info()[0]["num_threads"], child.decode().strip()
    print(*sync([task(threads)(), task(cores=2)(threads)()]))
"""


@pytest.mark.parametrize(
    ("exported", "expected"),
    [
        ({"OMP_NUM_THREADS": "1"}, "(1, '1,') (1, '1,')"),
        ({"OMP_NUM_THREADS": "2"}, "(2, '2,') (2, '2,')"),
        ({"OPENBLAS_NUM_THREADS": "1", "MKL_NUM_THREADS": "3"}, "(1, '1,3') (1, '2,3')"),
    ],
)
def test_exported_thread_counts_stand(exported, expected, runner, tmp_path):
    assert printed(runner, tmp_path, THREADS, exported) == expected


@pytest.mark.parametrize(("first", "pool"), [("", 2), ("import numpy", 1)])
def test_script_sets_threads_for_libraries_that_it_has_yet_to_load(first, pool, runner, tmp_path):
    head = f"import os\n{first}\nos.environ['OMP_NUM_THREADS'] = '2'\n"
    write_files(tmp_path, {SCRIPT: head + with_imports(textwrap.dedent(THREADS))})
    outcome = runner.run(tmp_path, env={"OMP_NUM_THREADS": "1"})
    assert outcome.stdout == f"({pool}, '2,') ({pool}, '2,')\n", str(outcome)


def test_wide_call_is_not_reused_under_another_thread_count(cluster, tmp_path):
    source = """
        @task(cores=2)
        def model():
            return subprocess.check_output(["sh", "model.sh"], text=True)
        print(model(), end="")
    """
    files = {SCRIPT: with_imports(textwrap.dedent(source)), "model.sh": "echo $OMP_NUM_THREADS"}
    write_files(tmp_path, files)
    for env, expected in ({}, "2\n"), ({"OMP_NUM_THREADS": "1"}, "1\n"):
        assert cluster.runner.run(tmp_path, options=["--reuse"], env=env).stdout == expected


ENVIRONMENT = """
    @task(cores=2)
    def model():
        return subprocess.check_output(["sh", "model.sh"], text=True)
    print(model())
"""


def test_settings_of_mpi_travel_to_a_running_cluster(cluster, tmp_path):
    names = "OMPI_MCA_hwloc_base_binding_policy", "PMIX_MCA_gds", "OMPI_FC", "I_MPI_PIN"
    files = {"model.sh": "echo " + " ".join(f"${name}" for name in names)}
    exported = dict.fromkeys(names, "mine")
    assert printed(cluster.runner, tmp_path, ENVIRONMENT, exported, files) == "mine mine mine mine"


JOBS = {
    "slurm": (
        {
            "SLURM_NODELIST": "c[1-4]",
            "SLURM_TASKS_PER_NODE": "1(x4)",
            "SLURM_NNODES": "4",
            "SLURM_NTASKS": "4",
            "SLURM_STEP_ID": "0",
        },
        "echo $SLURM_NODELIST $SLURM_TASKS_PER_NODE $SLURM_NNODES $SLURM_NTASKS $SLURM_STEP_ID",
        "HOST 2 1 2",
    ),
    "slurm-threads": (
        {"SLURM_NODELIST": "c1", "SLURM_NTASKS": "1", "SLURM_CPUS_PER_TASK": "16"},
        "echo $SLURM_NTASKS $SLURM_CPUS_PER_TASK",
        "1 2",
    ),
    "pbs": ({"PBS_NODEFILE": "/var/spool/pbs/aux/1"}, "xargs < $PBS_NODEFILE", "HOST HOST"),
    "lsf": ({"LSB_MCPU_HOSTS": "c1 8 c2 8"}, "echo $LSB_MCPU_HOSTS", "HOST 2"),
}


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("way", [EMBEDDED, SEQUENTIAL], ids=["embedded", "sequential"])
def test_batch_job_is_the_tasks_own_cores(job, way, tmp_path):
    env, program, expected = JOBS[job]
    got = printed(way, tmp_path, ENVIRONMENT, env | {"TESSEL_SLOTS": "2"}, {"model.sh": program})
    assert got == expected.replace("HOST", socket.gethostname())


@needs_mpi
def test_ranks_are_not_bound(cluster, tmp_path):
    files = {"model.sh": "grep Cpus_allowed: /proc/self/status\n"}
    files["model.sh"] += "mpirun -n 1 " + files["model.sh"]
    worker, rank = printed(cluster.runner, tmp_path, ENVIRONMENT, AS_ROOT, files).splitlines()
    assert rank == worker


def test_tasks_that_openmp_would_bind_have_cores_of_their_own(cluster, tmp_path):
    source = """
        @task
        def model(me, other):
            Path(me).touch()
            while not os.path.exists(other):
                time.sleep(0.01)
            return os.sched_getaffinity(0)
        here = tessel.untracked(Path("meeting").absolute())
        here.mkdir()
        one, two = sync([model(here / "a", here / "b"), model(here / "b", here / "a")])
        print(len(one), len(two), len(one & two))
    """
    assert printed(cluster.runner, tmp_path, source, {"OMP_PROC_BIND": "true"}) == "1 1 0"


ENDS = {
    "timeout": ("timeout=2", "time.sleep(600)"),
    "memory": ("memory='100MB'", "kept = np.ones(60_000_000); time.sleep(600)"),
    "crash": ("", "os.abort()"),
}


@pytest.mark.parametrize("end", ENDS)
def test_killed_model_keeps_its_files(end, tmp_path):
    options, action = ENDS[end]
    source = f"""
        @task({options})
        def model(folder: ReadWriteDir):
            print("starting")
            subprocess.run("echo step 41 > log; echo new > restart", shell=True, cwd=folder)
            Path("undeclared").write_text("too")
            {action}
        try:
            sync(model("run"))
        except tessel.TaskCrashed as error:
            print(error)
    """
    said = printed(EMBEDDED, tmp_path, source, {"TESSEL_SLOTS": "2"}, {"run/restart": "old"})
    kept = Path(re.search(r"kept in (\S+) on", said)[1])
    found = {name: (kept / name).read_text() for name in ("run/log", "run/restart", "undeclared")}
    assert found == {"run/log": "step 41\n", "run/restart": "new\n", "undeclared": "too"}
    assert (tmp_path / "run/restart").read_text() == "old"
    assert end == "crash" or (kept / "standard-output.txt").read_text() == "starting\n"


def test_timeout_ends_programs_in_other_process_groups(cluster, tmp_path):
    source = """
        @task(timeout=2)
        def model(record):
            subprocess.run(["sh", "-c", 'echo $$ > "$0"; exec sleep 100', record], process_group=0)
        try:
            sync(model(tessel.untracked(os.path.abspath("pid"))))
        except tessel.TaskCrashed:
            print(Path("pid").read_text())
    """
    pid = int(printed(cluster.runner, tmp_path, source))
    wait_until(lambda: not psutil.pid_exists(pid), "the program to end")


@needs_mpi
def test_a_bare_mpirun_keeps_out_of_the_folder_that_other_runs_share(cluster, tmp_path):
    source = """
    words = ["env", f"TMPDIR={os.getcwd()}/common", "mpirun", "-n", "1", "ls", "common"]
    print(task(subprocess.check_output)(words, text=True))
    """
    files = {"common/others": ""}
    assert printed(cluster.runner, tmp_path, source, AS_ROOT, files) == "others"
