"""Unchanged calls are skipped, and those that a change may affect are not."""

import sys
from types import SimpleNamespace

import pytest

from tessel.master import builds
from tessel.script.start import software
from tests.support.scripts import SCRIPT, write_files

PRELUDE = """
import os, typing
import numpy as np
from tessel import *

def note():
    os.write(2, b"<ran>")
"""
ARGUMENTS = {
    "generic": 'T = typing.TypeVar("T")\nclass Scheme(typing.Generic[T]): pass\nsetup = Scheme()',
    "aligned": """
kind = np.dtype([("a", "i1"), ("b", [("c", "f4"), ("d", "i1")], 2), ("e", "g")], align=True)
setup = np.frombuffer(bytearray(os.urandom(kind.itemsize * 50)), kind)
setup["a"], setup["b"]["c"], setup["b"]["d"], setup["e"] = 1, 2, 3, 4""",
}


@pytest.fixture
def run(cluster, tmp_path):
    def run(lines, **env):
        write_files(tmp_path / "work", {SCRIPT: f"{PRELUDE}{lines}\nbarrier()\nraise NameError"})
        outcome = cluster.runner.run(tmp_path / "work", env=env)
        assert "NameError" in outcome.stderr, str(outcome)
        return outcome.stdout, outcome.stderr.count("<ran>")

    return run


@pytest.mark.parametrize("kind", ARGUMENTS)
def test_an_argument_has_no_random_bytes(kind, run):
    lines = ARGUMENTS[kind] + "\n@task\ndef use(setup): note()\nuse(setup)"
    assert [run(lines), run(lines)] == [("", 1), ("", 0)]


def test_what_an_empty_array_happens_to_hold_is_no_part_of_a_call(run):
    lines = """
@task
def fill(out: Write[np.ndarray], n):
    note()
    out[:] = n
for n, make in enumerate([lambda: np.empty(20), lambda: np.empty_like([1.0] * 20)]):
    np.frombuffer(os.urandom(160)).copy()
    try:
        fill(make(), n)
    except ValueError:
        pass"""
    assert [run(lines), run(lines)] == [("", 2), ("", 0)]


def test_scratch_files_may_be_in_another_tmpdir(run, tmp_path):
    lines = """
@task
def save(path: WriteFile): note(); path.write_text("saved")
@task
def load(path: ReadFile): note(); return path.read_text()
@task
def name(path: ReadFile): return str(path)
save(path := scratch())
print(load(path), sync(name(path)).startswith(os.environ["TMPDIR"]))"""
    for name, count in ("a", 2), ("b" * 70, 0):
        (folder := tmp_path / name).mkdir()
        assert run(lines, TMPDIR=str(folder)) == ("saved True\n", count)


@pytest.mark.parametrize("name", ["QUEUE", "WINDOW_DAYS"])
def test_a_setting_that_is_named_like_a_logins_variable_counts(name, run):
    lines = f"""
assert os.environ.get("QUEUE") != ""
@task
def read(): return os.popen("echo ${name}").read()
print(sync(read()), end="")"""
    assert [run(lines, **{name: value})[0] for value in "12"] == ["1\n", "2\n"]


def test_a_variable_counts_only_if_the_script_leads_to_the_file_that_reads_it(tmp_path):
    files = {SCRIPT: "import model", "model.py": "import queues", "plots.py": "getenv('DISPLAY')"}
    write_files(tmp_path, files | {"queues.py": "import model; getenv('QUEUE')"})
    found = software.survey(tmp_path / SCRIPT, is_thorough=False)
    assert [name for name in found if name.startswith(b"named:")] == [b"named:QUEUE"]


def test_a_package_counts_by_its_files(tmp_path, monkeypatch):
    def survey(code, program):
        record = f"basin.py,sha256={code},1\n../../../bin/basin,sha256={program},1\n"
        write_files(tmp_path, {"site-packages/basin-1.dist-info/RECORD": record})
        found = software.survey(tmp_path / SCRIPT, is_thorough=False)
        builds.builds_in.cache_clear()
        builds.add_to(SimpleNamespace(software=found, package_folders=sys.path))
        return found[b"package:basin"]

    monkeypatch.setattr(sys, "path", [str(tmp_path / "site-packages")])
    assert survey("a", "a") == survey("a", "b") != survey("b", "b")
