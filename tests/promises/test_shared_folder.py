"""The script's machine is lost, and the job resumes on another that shares its folder."""

import shutil
import tempfile
from pathlib import Path

import pytest

from tests.support.scripts import write_files
from tests.support.stores import stores_of

SCRIPT = """
    import os, signal, sys
    from pathlib import Path
    import tessel

    @tessel.task
    def save(folder: tessel.WriteDir):
        os.makedirs(folder, exist_ok=True)
        Path(folder, "drawn").write_text(os.urandom(8).hex())

    @tessel.task
    def load(folder: tessel.ReadDir):
        return Path(folder, "drawn").read_text()

    save(sys.argv[1])
    print(tessel.sync(load(sys.argv[1])), flush=True)
    tessel.sync(sys.argv[1])
    orders = sys.stdin.read()
    if "added" in orders:
        Path(sys.argv[1], "README").write_text("by the script")
    if orders:
        os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.parametrize("since", ["nothing", "the script added to it", "moved"])
@pytest.mark.parametrize("path", ["folder", "new/folder"])
def test_a_published_folder_is_still_the_jobs_own(path, since, cluster, tmp_path):
    work, homes = tmp_path / "work", [tmp_path / "one", tmp_path / "two"]
    write_files(work, {"script.py": SCRIPT})
    how = {"args": [path], "options": ["--job", tmp_path.name]}
    lost = cluster.runner.run(work, **how, env={"TESSEL_HOME": str(homes[0])}, stdin=since)
    shutil.rmtree(homes[0], ignore_errors=True)
    if since == "moved":
        work = work.rename(tmp_path / "moved")
    resumed = cluster.runner.run(work, **how, env={"TESSEL_HOME": str(homes[1])})
    assert (resumed.status, resumed.stdout) == (0, lost.stdout), str(resumed)


UPDATING = """
    import os, signal, sys
    import psutil
    import tessel

    @tessel.task
    def extend(path: tessel.ReadWriteFile):
        with open(path, "a") as file:
            file.write("more ")

    def lose_the_machine():
        for child in psutil.Process().children():
            child.kill()
        os.kill(os.getpid(), signal.SIGKILL)

    moment = sys.stdin.read()
    extend("notes.txt")
    if moment == "first pending":
        lose_the_machine()
    tessel.sync("notes.txt")
    if moment == "published":
        lose_the_machine()
    extend("notes.txt")
    if moment == "second pending":
        lose_the_machine()
"""


@pytest.fixture
def shared():
    """A folder on another file system than TESSEL_HOME."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.mark.parametrize("moment", ["first pending", "published", "second pending"])
def test_an_updated_input_is_restored(moment, shared, cluster, tmp_path):
    env = {"TESSEL_HOME": str(tmp_path / "home")}
    write_files(shared, {"script.py": UPDATING, "notes.txt": "first "})
    cluster.runner.run(shared, env=env, stdin=moment)
    stores = stores_of(shared)
    shutil.rmtree(tmp_path / "home")
    resumed = cluster.runner.run(shared, env=env)
    assert resumed.status == 0, str(resumed)
    assert (shared / "notes.txt").read_text() == "first more more "
    assert stores and all(store.is_relative_to("/dev/shm") for store in stores)
    assert not any(store.exists() for store in stores)


def test_a_placeholder_in_a_folder_that_a_task_reads_is_put_back(shared, cluster, tmp_path):
    env = {"TESSEL_HOME": str(tmp_path / "home")}
    script = UPDATING.replace("notes.txt", "data/notes.txt").replace(
        "    moment = sys.stdin.read()\n",
        """    @tessel.task
    def look(folder: tessel.ReadDir):
        return open(f"{folder}/notes.txt").read()

    print(tessel.sync(look("data")))
    moment = sys.stdin.read()
""",
    )
    write_files(shared, {"script.py": script, "data/notes.txt": "first "})
    cluster.runner.run(shared, env=env, stdin="first pending")
    shutil.rmtree(tmp_path / "home")
    resumed = cluster.runner.run(shared, env=env)
    assert (resumed.status, resumed.stdout) == (0, "first \n"), str(resumed)


def test_compiled_code_that_reads_an_input_first_finds_the_original(cluster, tmp_path):
    first = """    import ctypes
    libc, text = ctypes.CDLL(None), ctypes.create_string_buffer(99)
    libc.read(libc.open(b"notes" + b".txt", 0), text, 99)
    print(text.value, flush=True)
    moment = """
    work = tmp_path / "work"
    write_files(work, {"script.py": UPDATING.replace("    moment = ", first), "notes.txt": "first"})
    for home, moment in ("one", "published"), ("two", ""):
        outcome = cluster.runner.run(work, env={"TESSEL_HOME": str(tmp_path / home)}, stdin=moment)
    assert (outcome.status, outcome.stdout) == (0, "b'first'\n"), str(outcome)
