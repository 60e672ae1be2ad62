"""Corners of files and standard output that the conformance tables do not reach."""

import contextlib
import os
import pty
import shlex
import subprocess
import textwrap

import pytest

from tests.support.commands import TIMEOUT_SECONDS, wait_until
from tests.support.folders import shared_folder
from tests.support.scripts import NO_SCOUTS, SCRIPT, assert_same, run_with_oracle, write_files
from tests.support.stores import stores_of

PRELUDE = """
import contextlib, io, os, shutil, subprocess, sys, time
from pathlib import Path
from tessel import *

@task
def write(path: WriteFile, text="text"):
    Path(path).write_text(text)

@task
def read(path: ReadFile):
    return Path(path).read_text()

@task
def fill(folder: WriteDir, *names):
    os.makedirs(folder, exist_ok=True)
    for name in names:
        Path(folder, name).write_text(name)

@task
def say(text):
    time.sleep(0.02)
    print(text)
"""

SAME = {
    "hard-link": 'os.link("old", "twin"); write("old"); print(open("old").read())',
    "null-device": "write(os.devnull); barrier(); print(oct(os.stat(os.devnull).st_mode))",
    "umask": 'os.umask(0o077); write("a"); fill("d", "x"); os.umask(0o022); write("b")',
    "older-files-stay": 'fill("folder", "a"); fill("folder", "b"); fill("folder/new", "c")',
    "log-open-in-an-output-folder": """
        with open("folder/log", "w") as log:
            fill("folder", "a")
            print("one", file=log, flush=True)
            barrier()
            print("two", file=log)
    """,
    "paths-come-back": """
        @task
        def names(path: ReadFile):
            return os.path.abspath(path), os.path.dirname(path), Path(path).parent, f"<{path}>"
        print(sync([names(p) for p in ("old", "folder/kept", "./old", os.path.abspath("old"))]))
    """,
    "path-in-a-binary-file": """
        @task
        def stamp(path: WriteFile):
            Path(path).write_text(f"\\0{path}")
        stamp("a")
    """,
    "file-left-open": """
        import gc
        @task
        def forget(path: WriteFile):
            cycle = [open(path, "w")]
            cycle.append(cycle)
            cycle[0].write("buffered")
            gc.collect()  # The buffer now comes before its file in the list of objects.
        forget("a")
        gc.collect()
        print(sync(read("a")))
    """,
    "file-left-open-and-closed-before-its-buffer": """
        import gc
        @task
        def forget(path: WriteFile):
            gc.set_threshold(0)  # Objects stay in the order in which they are made.
            cycle = [open(path, "w")]
            cycle.append(cycle)
            cycle[0].write("buffered")
        forget("a")
        gc.collect()
        print(sync(read("a")))
    """,
    "input-opened-for-writing-but-unchanged": """
        @task
        def rewrite(path: ReadFile):
            Path(path).write_text(Path(path).read_text())
        rewrite("old")
    """,
    "absolute-link-made-by-a-task": """
        @task
        def link(folder: ReadWriteDir):
            os.symlink(os.path.abspath(Path(folder, "kept")), Path(folder, "link"))
        @task
        def through(folder: ReadWriteDir):
            Path(folder, "link").write_text("changed")
        link("folder"); through("folder")
    """,
    "links-out-of-a-folder": """
        @task
        def look(folder: ReadWriteDir):
            time.sleep(0.1)
            return [Path(folder, name).read_text() for name in ("near", "far", "deep/er/a")]
        os.makedirs("archive/deep/er"); Path("archive/deep/er/a").write_text("a")
        os.symlink("../old", "folder/near")
        os.symlink(os.path.abspath("new"), "folder/far")
        os.symlink("../archive/deep", "folder/deep")
        write("new", "first")
        seen = [look("folder")]
        Path("old").write_text("changed"); write("new", "second")
        print(sync([*seen, look("folder")]))
    """,
    "pattern-given-to-compiled-code": """
        import ctypes
        write("a.out")
        print(ctypes.CDLL(None).glob("*.out".encode(), 0, None, ctypes.create_string_buffer(999)))
    """,
    "name-that-is-too-long": """
        try:
            sync(write("x" * 300))
        except OSError as error:
            print(error.errno)
    """,
    "append-with-nothing-to-lose": """
        @task
        def log(path: WriteFile, clear):
            if clear:
                Path(path).unlink(missing_ok=True)
            for word in "ab":
                with Path(path).open("a") as file:
                    file.write(word)
        log("new", False); log("new", True); log("old", True)
    """,
    "scratch-copied-by-pathlib": """
        paths = [Path(scratch()) for _ in range(3)] + [scratch().parent / "x" for _ in range(3)]
        for path in paths:
            write(path)
        barrier()
        print(sync([read(path) for path in paths]))
    """,
    "scratch-given-to-a-child": 'write(path := scratch()); subprocess.run(["cat", path])',
    "threads": """
        from concurrent.futures import ThreadPoolExecutor
        for n in range(20):
            write(f"{n}.txt", str(n))
        with ThreadPoolExecutor(4) as pool:
            print(list(pool.map(lambda n: open(f"{n}.txt").read(), range(20))))
    """,
    "redirect-leaves-children-alone": """
        @task
        def both():
            print("python", flush=True)
            os.system("echo child")
        say("before"); sys.stdout.flush()
        with contextlib.redirect_stdout(io.StringIO()) as text:
            print("a"); both(); print("b")
            inside = text.getvalue()
            say("c")
        print(repr(inside), repr(text.getvalue()))
    """,
    "tee": """
        class Tee:
            def write(self, text):
                log.write(text)
                sys.__stdout__.write(text)
            def flush(self):
                log.flush()
        log = open("log", "w")
        say(0)
        sys.stdout = Tee()
        for n in range(3):
            print("script", n); say(n)
    """,
    "redirect-to-a-file": """
        with open("log", "w") as log, contextlib.redirect_stdout(log):
            say(1); print(2); say(3)
        say(4)
    """,
}

