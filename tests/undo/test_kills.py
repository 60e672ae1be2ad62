"""A kill before each change that an undo, its reverse or a commit makes."""

import itertools

import pytest

from tests.undo.harness import KILLED, NO_WATCHER, REFUSED, Project

SHARES = 3  # Each test takes every third step.
CHANGES = """
os.rename("a", "swap"); os.rename("b", "a"); os.rename("swap", "b")
Path("small").write_text("rewritten")
open("rows", "a").write("job\\n")
os.remove("d/gone"); os.rename("d/kept", "kept"); os.rmdir("d")
os.mkdir("out"); Path("out/new").write_text("new"); os.rename("kept", "out/kept")
os.chmod("a", 0o600)
"""
SHOW = """
print(sorted((str(p), p.stat().st_mode, p.is_file() and p.read_text())
             for p in Path().rglob("*") if p.name != "s.py"), flush=True)
"""


def prepare(project, changes=CHANGES):
    (project / "d").mkdir()
    project.write(a="a", b="b", small="small", rows="old\n", **{"d/gone": "1", "d/kept": "2"})
    project.write(f"{SHOW}if not run.is_resumed: exec({changes!r})")


def stopped_project(top):
    top.parent.chmod(0o1777)
    prepare(project := Project(top))
    project.flags = ["--setup", NO_WATCHER]  # That halves the cost.
    return project, project.stop().stdout


def each_step(top, share):
    for step in itertools.count(share + 1, SHARES):
        yield step, *stopped_project(top / str(step))


@pytest.mark.parametrize("share", range(SHARES))
def test_an_undo_goes_on_after_a_kill(top, share):
    for step, project, began in each_step(top, share):
        done = project.attempt("--kill-in", "begin", "--step", step)
        if done.returncode != KILLED:
            break
        assert project.run().stdout == began, step
        assert ("new", "new") in project.saved()
    assert (done.stdout, step > 30) == (began, True)


@pytest.mark.parametrize("share", range(SHARES))
def test_its_reverse_goes_on_after_a_kill(top, share):
    for step, project, _ in each_step(top, share):
        left = project.files(times=True)
        project.stop()
        done = project.attempt("--keep", "--kill-in", "begin", "--step", step)
        if done.returncode != KILLED:
            break
        project.run("--keep")
        assert project.files(times=True) == left, step
    assert (project.files(times=True), step > 30) == (left, True)


@pytest.mark.parametrize("share", range(SHARES))
def test_files_return_after_a_kill_in_the_commit(top, share):
    for step, project, _ in each_step(top, share):
        project.write('open("count", "a").write("x")')
        done = project.attempt("--kill-in", "commit", "--step", step)
        if done.returncode == KILLED:
            assert project.attempt().returncode in (0, REFUSED)
        found = [project.read(name) for name in ("count", "out/new", "small", "rows")]
        assert found == ["x", "new", "rewritten", "old\njob\n"], step
        if done.returncode != KILLED:
            break
    assert step > 20


#: The C library flushes its oldest stream last, after all that Tessel does at the exit.
LAST_INSTANT = """
import ctypes
c = ctypes.CDLL(None); c.fopencookie.restype = ctypes.c_void_p
class Functions(ctypes.Structure): _fields_ = [(name, ctypes.c_void_p) for name in "rwsc"]
kill = Functions(w=ctypes.cast(c["raise"], ctypes.c_void_p))
c.fputc(0, ctypes.c_void_p(c.fopencookie(9, b"w", kill)))
"""


def test_a_kill_in_the_last_instant_does_not_repeat_the_job(project):
    project.write('open("rows", "a").write("+")', rows="")
    project.run("--setup", LAST_INSTANT, status=KILLED)
    assert "stopped as it ended" in project.refusal()
    project.run("--fresh")
    assert project.is_tidy() and project.read("rows") == "++"
