"""Admitted accounts' jobs keep every promise while members fail."""

import json
import os
import signal
from pathlib import Path

import pytest

from tests.accounts.site import branch_of, lose
from tests.cluster.slurm import run as slurm_says
from tests.cluster.slurm import slurm  # noqa: F401 (a fixture)
from tests.cluster.test_ssh import sshd  # noqa: F401 (a fixture)
from tests.support.commands import wait_until

STUDY = """
    import os, time, numpy, tessel

    @tessel.task
    def step(state: tessel.ReadWrite[numpy.ndarray], year):
        while year == 3 and not os.path.exists(go):
            time.sleep(0.05)
        state += year + os.getuid()

    go = tessel.untracked(os.path.expanduser("~/go"))
    states = [numpy.full(200_000, member) for member in range(3)]
    for year in range(6):
        for state in states:
            step(state, year)
        if year == 2:
            tessel.barrier()
            print("halfway", flush=True)
    print(numpy.mean(tessel.sync(states)))
"""


def wait_halfway(*runs):
    for run in runs:
        run.wait_for(lambda run=run: "halfway" in run.stdout, "half of the tasks")


def check_finish(person, run):
    (person.home / "go").touch()
    assert (run.wait(), run.stdout) == (0, f"halfway\n{6.0 * person.uid + 16}\n"), str(run)


def check_resume(person):
    with person.start_script(STUDY, "--report=../report") as run:
        check_finish(person, run)
    assert json.loads((person.home / "report").read_text())["executed"] == 9


@pytest.mark.parametrize("fault", ["lost node", "paused node", "killed branch"])
def test_jobs_outlive(fault, root, ann, bob):
    with root.running("--nodes=3", "--slots=3"):
        root.admit(ann), root.admit(bob)
        with ann.start_script(STUDY) as anns, bob.start_script(STUDY) as bobs:
            wait_halfway(anns, bobs)
            node = max(root.nodes(), key=lambda node: node["busy_cores"])
            branch = branch_of(node, ann)
            if fault == "lost node":
                lose(node)
            elif fault == "paused node":
                os.kill(node["pid"], signal.SIGSTOP)
            else:
                branch.kill()
            check_finish(ann, anns), check_finish(bob, bobs)
        if fault == "paused node":
            os.kill(node["pid"], signal.SIGCONT)

        def is_idle():
            return not any(n["busy_cores"] or n["jobs"] for n in root.nodes() if n["ready"])

        wait_until(is_idle, "the cores and disks to be free")


def test_accounts_and_the_owner_together_get_no_more_cores_than_there_are(folder, root, ann, bob):
    source = f"""
        import os, time, tessel

        @tessel.task
        def count(number):
            os.mkdir(own := f"{{board}}/running-{{os.getpid()}}")
            time.sleep(0.1)
            running = sum(name.startswith("running") for name in os.listdir(board))
            os.rmdir(own)
            return running

        board = tessel.untracked("{folder}/board")
        os.mkdir(f"{{board}}/{{os.getuid()}}")
        tessel.sync(count(0))
        while sum(name.isdigit() for name in os.listdir(board)) < 3:
            time.sleep(0.02)
        print(max(tessel.sync([count(number) for number in range(15)])))
    """
    (folder / "board").mkdir()
    (folder / "board").chmod(0o777)
    with root.running("--nodes=2", "--slots=1"):
        root.admit(ann), root.admit(bob)
        with ann.start_script(source) as a, bob.start_script(source) as b:
            most = int(root.run_script(source))
            assert (a.wait(), b.wait()) == (0, 0), (str(a), str(b))
            assert max(most, int(a.stdout), int(b.stdout)) == 2


def test_a_stopped_job_gets_its_copies_back_even_while_its_account_is_revoked(root, ann):
    with root.running("--nodes=2", "--slots=2"):
        root.admit(ann)
        with ann.start_script(STUDY) as run:
            wait_halfway(run)
            root.tessel("revoke", ann.uid)
            assert run.wait() == 1
        root.tessel("down")
        root.tessel("up", "--nodes=4")
        first, second, *_ = root.nodes()
        for node in first, second:
            lose(node)
            wait_until(lambda: root.jobs()[0]["stored_bytes"], "the branches to name the job")
            root.tessel("drain", node["name"])
        packs = list(root.cluster.glob("data/node[23]/accounts/*/packs-1/*/*"))
        assert {path.stat().st_uid for path in packs} == {ann.uid}
        root.admit(ann)
        check_resume(ann)


def test_a_node_is_not_drained_of_data_that_it_cannot_open(root):
    with root.running("--nodes=3", "--slots=1"):
        root.tessel("down")
        (root.cluster / "data/node0/accounts/0123abcd/packs-1").mkdir(parents=True)
        root.tessel("up")
        assert "0123abcd may hold jobs' data" in root.refusal("drain", "node0")


@pytest.mark.usefixtures("sshd")
def test_over_ssh_an_account_needs_nothing_of_the_clusters_directory(folder, root, ann):
    (root.work / "hosts").write_text("ash\nelm\n")
    with root.running("--hosts=hosts", "--slots=2", "--heads=1", f"--data={folder}/tmp"):
        root.admit(ann)
        with ann.start_script(STUDY) as run:
            check_finish(ann, run)
        assert not root.cluster.stat().st_mode & 0o077


def test_three_heads_all_know_of_an_admission_and_its_end(etcd, root, ann):
    with root.running("--nodes=2", "--slots=2", "--heads=3"):
        root.admit(ann)
        with ann.start_script(STUDY) as run:
            wait_halfway(run)
            os.kill(json.loads(root.tessel("status", "--json"))["heads"][0]["pid"], signal.SIGKILL)
            check_finish(ann, run)
        root.tessel("revoke", ann.uid)
        root.tessel("up")
        wait_until(
            lambda: ann.refusal("jobs").count("has been revoked") == 3, "each head to refuse"
        )


@pytest.mark.usefixtures("slurm")
def test_under_slurm_credentials_and_jobs_outlast_a_node_and_an_allocation(folder, root, ann, bob):
    def allocate(machines):
        log = root.work / f"{machines}.log"
        script = f"{root.python} -m tessel up --slurm --local {folder}/local; sleep 600"
        shape = f"--nodes={machines}", "--ntasks-per-node=3", "--mem=1000", f"--output={log}"
        with root.start_program("sbatch", "--parsable", *shape, f"--wrap={script}") as sbatch:
            assert sbatch.wait() == 0, str(sbatch)
            assert "is ready" in wait_until(lambda: log.exists() and log.read_text(), "the job")

    def end_allocations():
        slurm_says("scancel", "--user=root")
        wait_until(lambda: not slurm_says("squeue", "-h"), "the job to end")

    root.cluster = Path(folder, "basin")
    try:
        allocate(3)
        root.admit(ann), root.admit(bob)
        with ann.start_script(STUDY) as anns, bob.start_script(STUDY) as bobs:
            wait_halfway(anns, bobs)
            os.kill(root.nodes()[2]["pid"], signal.SIGKILL)
            check_finish(ann, anns)
            end_allocations()
        allocate(2)
        check_resume(bob)
    finally:
        end_allocations()
