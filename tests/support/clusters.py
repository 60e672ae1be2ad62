"""Clusters on this machine, made with `tessel up`."""

import json
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from tests.support.commands import TESSEL, tessel
from tests.support.scripts import Runner


@dataclass(frozen=True)
class Cluster:
    folder: Path
    nodes: int
    slots: int
    options: tuple = ()

    def up(self):
        """Start the cluster, or restart the members that are not running."""
        shape = ("--nodes", self.nodes, "--slots", self.slots)
        tessel("up", "--cluster", self.folder, *shape, *self.options)

    def status(self):
        return json.loads(tessel("status", "--cluster", self.folder, "--json"))

    def down(self):
        tessel("down", "--cluster", self.folder)

    @property
    def runner(self):
        """Runs scripts with `tessel run --cluster`."""
        return Runner((TESSEL, "run", "--cluster", str(self.folder)), reports=True)


@contextmanager
def running_cluster(folder, nodes=2, slots=2, options=()):
    """Bring a cluster up in `folder`, and take it down afterwards."""
    cluster = Cluster(Path(folder), nodes, slots, tuple(options))
    try:
        cluster.up()
        yield cluster
    finally:
        cluster.down()
