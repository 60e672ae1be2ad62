import pytest

from tests.promises.history import History
from tests.promises.network import Loopback
from tests.promises.testbed import Testbed


@pytest.fixture
def testbed(tmp_path):
    """One head and three nodes of two slots, which a test may harm."""
    history = History(tmp_path / "history")
    with Testbed(tmp_path, history, Loopback(), heads=1, nodes=3, slots=2) as started:
        started.await_ready(started.members)
        yield started
