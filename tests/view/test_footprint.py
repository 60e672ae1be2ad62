"""What the view reports of undeclared paths, and that the disk stays as it was."""

import ast
import os
import subprocess
import sys
import textwrap

import pytest

from tessel.intercept.preload import with_preload

WORKER = """
import mmap, os, shutil, sqlite3, subprocess, sys, tempfile
from pathlib import Path
from tessel.values import origin
from tessel.trees import tree
from tessel.worker.files import footprint, purposes
from tessel.worker.files.view import View

def sh(command):
    return subprocess.check_output(command, shell=True, text=True)

def lay(name, source):
    view.lay(f"{here}/{name}", source and tree.Tree(tree.Packed(f"{here}/{source}")))

view, here = View(sys.argv[1]), os.getcwd()
view.enter_directory(here)
exec(sys.argv[2])
with view.table:
    reads, changes, _ = footprint.take(view, dict(view.table.entries()))
    how = {r.path: r.how.name + "?" * (not r.found) for r in reads if r.path.startswith(here + "/")}
    def content(change):
        is_file = change.kind.name == "FILE"
        return Path(change.private).read_text()[:9] if is_file else change.kind.name
    made = {change.path: content(change) for change in changes}
    print(repr([{os.path.relpath(k): v for k, v in each.items()} for each in (how, made)]))
"""
FILES = {"a": "old", "d/b": "inner", "big": "0" * 2**21}
#: A task's code, the reads ("?" if nothing was found), and the changes.
CASES = {
    "read": ("open('a').read(); os.stat('d/b')", {"a": "READ", "d/b": "LOOKED"}, {}),
    "missing": ("os.path.exists('x/y/z')", {"x/y/z": "LOOKED?"}, {}),
    "overwrite": ("sh('echo new > a; grep new a')", {}, {"a": "new\n"}),
    "append": ("sh('echo + >> a')", {"a": "APPENDED"}, {"a": "old+\n"}),
    "append-and-read": ("sh('echo + >> a; wc a')", {"a": "LOOKED|READ|APPENDED"}, {"a": "old+\n"}),
    "grown-between-a-look-and-an-append": (
        """
        os.path.exists('a')
        with view.table, open('a', 'a') as on_disk:
            on_disk.write('-')
        sh('echo + >> a')
        with view.table:
            os.truncate('a', 3)
        """,
        {"a": "LOOKED|APPENDED"},
        {"a": "old+\n"},
    ),
    "opened-for-writing": ("open('a', 'r+').close()", {"a": "READ"}, {}),
    "large-input-is-not-copied": (
        "open('big', 'r+').read(1); assert view.mirror.is_empty()",
        {"big": "READ"},
        {},
    ),
    "large-file-is-copied-when-written": (
        """
        reader, writer = open('big', 'rb', 0), open('big', 'r+b', 0)
        writer.seek(2), writer.write(b'x')
        assert reader.read(3) == b'00x'
        """,
        {"big": "READ"},
        {"big": "00x000000"},
    ),
    "large-file-is-mapped": (
        "file = open('big', 'r+'); mmap.mmap(file.fileno(), 0)[:1] = b'y'",
        {"big": "READ"},
        {"big": "y00000000"},
    ),
    "mode-set-by-descriptor": (
        "os.fchmod(os.open('a', os.O_RDONLY), 0o600)",
        {"a": "READ"},
        {"a": "old"},
    ),
    "rename": (
        "os.rename('a', 'c'); assert sorted(os.listdir()) == ['big', 'c', 'd']",
        {"a": "LOOKED|READ"},
        {"a": "REMOVED", "c": "old"},
    ),
    "rename-a-folder": (
        "sh('echo 1 > d/n'); os.rename('d', 'e'); assert not os.path.exists('d/b')",
        {"d": "LOOKED|LISTED", "d/b": "LOOKED|READ", "e": "CLAIMED?"},
        {"d": "REMOVED", "e": "FOLDER", "e/b": "inner", "e/n": "1\n"},
    ),
    "remake-a-folder": (
        "shutil.rmtree('d'); os.mkdir('d'); assert not os.listdir('d')",
        {"d": "LOOKED|LISTED", "d/b": "LOOKED"},
        {"d": "FOLDER"},
    ),
    "dot-is-not-removed": (
        "os.mkdir('n'); assert os.system('rmdir n/.')",
        {"n": "CLAIMED?"},
        {"n": "FOLDER"},
    ),
    "socket-in-a-new-folder": (
        """
        from socket import AF_UNIX, socket
        os.mkdir('n')
        with socket(AF_UNIX) as server, socket(AF_UNIX) as client:
            server.bind('n/s'), server.listen(), client.connect('n/s')
        """,
        {"n": "CLAIMED?"},
        {"n": "FOLDER"},
    ),
    "rename-the-working-directory": (
        "os.chdir('d'); os.rename('../d', '../e'); open('b'); os.chdir('..')",
        {"d": "LOOKED|LISTED", "d/b": "LOOKED|READ", "e": "CLAIMED?"},
        {"d": "REMOVED", "e": "FOLDER", "e/b": "inner"},
    ),
    "full-folder-stays": ("assert os.system('rmdir d')", {"d": "LOOKED|LISTED"}, {}),
    "new-folder-lacks-a-file": (
        "os.mkdir('n'); os.path.exists('n/x')",
        {"n": "CLAIMED?", "n/x": "LOOKED?"},
        {"n": "FOLDER"},
    ),
    "temporary-names": (
        """
        purposes.listen(lambda path, frame: None, view.table)
        tempfile._name_sequence = iter(['1', '2'])
        with tempfile.TemporaryDirectory(dir='.') as folder:
            sh(f'echo 1 > {folder}/x; mv {folder}/x {tempfile.mkstemp(dir="d")[1]}; rm d/tmp*')
        """,
        {"d": "LISTED", "tmp1": "CLAIMED?"},
        {},
    ),
    "fixed-temporary-name": ("sh('echo 1 > t; unlink t')", {"t": "CLAIMED?"}, {}),
    "to-and-from-a-temporary-folder": (
        """
        with tempfile.TemporaryDirectory(dir='/dev/shm') as folder:
            os.rename('a', f'{folder}/a'), os.rename(f'{folder}/a', 'c')
        """,
        {"a": "LOOKED|READ"},
        {"a": "REMOVED", "c": "old"},
    ),
    "laid": (
        """
        with view.table:
            lay('x/read', 'a'), lay('changed', 'a'), lay('idle', 'a'), lay('a', None)
        assert sh('cat x/read; echo + >> changed; ls').split() == 'oldbig changed d idle x'.split()
        """,
        {"x/read": "READ", "changed": "APPENDED"},
        {"changed": "old+\n"},
    ),
}


