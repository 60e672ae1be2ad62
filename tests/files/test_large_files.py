"""Large inputs and outputs go between the nodes and the user's folder, and nowhere else."""

import os
import signal
import subprocess
import time
from contextlib import contextmanager

import pytest

from tests.support.clusters import Cluster, running_cluster
from tests.support.commands import TESSEL, wait_until
from tests.support.scripts import ORACLE, SCRIPT, assert_same, run_with_oracle, write_files

MB = 2**20
PRELUDE = """
import hashlib, os, shutil, time
from pathlib import Path
from tessel import *
try:
    from tessel.paths import snapshots
    snapshots._COPIED_BEFORE_LENDING_BYTES = 0
except ImportError:
    pass

untracked("../hold"), untracked("../late")

def hold(name="../hold"):
    while os.path.exists(name):
        time.sleep(0.01)

def content(number):
    return bytes([number + 1]) * (2 * 2**20 + number)

@task
def write(path: WriteFile, number):
    Path(path).write_bytes(content(number))

@task
def digest(path: ReadFile, after=None):
    return hashlib.md5(Path(path).read_bytes()).hexdigest()

@task
def slow():
    hold("../late")
"""
OUTPUTS = """
@task
def odd(folder: WriteDir, sparse: WriteFile):
    os.mkdir(folder)
    Path(folder, "a").write_bytes(content(1))
    os.chmod(Path(folder, "a"), 0o440)
    os.symlink("a", Path(folder, "link"))
    with open(sparse, "wb") as file:
        file.seek(8 * 2**20)
        file.write(b"end")

os.umask(0o027)
for number in range(4):
    write(f"out{number}", number)
odd("folder", os.fsdecode(b"sparse\\xff"))
"""
INPUTS = """
for number in range(4):
    Path(f"in{number}").write_bytes(content(number))
print([digest(f"in{number}") for number in range(4)])
"""


@contextmanager
def cluster_apart(tmp_path, mounting):
    """The nodes have mounts of their own, where `mounting` has changed what is at `$0`."""
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode:
        pytest.skip("needs mount namespaces")
    (users := tmp_path / "users").mkdir()
    tmp_path.chmod(0o1700)  # As on /tmp. Outputs are staged in the undo store, which lies below.
    cluster = Cluster(tmp_path / "cluster", 2, 2)
    up = TESSEL, "up", "--cluster", cluster.folder, "--nodes", "2", "--slots", "2"
    try:
        subprocess.run(
            ["unshare", "--mount", "sh", "-ec", f'{mounting}; "$@"', users, *up], check=True
        )
        yield cluster, users
    finally:
        cluster.down()


def test_nothing_passes_through_the_script_on_a_shared_file_system(cluster, tmp_path):
    expected, actual = run_with_oracle(
        cluster.runner, tmp_path, {SCRIPT: PRELUDE + OUTPUTS + INPUTS}
    )
    assert_same(expected, actual)
    assert actual.report["script_file_bytes"] == 0
    assert actual.report["script_hashed_bytes"] // MB == 8


@pytest.mark.parametrize(
    "mounting",
    [
        'mount -t tmpfs none "$0"',
        'mount --bind -o ro "$0" "$0"',
        'cd "$0/.."; mkdir up w; mount -t overlay none -o "lowerdir=$0,upperdir=up,workdir=w" "$0"',
    ],
    ids=["another disk", "read-only", "an overlay"],
)
def test_files_are_streamed_where_nodes_only_seem_to_share_it(mounting, tmp_path):
    with cluster_apart(tmp_path, mounting) as (cluster, users):
        files, home = {SCRIPT: PRELUDE + OUTPUTS + INPUTS}, {"TESSEL_HOME": str(users / "home")}
        expected, actual = run_with_oracle(cluster.runner, users, files, env=home)
    assert_same(expected, actual)
    assert actual.report["script_file_bytes"] > 18 * MB
    assert os.stat(users / os.fsdecode(b"work/sparse\xff")).st_blocks * 512 < MB
    assert not list(users.rglob(".tessel-*"))


def test_files_take_the_group_of_their_folder(cluster, tmp_path):
    groups = [12345] if os.geteuid() == 0 else set(os.getgroups()) - {os.getegid()}
    write_files(tmp_path, {SCRIPT: PRELUDE + "write('group/a', 0), write('b', 1)"})
    (tmp_path / "group").mkdir()
    os.chown(tmp_path / "group", -1, group := next(iter(groups), os.getegid()))
    os.chmod(tmp_path / "group", 0o2755)
    assert cluster.runner.run(tmp_path).report["script_file_bytes"] == 0
    assert [os.stat(tmp_path / name).st_gid for name in ("group/a", "b")] == [group, os.getegid()]


