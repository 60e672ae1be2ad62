"""Every environment variable counts on a resume, but for those of a login or an allocation."""

import contextlib
import py_compile
import re
import subprocess
from pathlib import Path

import pytest

from tests.support.scripts import EMBEDDED, write_files

MODEL = """
    import os, subprocess, sys
    from tessel import sync, task

    @task
    def member():
        os.write(2, b"<ran>")
        return subprocess.check_output(["sh", "model.sh"], text=True)

    print(sync(member()), end="", flush=True)
    os._exit(9)
"""
LOGIN = {
    "SSH_CONNECTION": "192.0.2.1 50000 192.0.2.2 22",
    "SSH_AUTH_SOCK": "/tmp/ssh-a/agent.1",
    "XDG_SESSION_ID": "7",
    "DISPLAY": "localhost:10.0",
    "TERM": "xterm",
    "SHLVL": "1",
    "OLDPWD": "/",
    "KRB5CCNAME": "FILE:/tmp/krb5cc_1",
    "TMUX": "/tmp/tmux-1/default,1,0",
    "MANPATH": "/opt/man",
    "MODEL_PATH": "/opt/model:/usr",
    "SLURM_ARRAY_TASK_ID": "3",
}
ALLOCATION = {
    "ENVIRONMENT": "BATCH",
    "HOSTNAME": "c17",
    "CUDA_VISIBLE_DEVICES": "2",
    "SLURMD_NODENAME": "c17",
    "SLURM_JOB_ID": "1002",
    "SLURM_JOB_NODELIST": "c[17-20]",
    "SLURM_SUBMIT_DIR": "/work",
    "SLURM_ARRAY_JOB_ID": "1000",
    "SLURM_ARRAY_TASK_COUNT": "2",
    "SLURM_ARRAY_TASK_ID": "3",
    "I_MPI_HYDRA_BOOTSTRAP": "slurm",
    "MODEL_PATH": "/opt/model:/opt/model:/usr",
}


@pytest.fixture
def run(cluster, tmp_path):
    write_files(tmp_path, {"script.py": MODEL, "model.sh": "echo $SCENARIO"})

    def run(env, runner=cluster.runner):
        outcome = runner.run(tmp_path, env=env)
        assert outcome.status == 9, str(outcome)
        named = re.search(r"earlier runs in (.*?)\. ", outcome.stderr.partition("<ran>")[0])
        return outcome.stdout.strip(), "<ran>" in outcome.stderr, named and named[1]

    return run


def test_a_variable_that_only_a_child_reads(run):
    assert run({"SCENARIO": "low"}) == ("low", True, None)
    assert run({"SCENARIO": "high", "DEBUG": "1"}) == ("high", True, "DEBUG, SCENARIO")
    assert run({"SCENARIO": "high", "DEBUG": "1"}) == ("high", False, None)
    assert run({}) == ("", True, "DEBUG, SCENARIO")


def test_a_new_login_or_allocation_resumes(run):
    run(LOGIN)
    assert run(ALLOCATION) == ("", False, None)
    assert run(ALLOCATION | {"SLURM_ARRAY_TASK_ID": "4"}) == ("", True, "SLURM_ARRAY_TASK_ID")


READERS = {
    "a script": "sh('model.sh')",
    "a file that it sources": "sh('-c', '. ./model.sh')",
    "a command": "sh('-c', 'echo $JOB_' + 'NAME')",
    "piped commands": "sh(input='echo $JOB_' + 'NAME')",
    "a module": "python('import helper')",
    "getenv": "python(GETENV)",
    "getenv in the task": "exec(GETENV, {}) or ''",
    "a computed name in the task": "os.environ['_'.join(['JOB', 'NAME'])]",
}
READING = (
    """
import os, subprocess, sys
from tessel import barrier, task

GETENV = """
    + repr(
        "import ctypes; get = ctypes.CDLL(None).getenv; get.restype = ctypes.c_char_p;"
        " print(get(b'job_name'.upper()).decode())"
    )
    + """

def sh(*words, **more):
    return subprocess.check_output(["sh", *words], text=True, env=os.environ.copy(), **more)

def python(code):
    return subprocess.check_output([sys.executable, "-c", code], text=True, cwd="tools")

@task
def other():
    os.write(2, b"<ran>")
    sh("-c", "true")

other()
print(task(lambda: READER)(), flush=True)
barrier()
os._exit(9)
"""
)


@pytest.mark.parametrize("reader", READERS)
def test_only_the_call_that_read_a_changed_setting_runs_again(reader, run, tmp_path):
    script = READING.replace("READER", READERS[reader])
    helper = "import os; print(os.environ['JOB_NAME'])"
    write_files(tmp_path, {"script.py": script, "model.sh": "echo $JOB_NAME"})
    write_files(tmp_path, {"tools/helper.py": helper})
    py_compile.compile(tmp_path / "tools/helper.py")
    assert run({"JOB_NAME": "warm"}) == ("warm", True, None)
    assert run({"JOB_NAME": "cold"}) == ("cold", False, None)


