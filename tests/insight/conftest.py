import pytest


@pytest.fixture(autouse=True)
def own_embedded_cluster(tmp_path_factory, monkeypatch):
    """Four slots on any machine, and no other test's jobs in sight."""
    monkeypatch.setenv("TESSEL_HOME", str(tmp_path_factory.mktemp("home")))
    monkeypatch.setenv("TESSEL_SLOTS", "4")
    monkeypatch.delenv("TESSEL_PROGRESS", raising=False)
