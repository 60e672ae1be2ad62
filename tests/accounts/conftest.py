import compileall
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.accounts.site import Person
from tests.cluster.conftest import etcd  # noqa: F401 (a fixture)
from tests.support.environments import make_environment
from tests.support.releases import CURRENT

_NOBODY = {"user": 65534, "group": 65534, "extra_groups": [], "cwd": "/"}


@contextlib.contextmanager
def open_folder():
    """Those of pytest are closed to other accounts."""
    folder = Path(tempfile.mkdtemp())
    folder.chmod(0o755)
    (folder / "tmp").mkdir()
    (folder / "tmp").chmod(0o1777)
    try:
        yield folder
    finally:
        shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture(scope="session")
def public_python():
    """One with Tessel that any account can run. Ours may be in root's home."""
    if os.geteuid():
        pytest.skip("needs root, to play several accounts")
    with open_folder() as folder:
        bases = sys.executable, "/usr/bin/python{}.{}".format(*sys.version_info)
        for number, base in enumerate(bases):
            with contextlib.suppress(OSError, subprocess.CalledProcessError):
                python = make_environment(folder / str(number), {}, base)
                subprocess.run([python, "-c", "import tessel.node.main"], check=True, **_NOBODY)
                break
        else:
            pytest.skip("needs a Python and a checkout that other accounts can read")
        compileall.compile_dir(CURRENT, quiet=1)  # They could not keep what they compile.
        yield python


@pytest.fixture
def folder(public_python):
    with open_folder() as folder:
        yield folder


@pytest.fixture
def root(folder, public_python):
    return Person(folder, 0, public_python)


@pytest.fixture
def ann(folder, public_python):
    return Person(folder, 61001, public_python)


@pytest.fixture
def bob(folder, public_python):
    """He has another NumPy."""
    return Person(
        folder, 61002, make_environment(folder / "env", {"numpy": "2.4.99"}, public_python)
    )
