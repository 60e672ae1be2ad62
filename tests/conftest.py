import contextlib
import os
import stat
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import hypothesis
import pytest

from tessel.trees import tree

pytest.register_assert_rewrite("tests.support")

from tests.support import own_tmp, schedule  # noqa: E402 (after the line above)
from tests.support.clusters import running_cluster  # noqa: E402
from tests.support.commands import Command  # noqa: E402

_SHARED = "shared-"  # How the folders of fixtures that outlast a module begin.

# The same examples in every run, however busy the machine is.
hypothesis.settings.load_profile("ci")


def _list_if_there(folder):
    try:
        return os.scandir(folder)
    except FileNotFoundError:
        return contextlib.nullcontext(())


# Tests search folders that a job is removing. Before 3.12, `glob` raises if one goes meanwhile.
if sys.version_info < (3, 12):
    Path._scandir = _list_if_there


def pytest_configure(config):
    if hasattr(config, "workerinput"):
        own_tmp.enter(Path(config.option.basetemp))


def pytest_sessionstart(session):
    """A run that makes Matplotlib's list of fonts cannot start again."""
    if not hasattr(session.config, "workerinput") and find_spec("matplotlib"):
        subprocess.run([sys.executable, "-c", "import matplotlib.font_manager"], check=True)


def pytest_addoption(parser):
    parser.addoption(
        "--suite", choices=[*schedule.SUITES, "all"], default="all", help="see tests/suites.toml"
    )
    parser.addoption(
        "--share", metavar="K/N", help="run what tests/versions.toml gives Python K, from 0, of N"
    )


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    kept = set(items)
    shares = schedule.SUITES.get(config.getoption("suite"))
    if shares and config.args_source != pytest.Config.ArgsSource.ARGS:  # Named tests all run.
        kept.intersection_update(schedule.in_suite(items, shares))
    if share := config.getoption("share"):
        kept.intersection_update(schedule.share_of(items, *map(int, share.split("/"))))
    items[:] = [test for test in items if test in kept]
    if hasattr(config, "workerinput"):
        items[:] = schedule.long_ones_first(items, config.workerinput["workercount"])


@pytest.fixture(scope="session", autouse=True)
def private_environment(tmp_path_factory, request):
    """Keep the tests away from the user's own clusters, jobs and settings."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TESSEL_HOME", str(tmp_path_factory.mktemp("home")))
        for name in ("TESSEL_CLUSTER", "PYTHONHASHSEED", "PYTHONUNBUFFERED"):
            patch.delenv(name, raising=False)
        # Without cached bytecode, each of thousands of processes would compile its imports anew.
        patch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
        # Idle OpenBLAS threads spin, which on a large machine costs more than most tests' own work.
        patch.setenv("OPENBLAS_THREAD_TIMEOUT", "4")
        yield
    if not request.session.testsfailed:
        _empty(tmp_path_factory.getbasetemp())


@pytest.fixture(scope="session", autouse=True)
def undo_logs_of_this_process_alone(tmp_path_factory, worker_id):
    """Logs gather just below a sticky folder, and each run looks at all stopped jobs there."""
    if worker_id != "master":
        above = tmp_path_factory.getbasetemp().parent
        above.chmod(above.stat().st_mode | stat.S_ISVTX)


@pytest.fixture(autouse=True)
def files_kept_only_after_a_failure(tmp_path, request):
    """The folder itself stays. A later test with the same path would resume this one's job."""
    failures = request.session.testsfailed
    yield
    if request.session.testsfailed == failures:
        _empty(tmp_path)


@pytest.fixture(scope="module", autouse=True)
def folders_kept_only_after_a_failure(tmp_path_factory, request, private_environment):
    """The same for what a module's fixtures make. Each etcd member takes over 100 MB."""
    base, failures = tmp_path_factory.getbasetemp(), request.session.testsfailed
    older = set(base.iterdir())
    yield
    for folder in set(base.iterdir()) - older if request.session.testsfailed == failures else ():
        if not folder.is_symlink() and not folder.name.startswith(_SHARED):
            _empty(folder)


def _empty(folder):
    for path in folder.glob("*"):  # A job that is ending may have removed it.
        with contextlib.suppress(OSError):  # A process that is ending may still write there.
            tree.remove(str(path))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, private_environment):
    """Two nodes of two slots, shared by all tests of one pytest process. Do not harm it."""
    with running_cluster(tmp_path_factory.mktemp("shared-cluster"), nodes=2, slots=2) as running:
        yield running


@pytest.fixture
def one_go(monkeypatch):
    """Give commands a pipe, which a script may have used. So a refused run cannot start again."""
    ends = os.pipe()
    monkeypatch.setattr(Command, "inherited", ends)
    yield
    for end in ends:
        os.close(end)


def pytest_runtest_logreport(report):
    """Show a failure at once, since the summary may be twenty minutes away."""
    if report.failed and os.environ.get("CI") and "PYTEST_XDIST_WORKER" not in os.environ:
        print(f"\nFAILED {report.nodeid}\n{report.longreprtext[-2000:]}", flush=True)