@pytest.mark.parametrize("name", ['"JOB_NAME"', 'fgets(malloc(99), 99, fopen("name", "r"))'])
def test_a_static_program_that_read_a_setting_runs_again(name, run, tmp_path):
    source = f"#include <stdio.h>\n#include <stdlib.h>\nint main() {{ puts(getenv({name})); }}"
    write_files(tmp_path, {"model.c": source, "model.sh": "./model", "name": "JOB_NAME"})
    subprocess.check_call(["cc", "-static", "model.c", "-o", "model"], cwd=tmp_path)
    assert run({"JOB_NAME": "warm"})[0] == "warm"
    assert run({"JOB_NAME": "warm", "NSLOTS": "4"}) == ("warm", False, None)
    assert run({"JOB_NAME": "cold"}) == ("cold", True, None)


def test_a_setting_that_appears_counts_unless_it_is_waived(run, tmp_path):
    write_files(tmp_path, {"model.sh": "echo $((2 * NSLOTS))"})
    assert run({})[0] == "0"
    assert run({"NSLOTS": "4", "TESSEL_IGNORE_ENV": "NS*"}) == ("0", False, None)
    assert run({"NSLOTS": "4"}) == ("8", True, None)
    assert run({"NSLOTS": "4"}) == ("8", False, None)


@pytest.mark.parametrize(
    "model",
    [
        'eval "echo \\$$(echo job_name | tr a-z A-Z)"',
        'eval "echo \\$$(echo scenario | tr a-z A-Z)"',
        "echo $((JOB_ID % 2))",
        "mkdir $JOB_ID; echo 1; rmdir $JOB_ID",
    ],
)
def test_a_resume_names_what_it_cannot_know(model, cluster, tmp_path):
    script = MODEL.replace("os._exit", "sync(task(lambda n: n)(os.getpid())), os._exit")
    write_files(tmp_path, {"script.py": script, "model.sh": model})  # Each run adds a result.
    first = {"SCENARIO": "warm", "JOB_NAME": "warm", "JOB_ID": "1"}
    printed = cluster.runner.run(tmp_path, env=first).stdout
    assert printed in ("warm\n", "1\n")
    for env in first | {"JOB_NAME": "cold", "JOB_ID": "2"}, first:
        outcome = cluster.runner.run(tmp_path, env=env)
        assert outcome.stdout == printed and "<ran>" not in outcome.stderr
        assert "has another JOB_ID, JOB_NAME." in outcome.stderr


def test_users_extend_the_list(run):
    run({"SCENARIO": "low", "SITE_SESSION": "1"})
    ignoring = {"SCENARIO": "low", "SITE_SESSION": "2", "TESSEL_IGNORE_ENV": "OTHER,SITE_*"}
    assert run(ignoring) == ("low", False, None)


def test_values_are_not_stored(run, tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    env = {"API_TOKEN": "a-secret-of-the-users", "TESSEL_HOME": str(home)}
    run(env, EMBEDDED)
    [head], records = home.glob("jobs/*/data/head0"), b""
    for name in "records.sqlite-wal", "records.sqlite":  # A head that stops empties the first.
        with contextlib.suppress(FileNotFoundError):
            records += (head / name).read_bytes()
    assert b"API_TOKEN" in records
    assert b"a-secret" not in records


def test_going_back_to_an_earlier_environment_loses_nothing(run):
    run({"SCENARIO": "low"})
    run({"SCENARIO": "high"})
    assert run({"SCENARIO": "low"}) == ("low", False, None)


def test_the_manual_has_the_list():
    from tessel.protocol.variables import IGNORED

    manual = (Path(__file__).parents[2] / "docs/jobs.md").read_text()
    assert " ".join(IGNORED) in " ".join(manual.split())
    source = (Path(__file__).parents[2] / "src/tessel/intercept/logins.c").read_text()
    assert " ".join(re.findall(r'"/(\w+)"', source)) in " ".join(manual.split())


def test_an_upgraded_package_or_a_rebuilt_program(run, tmp_path, tmp_path_factory):
    base = tmp_path_factory.mktemp("installed")
    env = {"PYTHONUSERBASE": str(base), "PYTHONPATH": str(packages := base / "site-packages")}
    write_files(base, {"bin/ocean": "echo 1", "site-packages/ice-1.0.dist-info/RECORD": ""})
    write_files(tmp_path, {"settings.py": "MODEL = 'ocean'", "model.sh": f"sh {base}/bin/ocean"})
    run(env)
    write_files(base, {"bin/other": "", "site-packages/new-1.0.dist-info/RECORD": ""})
    assert run(env) == ("1", False, None)
    write_files(base, {"bin/ocean": "echo 22"})
    assert run(env) == ("22", True, "program:ocean")
    (packages / "ice-1.0.dist-info").rename(packages / "ice-1.1.dist-info")
    assert run(env) == ("22", True, "package:ice")
