"""A script for each known issue. Each must fail, in the way that it states; see README.md here."""

import contextlib
import ctypes
import os
import re
import tempfile
from importlib.util import find_spec

import psutil
import pytest

from tests.open_bugs.entries import read_entries
from tests.support.cases import lines_named
from tests.support.commands import TESSEL, Command
from tests.support.releases import COMMITS, Installation, build_release
from tests.support.scripts import CHECK, EMBEDDED, ORACLE

RIGHT, FAULT, CANNOT_RUN_HERE = 0, 1, 3  # A shell script's status.
HANG_SECONDS = 300
PR_SET_CHILD_SUBREAPER = 36


class BugShows(Exception):
    """The only outcome that is expected. Any other failure is the script's, or another bug."""


def expected_failure(entry):
    mark = pytest.mark.xfail(strict=entry.is_steady, raises=BugShows, reason="an open bug")
    return pytest.param(entry, marks=mark, id=entry.script.stem)


@pytest.mark.parametrize("entry", [*map(expected_failure, read_entries())])
def test_open_bug(entry, tmp_path):
    find_fault = compare_with_oracle if entry.script.suffix == ".py" else run_shell
    # Not under `tmp_path`, which other accounts cannot enter.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, no_process_left():
        os.chmod(folder, 0o755)
        settings = {"TMPDIR": folder, "TESSEL_SLOTS": "4", "PYTHONDONTWRITEBYTECODE": "1"}
        fault = find_fault(entry.script, tmp_path, settings)
    if fault:
        assert re.search(entry.symptom, fault), f"It fails in another way:\n{fault}"
        raise BugShows(fault)


@pytest.mark.parametrize(
    "script",
    [e.script for e in read_entries() if "`--check` finds" in e.text and e.script.suffix == ".py"],
    ids=lambda script: script.stem,
)
def test_check_finds_what_its_entry_says(script, tmp_path):
    run = CHECK.run(tmp_path, script, env={"TESSEL_SLOTS": "4"}, timeout=HANG_SECONDS)
    faults = [line for line in run.stderr.splitlines() if re.match("tessel: (?!.*: note: )", line)]
    assert run.status == 1, str(run)
    assert script.name in dict(lines_named("\n".join(faults))), str(run)


@contextlib.contextmanager
def no_process_left():
    """Adopt the orphans and daemons that the block starts, and kill them at its end."""
    libc, this = ctypes.CDLL(None), psutil.Process()
    older = set(this.children(recursive=True))
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    try:
        yield
    finally:
        while left := set(this.children(recursive=True)) - older:
            for process in left:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            psutil.wait_procs(left, timeout=1)
        libc.prctl(PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)


def compare_with_oracle(script, tmp_path, settings):
    """Describe how Tessel's run differs from the oracle's, if it does."""
    for library in re.findall(r"# needs (\w+)", script.read_text()):
        if not find_spec(library):
            pytest.skip(f"It needs {library}.")
    outcomes = []
    for name, runner in ("expected", ORACLE), ("actual", EMBEDDED):
        (folder := tmp_path / "work").mkdir()
        outcomes.append(runner.run(folder, script, env=settings, timeout=HANG_SECONDS))
        folder.rename(tmp_path / name)
    expected, actual = outcomes
    must_fail = "# fails here" in script.read_text()
    assert bool(expected.status) == must_fail, f"The script is broken: {expected}"
    for part in "status", "stdout", "files":
        if getattr(expected, part) != getattr(actual, part):
            return f"another {part}: {actual}\n--- line by line\n{expected.stdout}"


def run_shell(script, tmp_path, settings):
    """Return what the script printed, if it found the fault."""
    for release in COMMITS:
        if (variable := "TESSEL_" + release.replace(".", "")) in script.read_text():
            settings[variable] = install(release, tmp_path / release)
    with Command(["bash", script, TESSEL], folder=tmp_path, env=settings) as command:
        status = command.wait(HANG_SECONDS)
        if status == CANNOT_RUN_HERE:
            pytest.skip(command.stdout.splitlines()[-1])
        assert status in (RIGHT, FAULT), str(command)
        return str(command) if status == FAULT else None


def install(release, folder):
    """Return the `tessel` command of an earlier release."""
    Installation(folder).install(build_release(release, folder))
    command = folder / "bin/tessel"
    command.write_text(f"#!{folder}/bin/python\nfrom tessel.cli import main\nexit(main())\n")
    command.chmod(0o755)
    return str(command)
