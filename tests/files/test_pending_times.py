"""Which calls run again for the time of a pending file."""

import pytest

from tests.files.test_second_runs import FAIL, Study
from tests.promises.snippets import run
from tests.support.scripts import EMBEDDED, write_files

LIBRARY = {
    "reader.py": "import os\ndef load(path):\n    return os.path.getmtime(path) and 1990\n",
    "reader-1.dist-info/RECORD": "reader.py,,\n",
    "reader-1.dist-info/METADATA": "Name: reader\nVersion: 1\n",
}


@pytest.mark.parametrize(
    ("deed", "runs"),
    [
        ("os.stat(path).st_size, os.stat(path)[6], os.path.getsize(path)", 1),
        ("shutil.copy2(path, copy)", 1),
        ("subprocess.run(['cp', '-p', path, copy], check=True)", 1),
        ("reader.load(path)", 1),
        ("os.path.getmtime(path)", 2),
    ],
)
def test_only_a_call_that_asks_for_the_time_itself_runs_again(tmp_path, deed, runs):
    write_files(tmp_path, LIBRARY)
    body = f"""
        import reader, shutil, subprocess
        from pathlib import Path

        @task
        def write(path: tessel.WriteFile, log):
            while not os.path.exists(log):
                time.sleep(0.01)
            Path(path).write_text("1990")

        @task
        def use(path: tessel.ReadFile, copy: tessel.WriteFile, log):
            Path(copy).touch()
            {deed}
            with open(log, "a") as file:
                file.write(path)
            while len(set(Path(log).read_text())) < 2:  # So the two must run at once.
                time.sleep(0.01)

        log = tessel.untracked(os.path.abspath("log"))
        for member in "ab":
            write(member, log), use(member, member + ".copy", log)
        Path(log).touch()
    """
    outcome = run(EMBEDDED, tmp_path, body)
    assert outcome.status == 0, str(outcome)
    assert sorted((tmp_path / "log").read_text()) == sorted("ab" * runs)


def test_a_task_and_the_script_agree_after_a_resume(tmp_path):
    lines = """
write("restart")
seen = task(date)("restart")
print(seen == date("restart"))
"""
    lines = "def date(path: ReadFile):\n    return os.path.getmtime(path)" + lines
    study = Study(EMBEDDED, tmp_path)
    assert study.run(lines + FAIL, status=1).stdout == "True\n"
    assert study.run(lines).stdout == "True\n"


@pytest.mark.parametrize("between", ["pass", "int(done)"])
def test_a_tasks_program_sees_the_times_that_the_script_will(tmp_path, between):
    body = f"""
        import subprocess
        from pathlib import Path

        @task
        def write(old: tessel.ReadFile, new: tessel.WriteFile, folder: tessel.WriteDir):
            os.mkdir(folder)
            for path in (folder + "/a", new, folder + "/b"):
                Path(path).write_text(Path(old).read_text())
            return 1

        def date(path: tessel.ReadFile, folder: tessel.ReadDir):
            return subprocess.check_output(["stat", "-c%y", path, folder + "/a", folder + "/b"])

        Path("r0").write_text("1990")
        seen = []
        for year in (1, 2, 3):
            done = write(f"r{{year - 1}}", f"r{{year}}", f"d{{year}}")
            {between}
            seen.append(task(date)(f"r{{year}}", f"d{{year}}"))
        print([each == date(f"r{{year}}", f"d{{year}}") for year, each in enumerate(seen, 1)])
    """
    outcome = run(EMBEDDED, tmp_path, body)
    assert outcome.stdout == "[True, True, True]\n", str(outcome)


def test_a_librarys_look_at_a_synced_outputs_time_reruns_no_done_task(tmp_path):
    lines = """
import reader
@task
def load(path: ReadFile):
    return reader.load(path), os.urandom(8)
write("restart")
barrier()
print(load("restart"))
"""
    study = Study(EMBEDDED, tmp_path)
    write_files(study.work, LIBRARY)
    assert study.run(lines + FAIL, status=1).stdout == study.run(lines).stdout != ""
