import pytest

from tests.reuse.days import Day


@pytest.fixture
def day(cluster, tmp_path):
    """Start a day of runs on the shared cluster, which is left with nothing kept."""
    days = []

    def start(files):
        days.append(Day(tmp_path, cluster.runner, files))
        return days[-1]

    yield start
    for one in days:
        for job in one.jobs():
            one.command("discard", job["id"])
