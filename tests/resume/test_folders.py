"""A job belongs to its working directory."""

import json
import shutil

import pytest

from tests.support.commands import Command, tessel
from tests.support.releases import CURRENT, REDO, Installation, build_release
from tests.support.scripts import EMBEDDED, Runner, write_files

MEMBERS = """
    import os, sys, time
    from tessel import WriteFile, sync, task

    @task
    def member():
        os.write(2, b"<ran>")
        return open("co2.txt").read()

    @task
    def save(path: WriteFile):
        open(path, "w").close()

    print(sync(member()), flush=True)
    if "saves" in sys.argv:
        save("saved")
        sync("saved")
    orders = sys.stdin.read()
    while orders == "wait" and not os.path.exists("../go"):
        time.sleep(0.02)
    if orders == "stop":
        os._exit(9)
"""


@pytest.fixture
def root(tmp_path):
    write_files(tmp_path, {"run.py": MEMBERS, "a/co2.txt": "280", "b/co2.txt": "560"})
    return tmp_path


@pytest.fixture(params=["cluster", "embedded"])
def runner(request, cluster):
    return cluster.runner if request.param == "cluster" else EMBEDDED


@pytest.fixture(params=["by command", "by name"])
def options(request, tmp_path):
    return ["--job", tmp_path.name] if request.param == "by name" else []


def result(runner, folder, orders="", script="../run.py", **how):
    """Return what a run printed, and whether its task ran."""
    outcome = runner.run(folder, script, stdin=orders, **how)
    assert outcome.status == (9 if orders == "stop" else 0), str(outcome)
    return outcome.stdout.strip(), "<ran>" in outcome.stderr


def test_each_folder_resumes_its_own_job(runner, options, root):
    assert result(runner, root / "a", "stop", options=options) == ("280", True)
    assert result(runner, root / "b", "stop", options=options) == ("560", True)
    assert result(runner, root / "b", options=[*options, "--fresh"]) == ("560", True)
    assert result(runner, root / "a", options=options) == ("280", False)


def test_two_folders_at_once(runner, options, root):
    with runner.start(root / "a", "../run.py", stdin="wait", options=options) as first:
        first.wait_for(lambda: first.stdout, "its result")
        assert result(runner, root / "b", options=options) == ("560", True)
        (root / "go").touch()
        assert (first.wait(), first.stdout) == (0, "280\n"), str(first)


def test_a_folder_made_in_place_of_a_removed_one_is_another(runner, options, root):
    result(runner, root / "a", "stop", options=options)
    shutil.rmtree(root / "a")
    write_files(root, {"c/co2.txt": "840"})
    assert result(runner, root / "c", options=options) == ("840", True)


def test_a_job_can_be_brought_to_another_folder(runner, options, root):
    result(runner, root / "a", "stop", options=options)
    shutil.copytree(root / "a", root / "copy")
    refused = runner.run(root / "copy", "../run.py", options=[*options, "--moved-from", "../b"])
    assert "has no unfinished job in" in refused.stderr, str(refused)
    moving = [*options, "--moved-from", "../a"]
    assert result(runner, root / "copy", "stop", options=moving) == ("280", False)
    (root / "a/co2.txt").write_text("140")
    assert result(runner, root / "a", options=options) == ("140", True)
    assert result(runner, root / "copy", options=options) == ("280", False)


def test_commands_show_and_prefer_the_folder(cluster, root):
    def folders():
        jobs = json.loads(tessel("status", "--cluster", cluster.folder, "--json"))["jobs"]
        return sorted(job["folder"] for job in jobs if job["name"] == root.name)

    for name in "ab":
        result(cluster.runner, root / name, "stop", options=["--job", root.name])
    assert folders() == [str(root / "a"), str(root / "b")]
    words = [cluster.runner.words[0], "discard", root.name, "--cluster", cluster.folder]
    with Command(words, folder=root / "b") as discard:
        assert discard.wait() == 0, str(discard)
    assert folders() == [str(root / "a")]


@pytest.fixture(scope="module")
def earlier(tmp_path_factory):
    return build_release("0.2.0", tmp_path_factory.mktemp("release"))


@pytest.mark.parametrize("named", [False, True], ids=["embedded", "cluster"])
def test_jobs_of_the_last_release_resume_in_their_own_folders(named, earlier, root):
    installation = Installation(root / "environment")
    command = (*installation.runner.words, "-m", "tessel")
    where = ("--cluster", str(root / "cluster")) if named else ()
    runner = Runner((*command, "run", *where), {"TESSEL_SLOTS": "2"})

    def redone(*words, options=()):
        assert (
            "--old-results"
            in runner.run(root / "a", "../run.py", options=options, args=words).stderr
        )
        return result(runner, root / "a", args=words, options=options, env=REDO)

    def manage(*words):
        if named:
            with Command([*command, *words, *where]) as running:
                assert running.wait() == 0, str(running)

    try:
        installation.install(earlier)
        manage("up", "--nodes", "2", "--slots", "1")
        result(runner, root / "a", "stop", args=["saves"])
        result(runner, root / "a", "stop")
        manage("down")
        installation.install(CURRENT)
        manage("up")
        assert result(runner, root / "b", args=["saves"]) == ("560", True)
        assert redone("saves") == ("280", True)
        # This one changed no file, so nothing says where it ran.
        other = runner.run(root / "b", "../run.py")
        assert (other.stdout, "--moved-from ." in other.stderr) == ("560\n", True), str(other)
        assert redone(options=["--moved-from", "."]) == ("280", True)
    finally:
        manage("down")


SETTINGS = """
    import os, sys
    from tessel import ReadDir, WriteDir, sync, task

    @task
    def set_up(folder: WriteDir):
        os.makedirs(folder, exist_ok=True)

    @task
    def model(folder: ReadDir):
        os.write(2, b"<ran>")
        return open(f"{folder}/settings").read()

    set_up("run")
    with open("run/settings", "w") as file:
        file.write("280")
    print(sync(model("run")), flush=True)
    if sys.stdin.read() == "stop":
        os._exit(9)
"""


def test_a_write_in_a_pending_folder_is_skipped_after_a_move(cluster, root):
    write_files(root, {"run.py": SETTINGS})
    options = ["--job", root.name]
    assert result(cluster.runner, root / "a", "stop", options=options) == ("280", True)
    options += ["--moved-from", root / "a"]
    outcome = cluster.runner.run(root / "b", "../run.py", stdin="", options=options)
    assert (outcome.status, outcome.stdout) == (0, "280\n")
    assert "<ran>" not in outcome.stderr
    assert "no done call" not in outcome.stderr
