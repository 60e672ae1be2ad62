"""A runtime looks for its GPUs once, so calls in the script's process cannot have their own."""

import subprocess

import pytest

from tests.residue.test_private import AGAIN, study
from tests.support.cases import lines_named, with_imports
from tests.support.scripts import CHECK, EMBEDDED, SCRIPT, SEQUENTIAL, write_files

RUNTIME = b"""
#include <stdlib.h>
#include <string.h>
int devices(void) {
    static int count = -1;
    return count < 0 ? count = (strlen(getenv("CUDA_VISIBLE_DEVICES")) + 1) / 2 : count;
}
"""
START = """
import ctypes, subprocess
def seen():
    return ctypes.CDLL(os.environ["RUNTIME"]).devices()
@task
def count():
    return seen()
kept = []
@task
def in_program(stays=False, **more):
    code = f"import ctypes; print(ctypes.CDLL({os.environ['RUNTIME']!r}).devices()); open(0).read()"
    program = subprocess.Popen([sys.executable, "-uc", code], stdin=-1, stdout=-1, **more)
    found = int(program.stdout.readline())
    kept.append(program) if stays else program.communicate()
    return found
"""
REFUSED = "runtime.so may look for them only once. Start the run with CUDA_VISIBLE_DEVICES="


@pytest.fixture(scope="module")
def two(tmp_path_factory):
    path = tmp_path_factory.mktemp("gpus") / "runtime.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path], input=RUNTIME, check=True)
    return {"RUNTIME": str(path), "CUDA_VISIBLE_DEVICES": "4,5"}


def run(way, folder, lines, env):
    write_files(folder, {SCRIPT: with_imports(START + lines)})
    return way.run(folder, env=env)


MIXED = {
    "then-more": "count.options(gpus=1)()  # here\nprint(count.options(gpus=2)())",
    "then-plain": "count.options(gpus=0)()  # here\nprint(count())",
    "then-the-script": "count.options(gpus=1)()  # here\nprint(seen())",
    "then-fewer": "count.options(gpus=2)()\nprint(count.options(gpus=1)())  # here",
    "the-script-first": "seen()\ntask(lambda: print(seen())).options(gpus=0)()  # here",
    "a-call-that-raises": (
        "try:\n    task(lambda: 1 / seen()).options(gpus=0)()  # here\n"
        "except Exception:\n    print(count())"
    ),
    "a-bare-except": "try:\n    count.options(gpus=1)()  # here\nexcept:\n    pass",
    "a-helper-that-stays": "print(in_program.options(gpus=1)(stays=True))  # here",
    "in-its-own-session": "print(in_program.options(gpus=1)(True, start_new_session=True))  # here",
}


@pytest.mark.parametrize("name", [*MIXED, "check"])
def test_other_devices_than_the_scripts_are_refused(name, two, tmp_path):
    way, name = (CHECK, "then-more") if name == "check" else (SEQUENTIAL, name)
    outcome = run(way, tmp_path, MIXED[name], two)
    assert (outcome.status, outcome.stdout) == (1, "") and REFUSED in outcome.stderr, str(outcome)
    line = (tmp_path / SCRIPT).read_text().partition("# here")[0].count("\n") + 1
    assert (SCRIPT, line) in lines_named(outcome.stderr)


def test_the_refusals_fix_works(two, tmp_path):
    lines = "print(seen(), count.options(gpus=1)(), count())"
    assert f"{REFUSED}4, " in run(SEQUENTIAL, tmp_path, lines, two).stderr
    assert run(SEQUENTIAL, tmp_path, lines, two | {"CUDA_VISIBLE_DEVICES": "4"}).stdout == "1 1 1\n"


def test_programs_see_their_calls_devices(two, tmp_path):
    lines = "print(*(in_program.options(gpus=n)() for n in (1, 0, 2, None)))"
    assert run(SEQUENTIAL, tmp_path, lines, two).stdout == "1 0 2 2\n"


def test_calls_that_a_stop_has_sent_to_the_script(two, tmp_path):
    files = study("return mesh.grid(m)", calls="[member.options(gpus=1)(m) for m in (1, 2)]")
    files["site-packages/mesh.py"] += f"import ctypes\nctypes.CDLL({two['RUNTIME']!r})"
    write_files(tmp_path, files)
    for said in AGAIN, REFUSED:
        outcome = EMBEDDED.run(tmp_path, env=two)
        assert outcome.status == 1 and said in outcome.stderr, str(outcome)
    outcome = EMBEDDED.run(tmp_path, env=two | {"CUDA_VISIBLE_DEVICES": "4"})
    assert (outcome.status, outcome.stdout) == (0, "[6, 6]\n"), str(outcome)
