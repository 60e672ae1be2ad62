import pytest

from tests.resume.jobs import Job


@pytest.fixture
def job(cluster, tmp_path):
    return Job(tmp_path, cluster.runner)
