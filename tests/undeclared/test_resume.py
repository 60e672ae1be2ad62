"""What a task read counts in a resume, and what it wrote is written again."""

import os
import shutil
import subprocess
from collections import Counter

import pytest

from tests.resume.jobs import Job
from tests.support.scripts import SCRIPT, write_files

STUDY = """
    import os, subprocess
    from pathlib import Path
    from control import pause, ran
    from tessel import *

    @task
    def simulate(member):
        ran("simulate")
        os.mkdir(folder := f"run{member}")
        text = subprocess.check_output(["sh", "model.sh", str(member)])
        Path(folder, "out").write_bytes(text * 400_000)
        with open("log", "a") as log:
            print(member, file=log)
        return folder

    @task
    def analyse(folder):
        ran("analyse")
        return Path(folder, "out").read_text()[:8], os.path.exists("mask"), os.listdir("obs")

    @task
    def count():
        ran("count")
        Path("count").write_text(Path("count").read_text() + "+")

    found = [analyse(simulate(member)) for member in range(3)]
    count()
    barrier()
    pause()
    print(found)
"""
FILES = {SCRIPT: STUDY, "model.sh": "echo old $1", "log": "log\n", "count": "", "obs/a": ""}


@pytest.fixture
def job(cluster, tmp_path):
    job = Job(tmp_path, cluster.runner, FILES)
    job.stop_part_way()
    return job


def test_nothing_runs_again_and_no_write_is_made_twice(job):
    job.write({"model.sh": FILES["model.sh"]})  # The same bytes, with a new time.
    outcome, ran = job.finish()
    assert not ran, outcome.stderr


def test_outputs_that_were_removed_come_back(job):
    for member in range(3):
        shutil.rmtree(job.folder / f"run{member}", ignore_errors=True)
    outcome, ran = job.finish()
    assert not ran, outcome.stderr


def test_rebuilt_program_runs_its_tasks_and_their_readers_again(job):
    job.write({"model.sh": "echo new $1"})
    outcome, ran = job.finish()
    assert ran.keys() == {"simulate", "analyse"}, outcome.stderr
    assert "model.sh, which has changed" in outcome.stderr


@pytest.mark.parametrize("change", ["mask", "obs/b"])
def test_new_file_runs_those_that_looked_for_it_again(change, job):
    os.remove(job.folder / "obs/a") if change == "obs/b" else None
    job.files.pop("obs/a") if change == "obs/b" else None
    job.write({change: ""})
    outcome, ran = job.finish()
    assert ran == Counter(analyse=3), outcome.stderr


def test_results_from_before_a_change_stay_withdrawn(job):
    job.write({"model.sh": "echo new $1"})
    job.stop_part_way()
    outcome, ran = job.finish()
    assert not ran, outcome.stderr


TRIES_A_PROGRAM = """
    import os, subprocess
    from control import pause, ran
    from tessel import *

    @task
    def asks():
        ran("asks")
        return os.access("model.sh", os.X_OK)

    @task
    def tries():
        ran("tries")
        try:
            return subprocess.call(["./model.sh"])
        except PermissionError:
            return "refused"

    @task
    def reads():
        ran("reads")
        return f"{os.fstat(os.open('model.sh', os.O_RDONLY)).st_mode:o}"[-3:]

    print(sync([asks(), tries(), reads()]))
    pause()
"""


@pytest.mark.parametrize(
    ("mode", "printed"),
    [(0o755, "[True, 0, '755']"), (0o464, "[False, 'refused', '464']")],
)
def test_new_permissions_run_a_files_users_again(mode, printed, cluster, tmp_path):
    job = Job(tmp_path, cluster.runner, {SCRIPT: TRIES_A_PROGRAM, "model.sh": "#!/bin/sh"})
    job.stop_part_way()
    (job.folder / "model.sh").chmod(mode)
    outcome, ran = job.run()
    assert (outcome.stdout.strip(), set(ran)) == (printed, {"asks", "tries", "reads"}), str(outcome)


