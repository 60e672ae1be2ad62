"""A script for each of the README's known issues. Each is expected to fail; see README.md here."""

import contextlib
import ctypes
import os
import tempfile
from pathlib import Path

import psutil
import pytest

from tests.support.commands import TESSEL, Command
from tests.support.releases import COMMITS, Installation, build_release
from tests.support.scripts import EMBEDDED, ORACLE, assert_same

FOLDER = Path(__file__).with_name("scripts")
SCRIPTS = sorted(FOLDER.glob("*.sh")) + sorted(FOLDER.glob("*.py"))  # The slow ones first.
NOT_SET_UP = 2  # A shell script's status.
HANG_SECONDS = 300 if "OPEN_BUGS_LARGE" in os.environ else 120
PR_SET_CHILD_SUBREAPER = 36


@pytest.mark.xfail(strict=False, reason="an open bug")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_open_bug(script, tmp_path):
    # Not under `tmp_path`, which other accounts cannot enter.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, no_process_left():
        os.chmod(folder, 0o755)
        settings = {"TMPDIR": folder, "TESSEL_SLOTS": "4", "PYTHONDONTWRITEBYTECODE": "1"}
        (compare_with_oracle if script.suffix == ".py" else run_shell)(script, tmp_path, settings)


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
    outcomes = []
    for name, runner in ("expected", ORACLE), ("actual", EMBEDDED):
        (folder := tmp_path / "work").mkdir()
        outcomes.append(runner.run(folder, script, env=settings, timeout=HANG_SECONDS))
        folder.rename(tmp_path / name)
        if "ModuleNotFoundError" in outcomes[0].stderr:
            pytest.skip(outcomes[0].stderr.splitlines()[-1])
    assert_same(*outcomes)


def run_shell(script, tmp_path, settings):
    for release in COMMITS:
        if (variable := "TESSEL_" + release.replace(".", "")) in script.read_text():
            settings[variable] = install(release, tmp_path / release)
    with Command(["bash", script, TESSEL], folder=tmp_path, env=settings) as command:
        status = command.wait(HANG_SECONDS)
        if status == NOT_SET_UP:
            pytest.skip(command.stdout.rpartition("NOT SET UP: ")[2].strip())
        assert status == 0, str(command)


def install(release, folder):
    """Return the `tessel` command of an earlier release."""
    Installation(folder).install(build_release(release, folder))
    command = folder / "bin/tessel"
    command.write_text(f"#!{folder}/bin/python\nfrom tessel.cli import main\nexit(main())\n")
    command.chmod(0o755)
    return str(command)
