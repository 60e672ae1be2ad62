"""`tessel up --slurm`, on a real Slurm of our own whose machines are all this one."""

import contextlib
import json
import os
import shutil
import subprocess
from pathlib import Path

import psutil
import pytest

from tessel.launch.processes import is_running
from tessel.net.cluster import Cluster
from tests.cluster.heads import is_alive
from tests.cluster.slurm import run
from tests.support.commands import TESSEL, Command, tessel, wait_until
from tests.support.machines import MPI_SETTINGS
from tests.support.scripts import SEQUENTIAL, read_files


@contextlib.contextmanager
def allocation(folder, machines, then):
    """Run `tessel up --slurm` in a batch job, which is cancelled afterwards, as at its walltime."""
    log = folder.with_name(f"job-{machines}.log")
    script = f"{TESSEL} up --slurm --cluster {folder} && cd {folder.parent} && {then}; sleep 600"
    shape = f"--nodes={machines}", "--ntasks-per-node=2", "--mem=1000"
    job = run("sbatch", "--parsable", *shape, f"--output={log}", f"--wrap={script}")
    try:
        wait_until(lambda: log.exists() and log.read_text(), "the job to say something")
        assert "is ready" in log.read_text()
        yield json.loads(tessel("status", "--cluster", folder, "--json"))
    finally:
        run("scancel", job)
        wait_until(lambda: not run("squeue", "-h"), "the job to end")


STUDY = """
import os, time, tessel

@tessel.task
def step(state: tessel.ReadWrite[list], year, folder):
    while year == 5 and not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    state.append(year)

tessel.untracked("go")
states = [[member] for member in range(3)]
for year in range(10):
    for state in states:
        step(state, year, os.getcwd())
    if year == 4:
        tessel.barrier()
        open("halfway", "w").close()
print(tessel.sync(states))
"""


def test_a_smaller_allocation_carries_on_from_a_larger(slurm, tmp_path):
    folder = tmp_path / "cluster"
    (tmp_path / "study.py").write_text(STUDY)
    study = f"{TESSEL} run --cluster {folder} --report report.json study.py > printed"
    with allocation(folder, machines=3, then=study) as first:
        assert {(node["cores"], node["memory"]) for node in first["nodes"]} == {(2, 1000 * 2**20)}
        wait_until((tmp_path / "halfway").exists, "half of the tasks to be done")
        for command in "up --slurm", "down":  # Another allocation leaves this one alone.
            words = TESSEL, *command.split(), "--cluster", folder
            with Command(["srun", "--mem=100", *words]) as other:
                assert other.wait() == 1
                assert "is running in Slurm job 1" in other.stderr
        processes = [psutil.Process(one["pid"]) for one in first["heads"] + first["nodes"]]
    assert not any(map(is_alive, processes))
    (tmp_path / "go").touch()
    with allocation(folder, machines=2, then=f"{study} && touch finished") as second:
        assert [node["data_dir"] for node in second["nodes"] if node["alive"]] == [
            node["data_dir"] for node in first["nodes"]
        ]
        assert sum(node["cores"] for node in second["nodes"]) == 4
        wait_until((tmp_path / "finished").exists, "the script to finish")
        assert (tmp_path / "printed").read_text() == f"{[[m, *range(10)] for m in range(3)]}\n"
        report = json.loads((tmp_path / "report.json").read_text())
        assert (report["skipped"], report["executed"]) == (15, 15)
        processes = [psutil.Process(one["pid"]) for one in second["heads"] + second["nodes"]]
        tessel("down", "--cluster", folder)
        assert not any(map(is_alive, processes))


def test_the_warning_signal_spares_the_members_and_tasks_get_the_jobs_name(slurm, tmp_path):
    folder = tmp_path / "cluster"
    named = "print(tessel.task(lambda: os.popen('sh name.sh').read())(), end='')"
    (tmp_path / "study.py").write_text(STUDY + named)
    (tmp_path / "name.sh").write_text("echo $SLURM_JOB_NAME")
    study = f"{TESSEL} run --cluster {folder} study.py > printed && touch finished"
    with allocation(folder, machines=2, then=study):
        wait_until((tmp_path / "halfway").exists, "half of the tasks to be done")
        subprocess.check_call(["scancel", "--signal=USR1", "1"])
        (tmp_path / "go").touch()
        wait_until((tmp_path / "finished").exists, "the script to finish")
    assert (tmp_path / "printed").read_text() == f"{[[m, *range(10)] for m in range(3)]}\nwrap\n"