def test_the_scripts_own_chmod_runs_nothing_again(cluster, tmp_path):
    source = TRIES_A_PROGRAM.replace("tries(), ", "").replace(
        "    pause()", '    os.chmod("model.sh", os.stat("model.sh").st_mode | 0o111); pause()'
    )
    job = Job(tmp_path, cluster.runner, {SCRIPT: source, "model.sh": "#!/bin/sh"})
    job.stop_part_way()
    assert not job.finish()[1]


NEVER_STORED = """
    from pathlib import Path
    from control import pause
    from tessel import *

    @task
    def simulate(member):
        return [float(open("forcing").read())] * 2000

    @task
    def is_sound(field):
        return min(field) > 0

    Path("forcing").write_text("1")
    fields, checks = [], []
    for member in range(1000):  # Enough for their line to be trusted.
        checks.append(is_sound(field := simulate(member)))
        # fields.append(field)
    assert all(sync(checks))
    Path("forcing").write_text("5")
    pause()
    # print(sync(task(max)(fields[900])))
"""


@pytest.mark.parametrize(
    ("reading", "change"),
    [
        ('open("forcing").read()', 'Path("forcing").write_text("5")'),
        ('os.path.exists("forcing") or 5', 'Path("forcing").unlink()'),
        ('len(os.listdir("obs"))', 'Path("obs/b").touch()'),
    ],
    ids=["rewritten", "gone", "listed"],
)
def test_a_result_that_was_never_stored_is_not_remade_from_a_changed_file(
    reading, change, cluster, tmp_path
):
    job = Job(tmp_path, cluster.runner, {SCRIPT: "\n    import os" + NEVER_STORED, "obs/a": ""})
    job.edit(SCRIPT, 'open("forcing").read()', reading)
    job.edit(SCRIPT, 'Path("forcing").write_text("5")', change)
    job.stop_part_way()
    job.edit(SCRIPT, "    # fields", "    fields")
    job.edit(SCRIPT, "    # print", "    print")
    outcome, _ = job.run()
    if outcome.status and "Run the same command again" in outcome.stderr:
        assert (outcome.status, outcome.stdout) == (1, ""), str(outcome)
        outcome, _ = job.run()
    assert (outcome.status, outcome.stdout) == (0, "1.0\n"), str(outcome)


KEEPS_A_RANDOM_OUTPUT = """
import subprocess
from tessel import WriteFile, task

@task
def run(out: WriteFile):
    subprocess.run(["perl", "model.pl", out], check=True)

for _ in range(4):
    run("out")
print(open("out").read().count("first"))
"""


def test_a_resume_keeps_the_random_output_that_a_program_would_not_replace(cluster, tmp_path):
    model = 'exit if -e $ARGV[0]; open F, ">", $ARGV[0]; print F "first", rand'
    write_files(tmp_path, {SCRIPT: KEEPS_A_RANDOM_OUTPUT, "model.pl": model})
    if (outcome := cluster.runner.run(tmp_path)).status:
        assert "Run the same command again" in outcome.stderr, str(outcome)
        outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == "1\n", str(outcome)


UNCHANGED_INPUTS = """
    import glob, os, time
    from pathlib import Path
    from control import pause, ran
    from tessel import *

    @task
    def simulate():
        ran("simulate")
        return open("forcing").read(3)

    @task
    def search():
        ran("search")
        names = glob.glob("obs/*.csv")
        time.sleep(0.05)  # A tick of the disk's clock.
        Path(untracked("obs/progress")).touch()
        return names

    print(sync([simulate(), search()]))
    Path("forcing").write_text("new")
    pause()
"""


def test_times_that_the_job_itself_has_moved_revoke_nothing(cluster, tmp_path):
    files = {SCRIPT: UNCHANGED_INPUTS, "forcing": "old" * 2**19, "obs/a.csv": ""}
    job = Job(tmp_path, cluster.runner, files)
    os.utime(job.folder / "forcing", (86400, 86400))
    job.stop_part_way()
    outcome, ran = job.finish()
    assert not ran, outcome.stderr