@pytest.mark.parametrize(
    "change",
    [
        "Path('data/in').write_bytes(content(1))",
        "os.remove('data/in')",
        "os.rename('data', 'other')",
        "write('data/in', 2)",
        "write('data/in', 2); sync('data/in')",
    ],
)
def test_a_task_gets_a_lent_input_as_it_was_at_the_call(change, cluster, tmp_path):
    lines = f"""
os.mkdir("data")
Path("data/in").write_bytes(content(0))
if "oracle" not in os.environ.get("PYTHONPATH", ""):
    Path("../late").touch()
first = digest("data/in", slow())
{change}
Path("../late").unlink(missing_ok=True)
print(first)
"""
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: PRELUDE + lines})
    assert_same(expected, actual)
    assert actual.report["script_hashed_bytes"] == 2 * MB


def test_a_lent_input_that_another_program_changes_stops_the_job(cluster, tmp_path):
    lines = "result = digest('in', slow())\nPath('called').touch()\nprint(result)"
    write_files(work := tmp_path / "work", {SCRIPT: PRELUDE + lines, "in": b"a" * 2 * MB})
    (tmp_path / "late").touch()
    with cluster.runner.start(work) as running:
        running.wait_for((work / "called").exists, "the call")
        (work / "in").write_bytes(b"b" * 2 * MB)
        (tmp_path / "late").unlink()
        outcome = running.finish()
    assert outcome.status != 0 and not outcome.stdout
    assert "/in has changed since a call took it" in outcome.stderr


def test_published_files_stay_on_the_nodes_whatever_becomes_of_them(tmp_path):
    lines = """
for number in range(10):
    write(f"out{number}", number)
barrier()
time.sleep(1)  # For the master to look at its loans.
for number in range(10):
    with open(f"out{number}", "ab") as file:
        file.write(b"a note")
if input():
    raise KeyboardInterrupt
"""
    write_files(work := tmp_path / "work", {SCRIPT: PRELUDE + lines})
    with running_cluster(tmp_path / "cluster", options=("--store-size", "60MB")) as cluster:
        assert cluster.runner.run(work, stdin="stop").status == 130
        (work / "out3").unlink()
        actual = cluster.runner.run(work, stdin="\n")
    write_files(tmp_path / "expected", {SCRIPT: PRELUDE + lines})
    assert_same(ORACLE.run(tmp_path / "expected", stdin="\n"), actual)
    assert actual.report["executed"] == 0 and "runs again" not in actual.stderr, str(actual)


def test_published_files_stay_on_nodes_that_fall_silent_for_a_while(tmp_path):
    write_files(
        tmp_path, {"hold": "", f"work/{SCRIPT}": PRELUDE + 'write("a", 1); sync("a"); hold()'}
    )
    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        nodes = cluster.status()["nodes"]
        with cluster.runner.start(tmp_path / "work") as running:
            running.wait_for((tmp_path / "work/a").exists, "the file")
            for node in nodes:
                os.kill(node["pid"], signal.SIGSTOP)
            wait_until(lambda: not any(n["alive"] for n in cluster.status()["nodes"]), "silence")
            time.sleep(2)  # For the master to look at its loans, with no node in reach.
            for node in nodes:
                os.kill(node["pid"], signal.SIGCONT)
            running.kill()
        (tmp_path / "work/a").unlink()
        (tmp_path / "hold").unlink()
        assert cluster.runner.run(tmp_path / "work").report["skipped"] == 1
        assert (tmp_path / "work/a").stat().st_size == 2 * MB + 1


@pytest.mark.parametrize("between", ["", 'sync("often")'])
def test_a_file_that_several_calls_write_stays_in_the_stores(between, tmp_path):
    lines = f"""
write("often", 1)
{between}
write("often", 2)
for number in range(20):
    write(f"once{{number}}", number)
barrier()
if input():
    time.sleep(1)  # For the master to look at its loans.
    os._exit(9)
"""
    write_files(work := tmp_path / "work", {SCRIPT: PRELUDE + lines})
    with running_cluster(tmp_path / "cluster", options=("--store-size", "100MB")) as cluster:
        assert cluster.runner.run(work, stdin="die").status == 9
        assert cluster.runner.run(work, stdin="\n").report["executed"] == 0