REFUSED = {
    "folder-partly-rewritten": ('fill("d", "a"); fill("d", "b")', "ReadWriteDir"),
    "append-to-an-older-file": (
        """
        @task
        def log(path: WriteFile, mode):
            open(path, mode).close()
        log("old", "a")
        """,
        "script.py:27 appended to",
    ),
    "unseen-reader-of-an-old-file": (
        """
        write("folder/kept")
        import posix
        posix.stat("folder/kept")
        """,
        "FileNotFoundError",
    ),
}


def script(lines):
    return {SCRIPT: PRELUDE + textwrap.dedent(lines), "old": "old", "folder/kept": "kept"}


@pytest.mark.parametrize("name", SAME)
def test_same_as_line_by_line(name, cluster, tmp_path):
    expected, actual = run_with_oracle(cluster.runner, tmp_path, script(SAME[name]))
    assert expected.status == 0, str(expected)
    assert_same(expected, actual)


@pytest.mark.parametrize("name", REFUSED)
@pytest.mark.usefixtures("one_go")
def test_clear_error(name, cluster, tmp_path):
    lines, message = REFUSED[name]
    write_files(tmp_path, script(lines))
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status != 0
    assert message in outcome.stderr, str(outcome)
    assert outcome.files["old"][1] == b"old"


def test_failure_leaves_the_files_that_a_later_folder_replaced(cluster, tmp_path):
    lines = """
        @task
        def fail(folder: ReadWriteDir):
            raise ValueError
        write("folder/a", "1"); write("folder/a", "2"); write("old", "before")
        fail("folder")
        write("folder/a", "3"); write("folder/b"); write("old", "after")
    """
    expected, actual = run_with_oracle(cluster.runner, tmp_path, script(lines))
    assert expected.files["folder/a"][1] == b"2"
    assert_same(expected, actual)


def test_a_store_on_another_file_system(cluster, tmp_path):
    with shared_folder() as folder:
        write_files(folder, script('print(read("old")); write("old"); print(sorted(os.listdir()))'))
        outcome = cluster.runner.run(folder, env={"TESSEL_HOME": str(tmp_path)})
        assert outcome.stdout == "old\n['folder', 'old', 'script.py']\n", str(outcome)
        assert not stores_of(folder)


def test_scratch_is_freed_while_the_script_runs(cluster, tmp_path):
    lines = """
        @task
        def make(path: WriteFile):
            Path(path).write_bytes(os.urandom(2_000_000))
        for _ in range(40):
            make(scratch())
            barrier()
    """
    write_files(tmp_path, script(lines))
    # Scouts would store later turns' files, as far as the disks have room.
    assert cluster.runner.run(tmp_path, env=NO_SCOUTS).report["stored_peak_bytes"] < 40_000_000


def test_closed_pipe_stops_the_script(cluster, tmp_path):
    write_files(tmp_path, script("while True:\n    sync(say('line'))"))
    command = f"set -o pipefail; {shlex.join(cluster.runner.words)} {SCRIPT} | head -n 2"
    done = subprocess.run(
        ["bash", "-c", command], cwd=tmp_path, capture_output=True, timeout=TIMEOUT_SECONDS
    )
    assert done.stdout == b"line\nline\n"
    assert done.returncode != 0
    assert b"BrokenPipeError" in done.stderr


def test_terminal_shows_output_at_once_and_prompts_in_turn(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("TESSEL_PROGRESS", "off")  # A slow start would put a line on the screen.
    lines = """
        say("first")
        print("second", sys.stdout.isatty())
        while not os.path.exists("seen"):
            time.sleep(0.01)
        say("third")
        print("hello", input("name? "))
    """
    write_files(tmp_path, script(lines))
    ours, theirs = pty.openpty()
    os.set_blocking(ours, False)
    screen = bytearray()

    def shows(text):
        with contextlib.suppress(BlockingIOError):
            screen.extend(os.read(ours, 4096))
        return text in screen

    words = [*cluster.runner.words, SCRIPT]
    with subprocess.Popen(words, cwd=tmp_path, stdin=theirs, stdout=theirs, stderr=theirs) as child:
        try:
            wait_until(lambda: shows(b"True"), "output while the script is busy")
            (tmp_path / "seen").touch()
            wait_until(lambda: shows(b"name? "), "the prompt")
            os.write(ours, b"Ada\n")
            wait_until(lambda: shows(b"hello Ada\r\n"), "the answer")
            assert child.wait(TIMEOUT_SECONDS) == 0
        finally:
            child.kill()
            os.close(ours)
            os.close(theirs)
    assert screen == b"first\r\nsecond True\r\nthird\r\nname? Ada\r\nhello Ada\r\n"
