import os
import uuid
from pathlib import Path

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


@pytest.fixture
def gate():
    """A path to wait for that a fenced task may look at, as it may not at an untracked one."""
    path = Path(os.environ["TESSEL_HOME"], f"gate-{uuid.uuid4().hex}")
    path.parent.mkdir(parents=True, exist_ok=True)
    yield path
    path.unlink(missing_ok=True)
