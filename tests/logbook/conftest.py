import pytest

from tests.logbook.desk import Desk
from tests.support.scripts import EMBEDDED


@pytest.fixture
def desk(cluster, tmp_path):
    """On the shared cluster, which is left with no job."""
    yield (made := Desk(tmp_path, cluster.runner))
    for job in made.jobs_at_rest():
        made.ask("discard", job["id"])


@pytest.fixture
def laptop(tmp_path):
    """With an embedded cluster, which is down whenever no script runs."""
    return Desk(tmp_path, EMBEDDED)
