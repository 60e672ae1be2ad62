"""The only head is put back from a backup that has a job which has since finished."""

import shutil

from tests.cluster.heads import kill, members
from tests.cluster.test_scripts import assert_finishes, paused_script
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command


def test_the_next_run_is_told_that_the_records_went_back(tmp_path):
    with running_cluster(tmp_path / "c") as cluster:
        head = cluster.folder / "data/head0"
        with paused_script(cluster, tmp_path):
            pass
        cluster.down()
        backup = shutil.copytree(head, tmp_path / "backup")
        cluster.up()
        with paused_script(cluster, tmp_path) as script:
            assert_finishes(script, tmp_path, skipped=40)
        kill(members(cluster)["head0"])
        shutil.rmtree(head)
        shutil.move(backup, head)
        cluster.up()
        words = TESSEL, "run", "--cluster", cluster.folder, "--job", "held", "script.py"
        with Command(words, folder=tmp_path) as script:
            assert script.wait() == 1
            assert "lost records" in script.stderr, str(script)
