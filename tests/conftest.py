import pytest

pytest.register_assert_rewrite("tests.support")

from tests.support.clusters import running_cluster  # noqa: E402 (after the line above)


@pytest.fixture(scope="session", autouse=True)
def private_environment(tmp_path_factory):
    """Keep the tests away from the user's own clusters, jobs and settings."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TESSEL_HOME", str(tmp_path_factory.mktemp("home")))
        for name in ("TESSEL_CLUSTER", "PYTHONHASHSEED", "PYTHONUNBUFFERED"):
            patch.delenv(name, raising=False)
        # Without cached bytecode, each of thousands of processes would compile its imports anew.
        patch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
        yield


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, private_environment):
    """Two nodes of two slots, shared by all tests of one pytest process. Do not harm it."""
    with running_cluster(tmp_path_factory.mktemp("cluster"), nodes=2, slots=2) as running:
        yield running