@pytest.mark.parametrize("is_up_already", [False, True])
def test_a_machine_that_slurm_has_yet_to_miss_is_left_out(slurm, tmp_path, is_up_already):
    (tmp_path / "study.py").write_text("import tessel\nprint(tessel.task(abs)(-7))")
    (tmp_path / "job.sh").write_text(f"""#!/bin/sh -e
        export TESSEL_CLUSTER={tmp_path}/cluster
        trap "touch ended" EXIT
        {f"{TESSEL} up --slurm" * is_up_already}
        touch begun; until [ -e lost ]; do sleep 0.05; done
        {f"{TESSEL} up --slurm" * (not is_up_already)}
        {TESSEL} run study.py
        {TESSEL} down
        echo finished
    """)
    shape = "--nodes=3", "--ntasks-per-node=2", "--mem=1000", "--no-kill", "--output=printed"
    job = run("sbatch", "--parsable", *shape, f"--chdir={tmp_path}", tmp_path / "job.sh")
    try:
        wait_until((tmp_path / "begun").exists, "the job")
        psutil.Process(int(Path(os.environ["SLURM_CONF"]).with_name("c3.pid").read_text())).kill()
        (tmp_path / "lost").touch()
        wait_until((tmp_path / "ended").exists, "the job's end")
    finally:
        run("scancel", job)
    printed = (tmp_path / "printed").read_text()
    assert "\n7\n" in printed and printed.endswith("finished\n"), printed
    assert is_up_already or ("cannot reach c3" in printed and "3 nodes, 4 slots" in printed)


def test_a_job_outlives_a_machine_and_is_requeued_onto_others(slurm, tmp_path):
    folder = tmp_path / "cluster"
    (tmp_path / "study.py").write_text(STUDY)
    (tmp_path / "job.sh").write_text(f"""#!/bin/sh -e
        export TESSEL_CLUSTER={folder} SRUN_CPUS_PER_TASK=1 SLURM_CPUS_PER_TASK=1
        export SLURM_EXACT=1 SLURM_NTASKS_PER_GPU=1 SLURM_CPUS_PER_GPU=1
        {TESSEL} up --slurm
        {TESSEL} run --report report.json study.py > printed
        until [ -e lost ]; do sleep 0.05; done
        {TESSEL} up --slurm
        {TESSEL} status --json > status.json
        echo damaged > {folder}/cluster.json
        {TESSEL} down
        touch finished; sleep 600
    """)
    shape = "--nodes=2", "--ntasks-per-node=2", "--mem=1000", "--no-kill", "--requeue"
    job = run("sbatch", "--parsable", *shape, f"--chdir={tmp_path}", tmp_path / "job.sh")

    def wait_for(name):
        wait_until(lambda: (tmp_path / name).exists() or not run("squeue", "-h"), name)
        assert (tmp_path / name).exists(), (tmp_path / f"slurm-{job}.out").read_text()

    def machines():
        return {plan.machine for plan in Cluster(folder).settings().members.values()}

    try:
        wait_for("halfway")
        status = json.loads(tessel("status", "--cluster", folder, "--json"))
        assert [node["cores"] for node in status["nodes"]] == [2, 2]
        assert machines() == {"c1", "c2"}
        run("scontrol", "update", "NodeName=c1", "State=DRAIN", "Reason=test")
        run("scontrol", "requeue", job)
        wait_until(lambda: run("squeue", "-h", "-o%T") == "PENDING", "the job to be requeued")
        (tmp_path / "go").touch()
        wait_for("report.json")
        assert machines() == {"c2", "c3"}
        status = json.loads(tessel("status", "--cluster", folder, "--json"))
        [name] = [one.name for one in Cluster(folder).settings().nodes if one.machine == "c3"]
        [lost] = [psutil.Process(one["pid"]) for one in status["nodes"] if one["name"] == name]
        run("scontrol", "update", "NodeName=c3", "State=DOWN", "Reason=test")
        with contextlib.suppress(psutil.NoSuchProcess):
            lost.kill()
        wait_until(lambda: not is_alive(lost), "the lost machine's node to end")
        (tmp_path / "lost").touch()
        wait_for("finished")
        assert (tmp_path / "printed").read_text() == f"{[[m, *range(10)] for m in range(3)]}\n"
        report = json.loads((tmp_path / "report.json").read_text())
        assert (report["skipped"], report["executed"]) == (15, 15)
        status = json.loads((tmp_path / "status.json").read_text())
        assert [node["ready"] for node in status["nodes"]] == [True, True]
        assert not any(is_running(Cluster(folder), name) for name in ("head0", "node0", "node1"))
    finally:
        run("scancel", job)
        wait_until(lambda: not run("squeue", "-h"), "the job to end")


