"""Workers' copies of a write-protected folder do not stay on the nodes."""

import os

from tests.files.test_protection import ORDINARY
from tests.support.clusters import Cluster
from tests.support.commands import TESSEL, Command, wait_until
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import os, tessel

    @tessel.task
    def count(forcing: tessel.ReadDir):
        return len(os.listdir(forcing))

    print(tessel.sync(count("forcing")))
"""


def up_as_an_ordinary_account(cluster):
    shape = "--nodes", cluster.nodes, "--slots", cluster.slots
    with Command([*ORDINARY, TESSEL, "up", "--cluster", cluster.folder, *shape]) as command:
        assert command.wait() == 0, str(command)


def test_they_go_when_a_job_ends_and_when_a_node_starts(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: SOURCE, "forcing/wind": "3"})
    (work / "forcing").chmod(0o555)
    cluster = Cluster(tmp_path / "cluster", 2, 1)
    folders = [cluster.folder / f"data/node{number}/work" for number in (0, 1)]
    try:
        up_as_an_ordinary_account(cluster)
        assert cluster.runner.run(work).stdout == "1\n"
        wait_until(lambda: not any(map(os.listdir, folders)), "the workers' folders to go")
        cluster.down()
        write_files(left := folders[0] / "0123abcd-12345678", {"forcing/wind": "3"})
        (left / "forcing").chmod(0o555)
        up_as_an_ordinary_account(cluster)
        assert not left.exists()
    finally:
        cluster.down()
