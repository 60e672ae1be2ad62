import pytest

from tests.undo.harness import Project


@pytest.fixture
def top(tmp_path):
    """A folder in one like /tmp, so that the stores of the folders in it are made there."""
    tmp_path.chmod(0o1777)
    (folder := tmp_path / "top").mkdir()
    return folder


@pytest.fixture
def project(top):
    return Project(top)
