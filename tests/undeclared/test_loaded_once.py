"""A second run notices a change to a file that each worker read only once."""

import os
import shutil
import subprocess

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, write_files

MEMBERS = "\nprint(set(sync([member(m) for m in range(40)])))\n"
CACHED = """
@functools.cache
def table(): return int(Path("table").read_text())
@task
def member(m): return table()
"""
IMPORTED = """
@task
def member(m):
    if "lib" not in sys.path:
        sys.path.insert(0, "lib")
    import physics
    return physics.ALBEDO
"""
LINKED = """
import ctypes
model = ctypes.CDLL("./libmodel.so")
@task
def member(m): return model.run()
"""
LARGE = """
@task
def member(m): return int(Path("scenario").read_text()[0])
"""


def write_table(folder, value):
    write_files(folder, {"table": str(value)})


def write_module(folder, value):
    write_files(folder, {"lib/physics.py": f"ALBEDO = {value}" + " " * value})


def build_library(folder, value):
    sources = {"model.c": "int albedo(); int run() { return albedo(); }"}
    write_files(folder, sources | {"physics.c": f"int albedo() {{ return {value}; }}"})
    compiler = [shutil.which("cc"), "-shared", "-fPIC", "-o"]
    subprocess.run([*compiler, "libphysics.so", "physics.c"], cwd=folder, check=True)
    if not (folder / "libmodel.so").exists():
        linking = ["-L.", "-lphysics", f"-Wl,-rpath,{folder}"]
        subprocess.run([*compiler, "libmodel.so", "model.c", *linking], cwd=folder, check=True)


def copy_with_its_time(folder, value):
    write_files(folder, {"scenario": str(value) * 2**21})
    os.utime(folder / "scenario", (10**9, 10**9))


@pytest.mark.parametrize(
    ("source", "prepare"),
    [
        pytest.param(CACHED, write_table, id="cache"),
        pytest.param(IMPORTED, write_module, id="module"),
        pytest.param(LINKED, build_library, id="library"),
        pytest.param(LARGE, copy_with_its_time, id="same-size-and-time"),
    ],
)
def test_every_call_runs_again_and_only_then(source, prepare, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: with_imports(source + MEMBERS)})
    for value, is_changed in (1, True), (2, True), (2, False):
        if is_changed:
            prepare(tmp_path, value)
        outcome = cluster.runner.run(tmp_path, options=["--reuse"])
        assert outcome.stdout == f"{{{value}}}\n", outcome
        assert is_changed or outcome.report["executed"] == 0