MADE_IN_EACH_RUN = """
    import os, tempfile
    from pathlib import Path
    from control import pause, ran
    from tessel import *

    @task
    def make():
        Path("large").write_bytes(b"1" * 65 * 2**20)

    @task
    def read(out: WriteFile):
        ran("read")
        Path(out).write_text(open("large").read(3))

    sync(make())
    with tempfile.TemporaryDirectory() as folder:
        sync(read(f"{folder}/out"))
    os.remove("large")
    pause()
"""


def test_large_files_and_temporary_folders_that_each_run_makes_revoke_nothing(cluster, tmp_path):
    job = Job(tmp_path, cluster.runner, {SCRIPT: MADE_IN_EACH_RUN})
    job.stop_part_way()
    outcome, ran = job.finish()
    assert not ran, outcome.stderr


LINKED = """
    import os
    from control import pause
    from tessel import *

    sync(task(lambda: os.system("LD_LIBRARY_PATH=own:site ./model"))())
    pause()
"""
LIBRARY = "#include <stdio.h>\nint main(void) { return puts(NAME) < 0; }"


def test_a_library_that_comes_earlier_on_the_path_runs_its_users_again(cluster, tmp_path):
    job = Job(tmp_path, cluster.runner, {SCRIPT: LINKED, "m.c": LIBRARY})
    build = """mkdir {0} && cc -shared -fPIC '-DNAME="{0}"' m.c -o {0}/libm0.so"""
    first = build.format("site") + " && cc -o model -Lsite -lm0"
    subprocess.run(first, shell=True, cwd=job.folder, check=True)
    job.stop_part_way()
    subprocess.run(build.format("own"), shell=True, cwd=job.folder, check=True)
    outcome, _ = job.run()
    assert outcome.stdout == "own\n", str(outcome)


UPDATERS = """
    import os, sys, time, tessel

    @tessel.task
    def mark(path, year):
        if year:
            time.sleep(0.5)  # If all is well, the script waits for this call.
        os.pwrite(file := os.open(path, os.O_RDWR | os.O_CREAT), b"x", year)
        os.close(file)

    path = "years"
    tessel.sync(mark(path, 0))
    assert not sys.stdin.read()
    mark(path, 1)
    print(open(path).read())
"""


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_read_waits_though_the_files_first_writer_has_retired(is_resumed, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: UPDATERS} | ({} if is_resumed else {"years": ".."}))
    if is_resumed:
        assert cluster.runner.run(tmp_path, stdin="stop").status == 1
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "xx\n"), str(outcome)


HANDED_ON = """
    import os, subprocess, time
    from pathlib import Path
    from control import pause, ran
    from tessel import *

    @task
    def slow(flag, script):
        while os.getpid() != script and not os.path.exists(flag):
            time.sleep(0.01)

    @task
    def simulate():
        Path("out").write_text("1990")
        return "out"

    @task
    def analyse(_, flag):
        ran("analyse")
        time.sleep(0.02)  # A tick of the files' clock.
        subprocess.run({command!r}.split())
        Path(flag).touch()

    flag = untracked(os.path.abspath("flag"))
    {first}
    analyse({between}(simulate()), flag)
    barrier()
    pause()
    print(os.path.getmtime("out") == os.path.getmtime("copy"))
"""


@pytest.mark.parametrize(
    ("command", "first", "between"),
    [("sort -o copy out", "slow(flag, os.getpid())", ""), ("cp -p out copy", "", "sync")],
)
def test_a_tasks_file_has_a_new_time_and_its_reader_stays_done(
    command, first, between, cluster, tmp_path
):
    source = HANDED_ON.format(command=command, first=first, between=between)
    (job := Job(tmp_path, cluster.runner, {SCRIPT: source})).stop_part_way()
    outcome, ran = job.finish()
    assert not ran, outcome.stderr
    assert outcome.stdout == f"{bool(between)}\n"