STAGES = """
import os, time, numpy as np, tessel

@tessel.task
def step(state: tessel.ReadWrite[np.ndarray], year, history: tessel.ReadWriteFile):
    while year in (3, 6) and not os.path.exists(f"control/go{year}"):
        time.sleep(0.05)
    with open("control/ran", "a") as ran:
        ran.write(f"{year}\\n")
    state += np.random.default_rng(year).random(len(state))
    with open(history, "a") as file:
        file.write(f"{state.sum()}\\n")

tessel.untracked("control")
states = [np.zeros(size) for size in (10, 20_000, 300_000)]
for year in range(9):
    for state in states:
        step(state, year, f"history{len(state)}")
    if year % 3 == 2:
        tessel.barrier()
        open(f"control/reached{year + 1}", "w").close()
print([state.sum() for state in tessel.sync(states)])
"""


def test_three_allocations_end_with_no_warning_and_lose_their_local_disks(slurm, tmp_path):
    work, plain, local = tmp_path / "work", tmp_path / "plain", tmp_path / "local"
    for folder in work, plain:
        (folder / "control").mkdir(parents=True)
        (folder / "study.py").write_text(STAGES)
        for size in 10, 20_000, 300_000:
            (folder / f"history{size}").touch()
    cluster, control = tmp_path / "cluster", work / "control"
    (tmp_path / "job.sh").write_text(f"""#!/bin/sh -e
        export TESSEL_CLUSTER={cluster}
        {TESSEL} up --slurm --local {local}
        {TESSEL} run study.py > ../printed
        {TESSEL} down
        touch control/finished; sleep 600
    """)

    def submit(machines):
        shape = f"--nodes={machines}", "--ntasks-per-node=2", "--mem=1000", "--requeue"
        places = f"--chdir={work}", f"--output={tmp_path}/log"
        return run("sbatch", "--parsable", *shape, *places, tmp_path / "job.sh")

    def wait_for(name):
        wait_until(lambda: (control / name).exists() or not run("squeue", "-h"), name)
        assert (control / name).exists(), (tmp_path / "log").read_text()

    def years_run():
        years = set(map(int, (control / "ran").read_text().split()))
        (control / "ran").unlink()
        return years

    def cut_off(year, *command):
        """Freeze every member, so that none can act on Slurm's warning, and wipe their disks."""
        wait_for(f"reached{year}")
        status = json.loads(tessel("status", "--cluster", cluster, "--json"))
        members = [psutil.Process(one["pid"]) for one in status["nodes"] + status["heads"]]
        templates = [child for member in members for child in member.children()]
        for action in psutil.Process.suspend, psutil.Process.kill:
            for member in members:
                action(member)
        wait_until(lambda: not any(map(is_alive, templates)), "the templates to tidy up")
        large = [
            [file.name for file in folder.glob("*/packs-*/**/*.*") if file.suffix[1:].isdigit()]
            for folder in (local, cluster / "data")
        ]
        run(*command)
        wait_until(lambda: run("squeue", "-h", "-o%T") in ("", "PENDING"), "the job to end")
        shutil.rmtree(local)
        assert years_run() == {year - 3, year - 2, year - 1}
        (control / f"go{year}").touch()
        return large

    job = submit(3)
    try:
        near, far = cut_off(3, "scancel", job)
        assert set(near) & set(far)
        job = submit(2)
        cut_off(6, "scontrol", "requeue", job)
        wait_for("finished")
    finally:
        run("scancel", job)
        wait_until(lambda: not run("squeue", "-h"), "the job to end")
    assert years_run() == {6, 7, 8}
    for year in 3, 6:
        (plain / f"control/go{year}").touch()
    expected = subprocess.check_output([TESSEL, "run", "--sequential", "study.py"], cwd=plain)
    assert (tmp_path / "printed").read_bytes() == expected
    for name in "history10", "history20000", "history300000":
        assert (work / name).read_text() == (plain / name).read_text()
    assert not any(local.iterdir())


