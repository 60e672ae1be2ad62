import pytest

from tests.cluster.get_etcd import get_etcd
from tests.cluster.slurm import slurm  # noqa: F401 (a fixture)


@pytest.fixture(scope="session")
def etcd():
    program = get_etcd()
    if program is None:
        pytest.skip("etcd is not installed, and could not be fetched")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TESSEL_ETCD", program)
        yield program
