import tempfile
from pathlib import Path

import pytest

from tessel.wire.removal import discard_folder
from tests.undo.harness import Project


@pytest.fixture
def top():
    """A folder straight under /tmp, so that the stores of a folder in it are made there."""
    folder = Path(tempfile.mkdtemp(prefix="undo-test-", dir="/tmp")).resolve()
    yield folder
    discard_folder(folder)


@pytest.fixture
def project(top):
    return Project(top)