def run(tmp_path, code, node="node"):
    work, private = tmp_path / "work", tmp_path / node / "0"
    private.mkdir(parents=True)
    (work / "d").mkdir(parents=True, exist_ok=True)
    for name, text in FILES.items():
        (work / name).write_text(text)
    command = [sys.executable, "-P", "-c", WORKER, private, textwrap.dedent(code)]
    environment = with_preload(dict(os.environb))
    return ast.literal_eval(subprocess.check_output(command, cwd=work, env=environment, text=True))


def files_in(folder):
    paths = (path for path in folder.rglob("*") if path.is_file())
    return {
        str(path.relative_to(folder)): (path.read_text(), path.stat().st_mode) for path in paths
    }


@pytest.mark.parametrize("name", CASES)
def test_a_tasks_footprint(name, tmp_path):
    code, reads, changes = CASES[name]
    assert run(tmp_path, code) == [reads, changes]
    (usual := tmp_path / "usual").touch()
    mode = usual.stat().st_mode
    assert files_in(tmp_path / "work") == {name: (text, mode) for name, text in FILES.items()}


def test_programs_and_their_libraries_are_noted(tmp_path):
    (work := tmp_path / "work").mkdir()
    (work / "m.c").write_text('#include <fcntl.h>\nint main() { return open("a", 0) < 0; }')
    build = "cc -shared m.c -o libm0.so; cc -static m.c -o static; cc -o dynamic -L. -lm0"
    subprocess.run(build, shell=True, cwd=work, check=True)
    (work / "job").write_text("#!/bin/sh\nLD_LIBRARY_PATH=. ./dynamic && ./static")
    (work / "job").chmod(0o755)
    reads, _ = run(tmp_path, "sh('./job')")
    [loader] = [name for name in reads if name.startswith("ld-linux")]
    assert reads == {
        loader: "LOOKED?",
        "libc.so.6": "LOOKED?",
        "job": "READ|EXECUTED",
        "dynamic": "EXECUTED",
        "libm0.so": "LOADED",
        "static": "EXECUTED",
        "a": "READ",
    }


def test_an_untracked_path_is_used_in_place(tmp_path):
    assert run(tmp_path, "view.untrack(here + '/d'); sh('mv d/b d/c')") == [{}, {}]
    assert os.listdir(tmp_path / "work" / "d") == ["c"]


def test_a_working_directory_that_the_node_lacks(tmp_path):
    code = """
        origin.directory = there = here + '/gone/run'
        view.enter_directory(there)
        assert sh('echo 1 > x; pwd -P; ls . ../../d').split() == [there, '.:', 'x', '../../d:', 'b']
        os.chdir(here)
    """
    assert run(tmp_path, code)[1] == {"gone/run/x": "1\n"}