RANKS = """
import os, subprocess
from pathlib import Path
from tessel import ReadFile, task

@task(cores=2)
def model(namelist: ReadFile):
    return subprocess.check_output(["mpirun", "cat", namelist], text=True).replace("\\n", "")

assert os.environ["SLURM_NODELIST"]  # Naming it must not hand it to mpirun.
results = []
for member in range(4):
    Path("namelist").write_text(f"{member}\\n")
    results.append(model("namelist"))
print(*results)
"""


@pytest.mark.skipif(not shutil.which("mpirun"), reason="this needs Open MPI")
def test_mpirun_fills_its_tasks_cores_and_no_others(slurm, tmp_path):
    folder = tmp_path / "cluster"
    (tmp_path / "study.py").write_text(RANKS)
    as_root = "OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1"
    study = f"{as_root} {TESSEL} run --cluster {folder} study.py > printed; touch finished"
    with allocation(folder, machines=2, then=study):
        wait_until((tmp_path / "finished").exists, "the script to finish")
    assert (tmp_path / "printed").read_text() == "00 11 22 33\n"


TRAINING = """
import os, tessel

@tessel.task
def seen():
    return os.environ["CUDA_VISIBLE_DEVICES"]

print(seen.options(gpus=1)(), seen.options(gpus=2)())
"""


def test_a_heterogeneous_job_is_used_whole_with_its_gpus(slurm, tmp_path):
    (tmp_path / "study.py").write_text(TRAINING)
    (tmp_path / "job.sh").write_text(f"""#!/bin/sh -e
#SBATCH --nodelist=c1 --ntasks=3 --mem=2000
#SBATCH hetjob
#SBATCH --nodes=1 --ntasks=2 --mem=1000 --gres=gpu:2
        export TESSEL_CLUSTER={tmp_path}/cluster
        {TESSEL} up --slurm
        {TESSEL} run study.py > printed
        {TESSEL} status --json > status.json
        {TESSEL} down
        touch finished
    """)
    run("sbatch", f"--chdir={tmp_path}", "--output=log", tmp_path / "job.sh")
    wait_until(lambda: not run("squeue", "-h"), "the job to end")
    assert (tmp_path / "finished").exists(), (tmp_path / "log").read_text()
    nodes = json.loads((tmp_path / "status.json").read_text())["nodes"]
    sizes = [(node["cores"], node["memory"] >> 20, node["gpus"]) for node in nodes]
    assert sizes == [(3, 2000, 0), (2, 1000, 2)]
    assert (tmp_path / "printed").read_text() == "0 0,1\n"


@pytest.mark.skipif(not shutil.which("mpif90"), reason="this needs Open MPI's Fortran compiler")
@pytest.mark.parametrize("slurm", ["apart"], indirect=True)
def test_the_mpi_example_outlives_a_node_and_two_allocations(slurm, tmp_path, monkeypatch):
    for name, value in MPI_SETTINGS.items():
        monkeypatch.setenv(name, value)
    plain = shutil.copytree(Path(__file__).parents[2] / "examples/mpi", tmp_path / "plain")
    subprocess.run(["mpif90", "-O2", "-o", "model", "model.f90"], cwd=plain, check=True)
    folder, work = tmp_path / "cluster", shutil.copytree(plain, tmp_path / "work")
    args = ["--members=2", "--years=4", "--cores=2"]
    study = f"cd work && {TESSEL} run --cluster {folder} --report ../report.json ensemble.py"
    study += f" {' '.join(args)} > ../printed && touch ../finished"

    def kill_a_node_with_remote_ranks(nodes):
        for node in nodes:
            with contextlib.suppress(psutil.NoSuchProcess):
                if {"orted", "prted"} & {each.name() for each in node.children(recursive=True)}:
                    node.kill()
                    return True

    def years():
        return len([*work.glob("archive/*/*.txt")])

    with allocation(folder, machines=3, then=study) as status:
        nodes = [psutil.Process(node["pid"]) for node in status["nodes"]]
        wait_until(lambda: kill_a_node_with_remote_ranks(nodes), "ranks on a second machine")
        wait_until(years, "a year on the nodes that are left")
    with allocation(folder, machines=3, then=study):
        wait_until(lambda: years() > 2, "more years")
    with allocation(folder, machines=3, then=study):
        wait_until((tmp_path / "finished").exists, "the script to finish")
    expected = SEQUENTIAL.run(plain, "ensemble.py", args=args)
    assert (tmp_path / "printed").read_text() == expected.stdout and "nan" not in expected.stdout
    assert read_files(work) == expected.files and years() == 8
    assert json.loads((tmp_path / "report.json").read_text())["skipped"]
