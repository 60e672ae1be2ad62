import pytest

from tests.resume.jobs import Job
from tests.support.releases import build_release


@pytest.fixture
def job(cluster, tmp_path):
    return Job(tmp_path, cluster.runner)


@pytest.fixture(scope="session")
def earlier(request, tmp_path_factory):
    """The source of the release that a test is parametrized with."""
    return build_release(request.param, tmp_path_factory.mktemp("shared-release"))
